package io.bordermine.coordinator.api.disclosure;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.SiteWindow;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.disclosure.DisclosurePolicy.CheckedPosition;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.coordinator.results.SettingRange;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import io.bordermine.core.analysis.CountGroup;
import io.bordermine.core.plan.Grouping;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.Collection;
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
  private final boolean hasToken;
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
  private @Nullable SitePools pools;
  private boolean isChecked;

  /** The sites that were partial in the counts that this permit has seen. */
  private final Set<String> partialSites = new TreeSet<>();

  QueryEngine.@Nullable AnsweredCut windowCut;

  /** False for counts of earlier dates, whose baskets may have expired since. */
  boolean checksSize = true;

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
    this.hasToken = Requests.findToken(context).isPresent();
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
    renewIfSiteHasReturned(unreachableSites);
    return checkedIsolation == null ? List.of() : checkedIsolation.listUncheckedSites(counted);
  }

  /** Repeats the check, and returns whether it permits the counts at {@code cut}. */
  boolean coversCut(Cut cut) {
    return tryRenew() && listUncheckedSites(cut, outdatedSites).isEmpty();
  }

  /** Repeats the check. Returns false if it denies the scope, or the sites cannot describe it. */
  boolean tryRenew() {
    try {
      renew();
      return true;
    } catch (BordermineException e) {
      if (e.getCode() != ErrorCode.PERMISSION_DENIED && e.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw e;
      }
      return false;
    }
  }

  private boolean isWholeChain() {
    return scope.sites().isEmpty() && !scope.baskets().limitsBaskets() && grouping == null;
  }

  /** Returns the values of {@code minDisclosedCount} at which the last check certainly passes. */
  SettingRange findPermittedSettings() {
    if (isWholeChain()) {
      return SettingRange.ALL;
    }
    long smallestPart = requireNonNull(checkedIsolation).findSmallestPart();
    return smallestPart < disclosure.minDisclosedCount()
        ? SettingRange.ofValue(disclosure.minDisclosedCount())
        : SettingRange.upTo(smallestPart);
  }

  /** Returns the sites whose counts at {@code cut} must be withheld beside {@code partial} ones. */
  Set<String> selectWithheldSites(Cut cut, Collection<String> partial) {
    if (partial.isEmpty() || disclosure.equals(Disclosure.UNRESTRICTED)) {
      return Set.of();
    }
    if (!isWholeChain()) {
      if (pools == null) {
        pools = requireNonNull(checkedIsolation).createPools();
      }
      return pools.selectWithheldSites(partial);
    }
    Map<String, SiteWindow> windows = new TreeMap<>();
    cut.positions()
        .forEach((site, position) ->
            windows.put(site, new SiteWindow(position.getBasketCount(), null, true)));
    // The cut of a saved result has no sizes.
    return (cut.getBasketCount() == 0
            ? fetchWindows(scope)
            : new ScopeIsolation(scope, windows, disclosure.minDisclosedCount()))
        .createPools()
        .selectWithheldSites(partial);
  }

  /** Returns the sites that an {@link AnswerFilter} must take out of {@code answer}. */
  public Set<String> selectWithheldSites(Answer answer) {
    renewIfSiteHasReturned(answer.unreachableSites());
    return selectWithheldSites(answer.cut(), answer.partialSites());
  }

  private void renewIfSiteHasReturned(List<String> unreachableSites) {
    if (!Set.copyOf(unreachableSites).containsAll(outdatedSites)) {
      renew();
    }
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
          && (!policy.undividedPositions.contains(
                  new CheckedPosition(site, counted.getPosition(site), scope))
              // Its later baskets may be those that hide a small part of another site.
              || selectWithheldSites(answer.cut(), List.of(site)).contains(site))) {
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
   * Records at which {@code minDisclosedCount} analysts may read {@code result}. If the scope is
   * unchecked, it keeps the cut at which they check it, with the sites outside the scope.
   */
  public void retainCut(ResultStore.Lease result, Answer answer) {
    if (!hasToken) {
      return;
    }
    partialSites.addAll(answer.partialSites());
    if (answer.unmasked()) {
      result.limitSettings(SettingRange.NONE);
    } else if (!answer.isExact() || !partialSites.isEmpty()) {
      // Bounds are masked when they are computed.
      result.limitSettings(
          SettingRange.upTo(
              Math.min(strictestDisclosure.minDisclosedCount(), policy.getMinDisclosedCount())));
    }
    Set<String> partial = Set.copyOf(partialSites);
    partialSites.clear();
    if (isWholeChain() && partial.isEmpty() && scope.baskets().mapping() == null) {
      return;
    }
    if (!disclosure.equals(Disclosure.UNRESTRICTED)) {
      // The windows of the check may be later than a lagging site's counts.
      result.limitSettings(
          answer.laggingSites().isEmpty() || isWholeChain()
              ? findPermittedSettings()
              : SettingRange.ofValue(disclosure.minDisclosedCount()));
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
                new QueryEngine.AnsweredCut(new Cut(cut), answer.membership().version()),
                partial));
  }

  /**
   * Gives each unchecked or withheld site the bounds that it has without a stored vector. Whether a
   * vector proves a count depends on the site's baskets, so an analyst's reply must not show it.
   */
  public QueryEngine.ItemsetCounts hideUncheckedSites(QueryEngine.ItemsetCounts counts) {
    return hideSites(
        counts,
        counts.laggingSites().stream()
            .filter(site ->
                !disclosure.equals(Disclosure.UNRESTRICTED)
                    || requireNonNull(counts.countsBySite().get(site)).hasIntervals())
            .toList(),
        null);
  }

  /**
   * Does the same for the reply to {@code request}, whose groups or measures lack every lagging
   * site. It counts those again without the withheld sites.
   *
   * @param groupPermit that of the request's grouping, if it has one
   */
  public QueryEngine.ItemsetCounts hideSummedSites(
      QueryEngine.CountRequest request,
      QueryEngine.ItemsetCounts counts,
      @Nullable Permit groupPermit) {
    QueryEngine.ItemsetCounts shown = hideSites(counts, counts.laggingSites(), groupPermit);
    if (counts.laggingSites().containsAll(shown.laggingSites())) {
      return shown;
    }
    Cut remaining = WithheldCounts.removeSites(counts.cut(), shown.laggingSites());
    if (remaining.positions().isEmpty()) {
      return shown.withSums(List.of(), Map.of());
    }
    QueryEngine.ItemsetCounts sums =
        connection.awaitEngine(
            policy.engine.countItemsets(
                new QueryEngine.CountRequest(
                    request.itemsets(),
                    request.allowLag(),
                    request.timeout(),
                    request.scope(),
                    new QueryEngine.AnsweredCut(remaining, counts.membership().version()),
                    /* awaitsSlowSites= */ true,
                    request.grouping(),
                    request.measure())),
            onIdle);
    if (!sums.laggingSites().isEmpty()) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE,
          "site %s has stopped answering during the request; repeat it"
              .formatted(sums.laggingSites().getFirst()));
    }
    return shown.withSums(sums.groups(), sums.measures());
  }

  private QueryEngine.ItemsetCounts hideSites(
      QueryEngine.ItemsetCounts counts, List<String> partial, @Nullable Permit groupPermit) {
    if (!isChecked && !counts.laggingSites().isEmpty()) {
      renew();
    }
    Set<String> unchecked =
        new TreeSet<>(listUncheckedSites(counts.cut(), counts.unreachableSites()));
    counts
        .countsBySite()
        .forEach((site, siteCounts) -> {
          if (checkedIsolation != null
              && checkedIsolation.mayIsolateEarlierBaskets(site, siteCounts)) {
            unchecked.add(site);
          }
        });
    partialSites.addAll(partial);
    Set<String> withheld = new TreeSet<>();
    for (boolean isGrowing = true; isGrowing; ) {
      List<String> missing =
          WithheldCounts.mergeSites(WithheldCounts.mergeSites(partial, unchecked), withheld);
      isGrowing = withheld.addAll(selectWithheldSites(counts.cut(), missing));
      isGrowing |=
          groupPermit != null
              && withheld.addAll(groupPermit.selectWithheldSites(counts.cut(), missing));
    }
    withheld.retainAll(counts.countsBySite().keySet());
    Map<String, QueryEngine.SiteCounts> countsBySite = new TreeMap<>(counts.countsBySite());
    counts
        .laggingSites()
        .forEach(site ->
            countsBySite.computeIfPresent(
                site, (_, siteCounts) -> WithheldCounts.maskCounts(siteCounts, disclosure)));
    countsBySite.replaceAll((site, siteCounts) ->
        unchecked.contains(site) || withheld.contains(site)
            ? WithheldCounts.hideCounts(
                siteCounts,
                counts.cut().getPosition(site),
                !unchecked.contains(site) && !scope.baskets().predicate().limitsTags())
            : siteCounts);
    return new QueryEngine.ItemsetCounts(
        counts.cut(),
        counts.membership(),
        countsBySite,
        WithheldCounts.mergeSites(counts.laggingSites(), withheld),
        counts.unreachableSites(),
        counts.groups(),
        counts.measures());
  }

  /** Repeats the check at the current basket counts. */
  public void renew() {
    isChecked = true;
    if (disclosure.equals(Disclosure.UNRESTRICTED)) {
      return;
    }
    if (threshold instanceof Threshold.MinCount(long minCount)) {
      disclosure.checkMinCount(minCount);
    }
    boolean isChain = scope.sites().isEmpty() && !scope.baskets().limitsBaskets();
    if (isWholeChain()) {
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
        checksSize
            && basketCount < disclosure.minDisclosedCount()
            && !(isChain && basketCount == 0);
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
    pools = null;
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
