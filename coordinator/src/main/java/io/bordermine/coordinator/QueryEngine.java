package io.bordermine.coordinator;

import io.bordermine.core.BordermineException;
import io.bordermine.core.CountInterval;
import io.bordermine.core.Cut;
import io.bordermine.core.Membership;
import io.bordermine.core.Threshold;
import io.bordermine.core.analysis.CountGroup;
import io.bordermine.core.analysis.SearchRestriction;
import io.bordermine.core.plan.Grouping;
import io.bordermine.core.plan.ItemGroup;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.MemoryAccount;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the HTTP API needs from the mining protocol. Methods are thread-safe and do not block.
 * Requests fail with {@code UNAVAILABLE} while this coordinator does not lead.
 */
public interface QueryEngine {
  /**
   * Delivers approximate answers, and then one error or one that {@link Query#endsWith ends} the
   * query.
   */
  Cancellable submitQuery(Query query, Listener listener);

  /** Returns the account of the process, to which the engine charges its tiers and answers. */
  MemoryAccount getMemoryAccount();

  /**
   * Submits a query whose approximate answers refine those of {@code previous}: the handle of an
   * ended query that differs only in threshold and timeout.
   */
  default Cancellable continueQuery(Cancellable previous, Query query, Listener listener) {
    return submitQuery(query, listener);
  }

  /**
   * Delivers an answer now, and another one whenever the set of frequent itemsets may have changed,
   * until it is cancelled or fails. Each is exact or, while a site is unreachable or late,
   * converged.
   */
  Cancellable watchThreshold(
      Threshold threshold, AllowLag allowLag, Scope scope, Listener listener);

  /** Counts arbitrary itemsets at each site. */
  CompletableFuture<ItemsetCounts> countItemsets(CountRequest request);

  /** Does the same, and calls {@code onProgress} as {@link Listener#onProgress} is called. */
  default CompletableFuture<ItemsetCounts> countItemsets(
      CountRequest request, Consumer<Progress> onProgress) {
    return countItemsets(request);
  }

  default CompletableFuture<ItemsetCounts> countItemsets(
      List<List<String>> itemsets, Duration timeout) {
    return countItemsets(new CountRequest(itemsets, AllowLag.NONE, timeout, Scope.ALL, null));
  }

  /**
   * Returns the window of every member, without a scan of items. It waits only for the sites of the
   * scope that are neither slow nor unreachable.
   */
  CompletableFuture<Map<String, SiteWindow>> describeWindows(WindowRequest request);

  /** Estimates, without asking a site, a support at which a query has {@code rows}. */
  default CompletableFuture<Optional<Double>> estimateSupport(
      Scope scope, Restriction restriction, RowTarget rows) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  CompletableFuture<EngineStatus> getStatus();

  /** Receives answers on the engine's event loop, so it must not block. */
  interface Listener {
    void onAnswer(Answer answer);

    void onError(BordermineException error);

    /** Receives each change of a query's stage, and its progress a few times a second. */
    default void onProgress(Progress progress) {}

    /**
     * Receives, as often as a query's progress, the sites that a watch waits for and that no
     * converged answer names.
     */
    default void onAwaitedSites(AwaitedSites sites) {}

    /**
     * Returns whether a watch may, after its first answer, deliver <em>proven sets</em>: answers
     * that are neither exact nor converged, but list exactly the frequent itemsets. They need no
     * refresh. Their intervals usually have width 0 near the threshold.
     */
    default boolean acceptsProvenSets() {
      return false;
    }

    /** Returns whether a watch must also answer when only the counts may have changed. */
    default boolean needsCountChanges() {
      return false;
    }
  }

  /**
   * The size of a result that a search for a threshold aims at.
   *
   * @param maxRows the search goes on toward this size where that needs no counting
   * @param lowestCount itemsets with a lower count are no rows
   */
  record RowTarget(int minRows, int maxRows, long lowestCount) {}

  /** Which sites an exact answer may hold at an older sequence. */
  enum AllowLag {
    NONE,
    SLOW,
    UNREACHABLE
  }

  /**
   * The baskets that a request refers to.
   *
   * @param sites empty for all sites
   * @param baskets has no required items or groups
   * @param skipsRetiredSites whether {@code sites} may have non-members, as a site group does. Each
   *     answer then covers those that are members at its time.
   */
  record Scope(Set<String> sites, PlanScope baskets, boolean skipsRetiredSites) {
    public static final Scope ALL = new Scope(Set.of(), PlanScope.ALL);

    public Scope(Set<String> sites, PlanScope baskets) {
      this(sites, baskets, false);
    }
  }

  /**
   * Limits the search to the itemsets that have all of {@code include} and at most {@code
   * maxLength} items.
   *
   * @param groups an itemset also needs an item of each. An answer that has groups may list other
   *     itemsets too, with partial counts, and its reader must drop those.
   */
  record Restriction(List<String> include, int maxLength, List<ItemGroup> groups) {
    public static final Restriction NONE = new Restriction(List.of(), Integer.MAX_VALUE);

    public Restriction(List<String> include, int maxLength) {
      this(include, maxLength, List.of());
    }

    /** Takes all but the excluded items, which belong to the scope. */
    public static Restriction of(SearchRestriction restriction) {
      return new Restriction(restriction.include(), restriction.maxLength(), restriction.groups());
    }

    /** Returns whether a subset of an itemset in the search can lie outside it. */
    public boolean omitsSubsets() {
      return !include.isEmpty() || !groups.isEmpty();
    }

    public PlanScope restrictScope(Scope scope) {
      return scope.baskets().withRequiredItems(include).withRequiredGroups(groups);
    }
  }

  /**
   * A request for all frequent itemsets.
   *
   * @param exactOnly whether to omit the approximate answers that do not end the query
   * @param expectsFewRows whether counting the restricted result is cheaper than reading a large
   *     one
   * @param masksSmallCounts whether to mask them also in an answer whose threshold is below {@code
   *     minDisclosedCount}, so that no later answer inherits them
   * @param refusesEarly whether to fail with {@code RESULT_TOO_LARGE} instead of waiting for slow
   *     sites whose changes may make the result fit. That error names them.
   */
  record Query(
      Threshold threshold,
      AllowLag allowLag,
      Duration timeout,
      boolean exactOnly,
      boolean stopWhenConverged,
      Scope scope,
      Restriction restriction,
      boolean expectsFewRows,
      boolean masksSmallCounts,
      boolean refusesEarly) {
    /** A step of a topK search refuses early, because the search then raises its threshold. */
    public Query(
        Threshold threshold,
        AllowLag allowLag,
        Duration timeout,
        boolean exactOnly,
        boolean stopWhenConverged,
        Scope scope,
        Restriction restriction,
        boolean expectsFewRows,
        boolean masksSmallCounts) {
      this(
          threshold,
          allowLag,
          timeout,
          exactOnly,
          stopWhenConverged,
          scope,
          restriction,
          expectsFewRows,
          masksSmallCounts,
          /* refusesEarly= */ expectsFewRows);
    }

    public Query(
        Threshold threshold,
        AllowLag allowLag,
        Duration timeout,
        boolean exactOnly,
        boolean stopWhenConverged,
        Scope scope,
        Restriction restriction) {
      this(
          threshold,
          allowLag,
          timeout,
          exactOnly,
          stopWhenConverged,
          scope,
          restriction,
          false,
          false);
    }

    public Query(Threshold threshold, AllowLag allowLag, Duration timeout, boolean exactOnly) {
      this(threshold, allowLag, timeout, exactOnly, false, Scope.ALL, Restriction.NONE);
    }

    public boolean endsWith(Answer answer) {
      return answer.isExact() || (stopWhenConverged && answer.converged());
    }
  }

  /**
   * What the sites compute for a {@link CountRequest}. Only counts have bounds at a lagging site.
   */
  enum Measure {
    COUNTS,
    /** The terms of {@link io.bordermine.core.analysis.ItemsetValues}, under an empty key. */
    AMOUNTS,
    /** The {@link io.bordermine.core.analysis.SizeProfiles} of single items. */
    SIZES
  }

  /**
   * A request for the counts of {@code itemsets}.
   *
   * @param cut null for a fresh one
   * @param grouping null, or one by dates or a tag
   */
  record CountRequest(
      List<List<String>> itemsets,
      AllowLag allowLag,
      Duration timeout,
      Scope scope,
      @Nullable AnsweredCut cut,
      boolean awaitsSlowSites,
      @Nullable Grouping grouping,
      Measure measure) {
    public CountRequest(
        List<List<String>> itemsets,
        AllowLag allowLag,
        Duration timeout,
        Scope scope,
        @Nullable AnsweredCut cut,
        boolean awaitsSlowSites) {
      this(itemsets, allowLag, timeout, scope, cut, awaitsSlowSites, null, Measure.COUNTS);
    }

    public CountRequest(
        List<List<String>> itemsets,
        AllowLag allowLag,
        Duration timeout,
        Scope scope,
        @Nullable AnsweredCut cut) {
      this(itemsets, allowLag, timeout, scope, cut, false);
    }
  }

  /**
   * A request for the sizes of the windows.
   *
   * @param needsDates whether to ask the sites of {@code scope} for their dates and tags
   * @param tagNames sorted
   * @param cut null for the current windows; otherwise only its sites are described, with no dates
   *     of another position
   * @param known an earlier result for the same {@code tagNames}, whose dates need not be sent
   *     again
   */
  record WindowRequest(
      Scope scope,
      boolean needsDates,
      List<String> tagNames,
      @Nullable AnsweredCut cut,
      Map<String, SiteWindow> known,
      Duration timeout) {}

  /**
   * The cut of an earlier answer.
   *
   * @param membershipVersion a site that has joined later may have other baskets at its sequence
   */
  record AnsweredCut(Cut cut, long membershipVersion) {}

  /**
   * Inclusive bounds on one site's count of each requested itemset, in request order.
   *
   * @param basketCountBounds wider than {@code basketCount} if an absent site has baskets of
   *     unknown dates
   */
  record SiteCounts(long[] lower, long[] upper, long basketCount, CountInterval basketCountBounds) {
    public SiteCounts(long[] lower, long[] upper, long basketCount) {
      this(lower, upper, basketCount, CountInterval.ofCount(basketCount));
    }

    public boolean hasIntervals() {
      return !Arrays.equals(lower, upper);
    }
  }

  /**
   * The counts at each site of {@code cut}.
   *
   * @param groups the exact sums over the sites that do not lag, in the order of their keys
   * @param measures those sums by key, in place of all counts, for another {@link Measure}
   */
  record ItemsetCounts(
      Cut cut,
      Membership membership,
      Map<String, SiteCounts> countsBySite,
      List<String> laggingSites,
      List<String> unreachableSites,
      List<CountGroup> groups,
      Map<String, long[]> measures) {
    public ItemsetCounts(
        Cut cut,
        Membership membership,
        Map<String, SiteCounts> countsBySite,
        List<String> laggingSites,
        List<String> unreachableSites) {
      this(cut, membership, countsBySite, laggingSites, unreachableSites, List.of(), Map.of());
    }

    public ItemsetCounts withSums(List<CountGroup> newGroups, Map<String, long[]> newMeasures) {
      return new ItemsetCounts(
          cut, membership, countsBySite, laggingSites, unreachableSites, newGroups, newMeasures);
    }
  }
}
