package io.bordermine.coordinator.api.disclosure;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.SiteWindow;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.documents.Documents;
import io.bordermine.coordinator.api.http.QueryParameters;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.coordinator.results.Result;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.coordinator.state.SettingsService;
import io.bordermine.core.BordermineException;
import io.bordermine.core.CountInterval;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import io.bordermine.core.analysis.CountGroup;
import io.bordermine.core.analysis.ItemView;
import io.bordermine.core.plan.BasketPredicate;
import io.bordermine.core.plan.Grouping;
import io.bordermine.runtime.security.Token;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Restricts analyst tokens to counts and scopes of at least {@code minDisclosedCount} baskets. */
public final class DisclosurePolicy {
  private static final Duration MAX_CHAIN_SIZE_AGE = Duration.ofSeconds(1);

  private static final Duration SLOW_SITE_TIMEOUT = Duration.ofSeconds(10);

  private static final String DISCLOSURE_ATTRIBUTE = "bordermine.disclosure";

  private final QueryEngine engine;
  private final int configuredCount;
  private final @Nullable SettingsService settings;
  private final WindowCache windowCache;
  private volatile @Nullable ChainSize lastChainSize;

  /** Counts at these positions stay permitted after later batches, whose dates are unknown. */
  private final Set<CheckedPosition> undividedPositions =
      Collections.newSetFromMap(
          Caffeine.newBuilder().maximumSize(50_000).<CheckedPosition, Boolean>build().asMap());

  private record CheckedPosition(String site, SitePosition position, BasketPredicate predicate) {
    CheckedPosition(String site, SitePosition position, QueryEngine.Scope scope) {
      this(site, position, scope.baskets().predicate());
    }
  }

  private record ChainSize(long basketCount, long timeNanos) {}

  public DisclosurePolicy(
      QueryEngine engine, int minDisclosedCount, @Nullable SettingsService settings) {
    this.engine = engine;
    windowCache = new WindowCache(engine);
    this.settings = settings;
    configuredCount = minDisclosedCount;
  }

  public Disclosure getDisclosure(Context context) {
    return hasRestrictedToken(context) ? getRestrictedDisclosure(context) : Disclosure.UNRESTRICTED;
  }

  private static boolean hasRestrictedToken(Context context) {
    return Requests.findToken(context)
        .filter(
            token -> token.role() != Token.Role.ADMINISTRATOR && token.role() != Token.Role.TRUSTED)
        .isPresent();
  }

  /** Returns the same value throughout a request, so that its checks and its masks agree. */
  private Disclosure getRestrictedDisclosure(Context context) {
    Disclosure disclosure = context.attribute(DISCLOSURE_ATTRIBUTE);
    if (disclosure == null) {
      // Other requests get no counts before all sites are heard; see Permit.listUncheckedSites.
      if (settings != null && hasRestrictedToken(context) && readsSavedResults(context)) {
        ClientConnection connection = ClientConnection.of(context);
        connection.awaitEngine(settings.confirmSettings(), connection::checkConnected);
      }
      disclosure = new Disclosure(getMinDisclosedCount());
      context.attribute(DISCLOSURE_ATTRIBUTE, disclosure);
    }
    return disclosure;
  }

  private static boolean readsSavedResults(Context context) {
    return context.endpoint().path.startsWith("/v1/saved-results")
        || Documents.isSavedResultId(context.pathParamMap().getOrDefault("resultId", ""));
  }

  private int getMinDisclosedCount() {
    return settings == null ? configuredCount : settings.getSettings().getMinDisclosedCount();
  }

  /** Returns the mask for what any token may read later, such as a stored result. */
  public Disclosure getStrictestDisclosure(Context context) {
    return Requests.findToken(context).isPresent()
        ? getRestrictedDisclosure(context)
        : Disclosure.UNRESTRICTED;
  }

  /**
   * Refuses a forbidden scope or threshold from basket counts alone, before any itemset is counted.
   * For any token, it also refuses a tag or value that no site in scope has.
   *
   * @param threshold null if the request has none
   * @param onIdle runs while the sites answer, and may throw to cancel
   */
  public Permit checkRequest(
      Context context,
      @Nullable Threshold threshold,
      QueryEngine.Scope scope,
      Duration timeout,
      Runnable onIdle) {
    Permit permit = new Permit(context, getDisclosure(context), threshold, scope, timeout, onIdle);
    permit.checkTags();
    permit.renew();
    return permit;
  }

  /** Refuses item groups to a restricted token; see journal/decisions/item-groups-in-scopes.md. */
  public void checkItemView(Context context, ItemView view) {
    if (!view.groups().isEmpty() && !getDisclosure(context).equals(Disclosure.UNRESTRICTED)) {
      throw new BordermineException(
          ErrorCode.PERMISSION_DENIED,
          "an analyst token cannot use itemGroups, because a group minus its items can be one basket; use level, or a token of the role trusted");
    }
  }

  /** Refuses sums of amounts to a restricted token; see journal/decisions/values.md. */
  public void checkValues(Context context) {
    if (!getDisclosure(context).equals(Disclosure.UNRESTRICTED)) {
      throw new BordermineException(
          ErrorCode.PERMISSION_DENIED,
          "an analyst token cannot use values, because one unusual amount marks its basket in every sum; use a token of the role trusted");
    }
  }

  /** Checks the groups of a {@code scope} that {@link #checkRequest} permits, for any token. */
  public Permit checkGrouping(
      Context context, QueryEngine.Scope scope, Grouping grouping, Duration timeout) {
    Permit permit =
        new Permit(
            context,
            getDisclosure(context),
            null,
            scope,
            timeout,
            ClientConnection.of(context)::checkConnected);
    permit.grouping = grouping;
    permit.checkTags();
    permit.renew();
    return permit;
  }

  /**
   * Returns the mask for further counts at the cut of {@code result}. The check of an approximate
   * result may have lacked the dates of an absent site, so it is repeated.
   */
  public UnaryOperator<QueryEngine.ItemsetCounts> checkSubsets(
      Context context, Result result, QueryEngine.Scope scope, Duration timeout) {
    if (result.rows().exact() || !scope.baskets().limitsBaskets()) {
      return UnaryOperator.identity();
    }
    Runnable onIdle = ClientConnection.of(context)::checkConnected;
    Permit permit = new Permit(context, getDisclosure(context), null, scope, timeout, onIdle);
    permit.renew();
    return permit::hideUncheckedSites;
  }

  /**
   * Returns whether an analyst token may see the counts of {@code scope} at {@code cut}. It waits
   * for the dates of a slow site, because the outcome is stored.
   *
   * @param windowCut where the check reads the windows; null for the current ones
   */
  boolean permitsAnalysts(
      Context context,
      QueryEngine.Scope scope,
      Cut cut,
      QueryEngine.@Nullable AnsweredCut windowCut) {
    Permit permit =
        new Permit(
            context,
            getStrictestDisclosure(context),
            null,
            scope,
            QueryParameters.DEFAULT_TIMEOUT,
            ClientConnection.of(context)::checkConnected);
    permit.windowCut = windowCut;
    long deadlineNanos = System.nanoTime() + SLOW_SITE_TIMEOUT.toNanos();
    while (!permit.coversCut(cut)) {
      if (!permit.lacksSlowSite() || System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
    }
    return true;
  }

  /** The outcome of the check of one request. */
  public final class Permit {
    private final Disclosure disclosure;
    private final Disclosure strictestDisclosure;
    private final boolean restrictedToken;
    private final ClientConnection connection;
    private final @Nullable Threshold threshold;
    private final QueryEngine.Scope scope;
    private final Duration timeout;
    private final Runnable onIdle;
    private @Nullable Grouping grouping;

    /** The latest windows, if the request names tags. */
    private WindowTags windowTags;

    private long basketCount = Long.MAX_VALUE;
    private Set<String> pooledSites = Set.of();
    private List<String> outdatedSites = List.of();
    private @Nullable ScopeIsolation checkedIsolation;
    private QueryEngine.@Nullable AnsweredCut windowCut;

    private Permit(
        Context context,
        Disclosure disclosure,
        @Nullable Threshold threshold,
        QueryEngine.Scope scope,
        Duration timeout,
        Runnable onIdle) {
      this.disclosure = disclosure;
      this.strictestDisclosure = getStrictestDisclosure(context);
      this.restrictedToken = hasRestrictedToken(context);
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

    private void checkTags() {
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
                    windowCache.fetchWindows(scope, true, listTagNames(), cut, timeout), onIdle));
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
      positions
          .keySet()
          .removeIf(site -> !scope.sites().isEmpty() && !scope.sites().contains(site));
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
      int currentCount = getMinDisclosedCount();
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
    private boolean coversCut(Cut cut) {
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

    private boolean lacksSlowSite() {
      return connection.awaitEngine(engine.getStatus(), onIdle).sites().stream()
          .anyMatch(site ->
              site.health() != EngineStatus.SiteHealth.UNREACHABLE
                  && outdatedSites.contains(site.site()));
    }

    /** Also returns the sites whose counts precede the check, unless it holds for them too. */
    public List<String> listUncheckedSites(Answer answer) {
      Cut counted = answer.countedCut();
      Set<String> sites = new TreeSet<>(listUncheckedSites(counted, answer.unreachableSites()));
      boolean refreshed = answer.isExact() || answer.converged();
      for (String site : refreshed ? answer.laggingSites() : counted.positions().keySet()) {
        if (checkedIsolation != null
            && checkedIsolation.mayIsolateEarlierBaskets(site, counted.getPosition(site))
            && !undividedPositions.contains(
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
     * Keeps, with the {@code result} of an administrator, the cut at which its save checks the
     * scope. That also depends on the sites outside the scope, which are not asked.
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
            .awaitEngine(engine.getStatus(), onIdle)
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
      Set<String> sites =
          new TreeSet<>(listUncheckedSites(counts.cut(), counts.unreachableSites()));
      countsBySite.forEach((site, siteCounts) -> {
        if (checkedIsolation != null
            && checkedIsolation.mayIsolateEarlierBaskets(site, siteCounts)) {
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
        basketCount = getChainSize();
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
        isolation = fetchWindows(new QueryEngine.Scope(Set.of(), scope.baskets()));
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
                undividedPositions.add(new CheckedPosition(site, position, scope)));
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

    private long getChainSize() {
      ChainSize size = lastChainSize;
      if (size == null || System.nanoTime() - size.timeNanos() > MAX_CHAIN_SIZE_AGE.toNanos()) {
        size =
            new ChainSize(
                connection.awaitEngine(engine.getStatus(), onIdle).countLatestBaskets(),
                System.nanoTime());
        lastChainSize = size;
      }
      return size.basketCount();
    }

    private ScopeIsolation fetchWindows(QueryEngine.Scope askedScope) {
      boolean needsDates = askedScope.baskets().limitsBaskets() || grouping != null;
      Map<String, SiteWindow> windows =
          connection.awaitEngine(
              windowCache.fetchWindows(askedScope, needsDates, listTagNames(), windowCut, timeout),
              onIdle);
      if (windowCut == null && needsDates) {
        windowCache.storeWindows(listTagNames(), windows);
      }
      windowTags = new WindowTags(scope, windows);
      return new ScopeIsolation(scope, grouping, windows, disclosure.minDisclosedCount());
    }
  }
}
