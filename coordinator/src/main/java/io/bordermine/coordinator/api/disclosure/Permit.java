package io.bordermine.coordinator.api.disclosure;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.SiteWindow;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.disclosure.DisclosurePolicy.CheckedPosition;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.core.BordermineException;
import io.bordermine.core.CountInterval;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import io.bordermine.core.analysis.CountGroup;
import io.bordermine.core.plan.Grouping;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The outcome of the check of one request by a {@link DisclosurePolicy}. */
public final class Permit {
  private final DisclosurePolicy policy;
  private final Disclosure disclosure;
  private final Disclosure strictestDisclosure;
  private final boolean restrictedToken;
  private final ClientConnection connection;
  private final @Nullable Threshold threshold;
  private final QueryEngine.Scope scope;
  private final Duration timeout;
  private final Runnable onIdle;
  @Nullable Grouping grouping;

  /** The latest windows, if the request names tags. */
  private WindowTags windowTags;

  private long basketCount = Long.MAX_VALUE;
  private Set<String> pooledSites = Set.of();
  private List<String> outdatedSites = List.of();
  private @Nullable ScopeIsolation checkedIsolation;
  QueryEngine.@Nullable AnsweredCut windowCut;

  Permit(
      DisclosurePolicy policy,
      Context context,
      Disclosure disclosure,
      @Nullable Threshold threshold,
      QueryEngine.Scope scope,
      Duration timeout,
      Runnable onIdle) {
    this.policy = policy;
    this.disclosure = disclosure;
    this.strictestDisclosure = policy.getStrictestDisclosure(context);
    this.restrictedToken = DisclosurePolicy.hasRestrictedToken(context);
    this.connection = ClientConnection.of(context);
    this.threshold = threshold;
    this.scope = scope;
    this.timeout = timeout;
    this.onIdle = onIdle;

    windowTags = new WindowTags(scope, Map.of());
  }

  private List<String> listTagNames() {
    return ScopeIsolation.listTagNames(scope.baskets().predicate().tags().keySet(), grouping);
  }

  /**
   * Returns which groups of {@code counts} the client may not see singly. It fails if the groups
   * include a site that the check lacked.
   */
  public GroupRestrictions restrictGroups(QueryEngine.ItemsetCounts counts) {
    if (!counts.laggingSites().containsAll(outdatedSites)) {
      renew();
    }
    denyUncheckedSites(
        outdatedSites.stream().filter(site -> !counts.laggingSites().contains(site)).toList());
    return checkedIsolation == null
        ? GroupRestrictions.NONE
        : checkedIsolation.restrictGroups(counts.groups().stream().map(CountGroup::key).toList());
  }

  void checkTags() {
    if (listTagNames().isEmpty()) {
      return;
    }
    if (!disclosure.equals(Disclosure.UNRESTRICTED)
        && !scope.sites().isEmpty()
        && !scope.skipsRetiredSites()) {
      throw new BordermineException(
          ErrorCode.PERMISSION_DENIED,
          "an analyst token cannot combine tags with sites; use siteGroup or the whole chain");
    }
    var _ = fetchWindows(scope);
    Map<String, Set<String>> requested = new TreeMap<>(scope.baskets().predicate().tags());
    listTagNames().forEach(name -> requested.putIfAbsent(name, Set.of()));
    windowTags.checkStored(requested, disclosure);
  }

  /** Returns the fields of {@code answer} that state its baskets without the scope's tags. */
  public Map<String, Object> describeUntagged(Answer answer) {
    return answer.isExact() || answer.converged()
        ? describeUntagged(answer.toAnsweredCut())
        : describeKnownUntagged(answer.cut());
  }

  /** Does the same for {@code cut}, and first asks the sites whose tags are unknown there. */
  public Map<String, Object> describeUntagged(QueryEngine.AnsweredCut cut) {
    if (scope.baskets().predicate().limitsTags()
        && !windowTags.describesCut(selectSites(cut.cut()))) {
      windowTags =
          windowTags.addWindows(
              connection.awaitEngine(
                  policy.windowCache.fetchWindows(scope, true, listTagNames(), cut, timeout),
                  onIdle));
    }
    return describeKnownUntagged(cut.cut());
  }

  private Map<String, Object> describeKnownUntagged(Cut cut) {
    return scope.baskets().predicate().limitsTags()
        ? windowTags.describeUntagged(selectSites(cut))
        : Map.of();
  }

  private Cut selectSites(Cut cut) {
    Map<String, SitePosition> positions = new TreeMap<>(cut.positions());
    positions.keySet().removeIf(site -> !scope.sites().isEmpty() && !scope.sites().contains(site));
    return new Cut(positions);
  }

  /** Returns {@code searched}, or the lowest permitted threshold if that is higher. */
  public Threshold raiseThreshold(Threshold searched) {
    return searched.getMinCount(basketCount) < disclosure.minDisclosedCount()
        ? new Threshold.MinCount(disclosure.minDisclosedCount())
        : searched;
  }

  /** Returns the sites whose counts may be shown only as a sum. */
  public Set<String> getPooledSites() {
    return pooledSites;
  }

  /**
   * Returns the absent sites whose counts at {@code counted} must not be shown, because the check
   * lacked their dates. It first repeats the check if a site has returned.
   */
  private List<String> listUncheckedSites(Cut counted, List<String> unreachableSites) {
    // An administrator, or a site's mark, may have raised the value since the request began.
    int currentCount = policy.getMinDisclosedCount();
    if (restrictedToken && currentCount > disclosure.minDisclosedCount()) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE,
          "minDisclosedCount has risen from %d to %d; repeat the request"
              .formatted(disclosure.minDisclosedCount(), currentCount));
    }
    if (!Set.copyOf(unreachableSites).containsAll(outdatedSites)) {
      renew();
    }
    return checkedIsolation == null ? List.of() : checkedIsolation.listUncheckedSites(counted);
  }

  /** Repeats the check, and returns whether it permits the counts at {@code cut}. */
  boolean coversCut(Cut cut) {
    try {
      renew();
    } catch (BordermineException e) {
      if (e.getCode() != ErrorCode.PERMISSION_DENIED) {
        throw e;
      }
      return false;
    }
    return listUncheckedSites(cut, outdatedSites).isEmpty();
  }

  boolean lacksSlowSite() {
    return includesSlowSite(outdatedSites);
  }

  private boolean includesSlowSite(List<String> sites) {
    return !sites.isEmpty()
        && connection.awaitEngine(policy.engine.getStatus(), onIdle).sites().stream()
            .anyMatch(site ->
                site.health() != EngineStatus.SiteHealth.UNREACHABLE
                    && sites.contains(site.site()));
  }

  /** Also returns the sites whose counts precede the check, unless it holds for them too. */
  public List<String> listUncheckedSites(Answer answer) {
    Cut counted = answer.countedCut();
    Set<String> sites = new TreeSet<>(listUncheckedSites(counted, answer.unreachableSites()));
    boolean refreshed = answer.isExact() || answer.converged();
    for (String site : refreshed ? answer.laggingSites() : counted.positions().keySet()) {
      if (checkedIsolation != null
          && checkedIsolation.mayIsolateEarlierBaskets(site, counted.getPosition(site))
          && !policy.undividedPositions.contains(
              new CheckedPosition(site, counted.getPosition(site), scope))) {
        sites.add(site);
      }
    }
    return List.copyOf(sites);
  }

  /** Fails unless the check covers every site that {@code answer} has counts of. */
  public void checkAnswer(Answer answer) {
    denyUncheckedSites(listUncheckedSites(answer));
  }

  private static void denyUncheckedSites(List<String> sites) {
    if (!sites.isEmpty()) {
      throw new BordermineException(
          ErrorCode.SITE_UNREACHABLE,
          "site %s does not answer, and an analyst token's scope must be checked against its dates"
              .formatted(sites.getFirst()),
          sites);
    }
  }

  /**
   * Keeps, with the {@code result} of an administrator, the cut at which its save checks the scope.
   * That also depends on the sites outside the scope, which are not asked.
   */
  public void retainCut(ResultStore.Lease result, Answer answer) {
    if (disclosure.equals(strictestDisclosure)
        || (scope.sites().isEmpty()
            && !scope.baskets().limitsBaskets()
            && scope.baskets().mapping() == null)) {
      return;
    }
    Map<String, SitePosition> positions = new TreeMap<>(answer.cut().positions());
    if (!scope.sites().isEmpty()) {
      connection
          .awaitEngine(policy.engine.getStatus(), onIdle)
          .sites()
          .forEach(site -> positions.putIfAbsent(site.site(), site.latest()));
    }
    Map<String, SitePosition> counted = new TreeMap<>(positions);
    counted.replaceAll((site, position) -> {
      SitePosition earlier = answer.countedCut().getPosition(site);
      return earlier.sequence() > 0 ? earlier : position;
    });
    Stream.of(positions, counted)
        .distinct()
        .forEach(cut ->
            result.addUncheckedScope(
                new QueryEngine.Scope(scope.sites(), scope.baskets(), true),
                new QueryEngine.AnsweredCut(new Cut(cut), answer.membership().version())));
  }

  /** Gives each unchecked site the bounds that it has without a stored vector. */
  public QueryEngine.ItemsetCounts hideUncheckedSites(QueryEngine.ItemsetCounts counts) {
    Map<String, QueryEngine.SiteCounts> countsBySite = new TreeMap<>(counts.countsBySite());
    Set<String> sites = new TreeSet<>(listUncheckedSites(counts.cut(), counts.unreachableSites()));
    countsBySite.forEach((site, siteCounts) -> {
      if (checkedIsolation != null && checkedIsolation.mayIsolateEarlierBaskets(site, siteCounts)) {
        sites.add(site);
      }
    });
    for (String site : sites) {
      countsBySite.computeIfPresent(
          site,
          (_, hidden) -> {
            long[] upper = new long[hidden.upper().length];
            long siteSize = counts.cut().getPosition(site).getBasketCount();
            Arrays.fill(upper, siteSize);
            return new QueryEngine.SiteCounts(
                new long[upper.length], upper, 0, new CountInterval(0, siteSize));
          });
    }
    return new QueryEngine.ItemsetCounts(
        counts.cut(),
        counts.membership(),
        countsBySite,
        counts.laggingSites(),
        counts.unreachableSites(),
        counts.groups(),
        counts.measures());
  }

  /** Repeats the check at the current basket counts. */
  public void renew() {
    if (disclosure.equals(Disclosure.UNRESTRICTED)) {
      return;
    }
    if (threshold instanceof Threshold.MinCount(long minCount)) {
      disclosure.checkMinCount(minCount);
    }
    boolean isChain = scope.sites().isEmpty() && !scope.baskets().limitsBaskets();
    if (isChain && grouping == null) {
      basketCount = policy.getChainSize(connection, onIdle);
      long minCount = threshold == null ? basketCount : threshold.getMinCount(basketCount);
      // Heartbeats can lack the latest writes, so they may admit a request but not deny it.
      if (Math.min(minCount, basketCount) >= disclosure.minDisclosedCount()) {
        return;
      }
    }
    ScopeIsolation isolation = fetchWindows(scope);
    basketCount = isolation.countBaskets();
    outdatedSites = isolation.listOutdatedSites();
    boolean isSmall =
        basketCount < disclosure.minDisclosedCount() && !(isChain && basketCount == 0);
    // The number of baskets with some tags may be known only once those are permitted.
    if (isSmall && !scope.baskets().predicate().limitsTags()) {
      throw createSmallScopeError();
    }
    if (isolation.needsOtherSites()) {
      isolation = fetchChainWindows();
    }
    isolation.checkScope();
    if (isSmall) {
      throw createSmallScopeError();
    }
    checkedIsolation = isolation;
    if (scope.baskets().limitsBaskets() && grouping == null) {
      isolation
          .getUndividedPositions()
          .forEach((site, position) ->
              policy.undividedPositions.add(new CheckedPosition(site, position, scope)));
    }
    pooledSites = isChain ? Set.of() : isolation.selectPooledSites();
    if (threshold != null) {
      disclosure.checkThreshold(threshold.getMinCount(basketCount), basketCount);
    }
  }

  private BordermineException createSmallScopeError() {
    String message =
        "the scope has %s, but an analyst token needs at least %d"
            .formatted(
                basketCount == 0 ? "no baskets" : "too few baskets",
                disclosure.minDisclosedCount());
    return outdatedSites.isEmpty() || !scope.baskets().limitsBaskets()
        ? new BordermineException(ErrorCode.PERMISSION_DENIED, message)
        : new BordermineException(
            ErrorCode.PERMISSION_DENIED,
            message
                + "; the dates at "
                + outdatedSites.getFirst()
                + " are unknown, because it does not answer",
            outdatedSites);
  }

  /** Waits for a site that is only slow to count its tags, because the check fails without them. */
  private ScopeIsolation fetchChainWindows() {
    long deadlineNanos =
        System.nanoTime()
            + Math.min(timeout.toNanos(), DisclosurePolicy.SLOW_SITE_TIMEOUT.toNanos());
    ScopeIsolation isolation;
    do {
      isolation = fetchWindows(new QueryEngine.Scope(Set.of(), scope.baskets()));
    } while (includesSlowSite(isolation.listOtherSitesOfUnknownTags())
        && System.nanoTime() - deadlineNanos < 0);
    return isolation;
  }

  private ScopeIsolation fetchWindows(QueryEngine.Scope requestedScope) {
    boolean needsDates = requestedScope.baskets().limitsBaskets() || grouping != null;
    Map<String, SiteWindow> windows =
        connection.awaitEngine(
            policy.windowCache.fetchWindows(
                requestedScope, needsDates, listTagNames(), windowCut, timeout),
            onIdle);
    if (windowCut == null && needsDates) {
      policy.windowCache.storeWindows(listTagNames(), windows);
    }
    windowTags = new WindowTags(scope, windows);
    return new ScopeIsolation(scope, grouping, windows, disclosure.minDisclosedCount());
  }
}
