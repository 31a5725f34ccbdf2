package io.bordermine.counting;

import io.bordermine.core.plan.Plan;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Counts the tracked itemsets and the candidates of one plan. Reuse an instance: it caches the
 * dictionary codes of the plan's items until {@link #releaseCodes}. Thread-safe.
 */
public final class PlanCounter {
  private final Plan plan;
  private final ItemDictionary dictionary;

  /** The dictionary code of each rank. It is valid while {@link #holderCount} is positive. */
  int[] codes = {};

  /** The running scans, and the owner until it releases the codes. */
  private int holderCount;

  /** Weak, because the copies take a step at about the same time, and only once. */
  private WeakReference<PreparedStep> lastStep = new WeakReference<>(null);

  public PlanCounter(Plan plan, ItemDictionary dictionary) {
    this.plan = plan;
    this.dictionary = dictionary;
    retainCodes();
  }

  private synchronized void retainCodes() {
    if (holderCount++ == 0) {
      int[] itemCodes = dictionary.encodeNames(plan.getItemNames().toArray(new String[0]));
      codes = new int[itemCodes.length + 1];
      System.arraycopy(itemCodes, 0, codes, 1, itemCodes.length);
    }
  }

  /**
   * Lets the dictionary reuse the codes once the running scans have ended. Call it at most once. A
   * later scan is still right, because it encodes the names again.
   */
  public synchronized void releaseCodes() {
    if (--holderCount == 0) {
      dictionary.addReferences(codes, -1);
      lastStep.clear();
    }
  }

  private <T> T runScan(List<Segment> segments, ScanContext context, Function<Scan, T> reader) {
    return useCodes(() -> reader.apply(new Scan(segments, dictionary, context)));
  }

  /** {@code task} must create its source, whose arrays have an element for each code. */
  private <T> T useCodes(Supplier<T> task) {
    retainCodes();
    try {
      return task.get();
    } finally {
      releaseCodes();
    }
  }

  /** Counts all tracked itemsets and untracked items, and sends the candidates to {@code sink}. */
  public PlanCounts count(List<Segment> segments, CandidateSink sink, ScanContext context) {
    return runScan(segments, context, scan -> countPlan(scan, sink));
  }

  /** Does the same for the baskets that {@code filter} makes of {@code segments}. */
  public PlanCounts count(
      List<Segment> segments, ScopeFilter filter, CandidateSink sink, ScanContext context) {
    return useCodes(() -> {
      ValuePairs pairs = hasExpandedPair() ? null : filter.countValuePairs(segments, context);
      return pairs != null
          ? countPlan(pairs, sink)
          : filter.readFiltered(segments, context, filtered -> count(filtered, sink, context));
    });
  }

  private PlanCounts countPlan(ItemsetSource scan, CandidateSink sink) {
    PlanCounts counts = countScope(scan, new ScanScope.Complete(plan, _ -> true), sink);
    counts.untrackedItems().addAll(listUntrackedItems(scan));
    return counts;
  }

  /** Returns the counts of the items that the plan lacks, by dictionary code. */
  public CountList countUntrackedItems(List<Segment> segments, ScanContext context) {
    return runScan(segments, context, this::listUntrackedItems);
  }

  private CountList listUntrackedItems(ItemsetSource scan) {
    CountList counts = new CountList();
    int[] itemCounts = scan.countItems();
    for (int code : codes) {
      itemCounts[code] = 0;
    }
    for (int code = 1; code < itemCounts.length; code++) {
      if (itemCounts[code] != 0) {
        counts.add(code, itemCounts[code]);
      }
    }
    return counts;
  }

  /**
   * Counts only {@code trackedIndexes} and the candidates that have an operand among {@code
   * expansions}.
   *
   * @param expansions indexes that the plan expands; the caller must not change them later
   */
  public PlanCounts countAdded(
      BitSet expansions,
      int[] trackedIndexes,
      List<Segment> segments,
      CandidateSink sink,
      ScanContext context) {
    return runScan(
        segments, context, scan -> countStep(prepareStep(expansions, trackedIndexes), scan, sink));
  }

  private synchronized PreparedStep prepareStep(BitSet expansions, int[] trackedIndexes) {
    PreparedStep step = lastStep.get();
    if (step == null || !step.hasArguments(expansions, trackedIndexes)) {
      step = new PreparedStep(expansions, plan, codes, trackedIndexes, new long[0]);
      lastStep = new WeakReference<>(step);
    }
    return step;
  }

  /** Returns the non-zero counts of the candidates with {@code candidateKeys}, which ascend. */
  public CountList countCandidates(
      long[] candidateKeys, List<Segment> segments, ScanContext context) {
    CandidateCollector collector = new CandidateCollector(0);
    runScan(
        segments,
        context,
        scan ->
            countStep(
                new PreparedStep(new BitSet(), plan, codes, new int[0], candidateKeys),
                scan,
                collector));
    return collector.getCandidates();
  }

  /**
   * Sends the candidates of {@code parents}, which must include their ancestors, to {@code sink}.
   */
  public void countRows(
      IntPredicate parents, List<Segment> segments, CandidateSink sink, ScanContext context) {
    runScan(
        segments, context, scan -> countScope(scan, new ScanScope.Complete(plan, parents), sink));
  }

  /** Returns the count of each item id of the plan. */
  public int[] countItems(List<Segment> segments, ScanContext context) {
    return runScan(
        segments,
        context,
        scan -> {
          int[] itemCounts = scan.countItems();
          return Arrays.stream(codes, 1, codes.length).map(code -> itemCounts[code]).toArray();
        });
  }

  private PlanCounts countStep(PreparedStep step, Scan scan, CandidateSink sink) {
    try {
      SmallStep smallStep = step.getSmallStep();
      PlanCounts counts = smallStep == null ? null : smallStep.count(scan, sink);
      return counts != null ? counts : countScope(scan, step.getScope(), sink);
    } finally {
      Reference.reachabilityFence(step);
    }
  }

  private boolean hasExpandedPair() {
    for (int offset = plan.getChildStart(Plan.ROOT);
        offset < plan.getChildEnd(Plan.ROOT);
        offset++) {
      int item = plan.getChild(offset);
      for (int pair = plan.getChildStart(item); pair < plan.getChildEnd(item); pair++) {
        if (plan.isExpanded(plan.getChild(pair))) {
          return true;
        }
      }
    }
    return false;
  }

  PlanCounts countScope(ItemsetSource scan, ScanScope scope, CandidateSink sink) {
    PlanGuide total = new PlanGuide(plan, scope, sink);
    total.reportCount(Plan.ROOT, scan.getBasketCount());
    Extensions items = new Extensions();
    for (int offset = plan.getChildStart(Plan.ROOT);
        offset < plan.getChildEnd(Plan.ROOT);
        offset++) {
      int index = plan.getChild(offset);
      int rank = plan.getChildItem(offset) + 1;

      if (scope.isReported(index)) {
        int count = scan.countItems()[codes[rank]];
        if (count == 0) {
          continue;
        }
        total.reportCount(index, count);
      }
      total.addOperand(index, rank, items);
    }
    for (PlanGuide guide :
        scan.searchItemsets(
            items, codes, !hasExpandedPair(), () -> new PlanGuide(plan, scope, sink))) {
      total.tracked.addAll(guide.tracked);
      guide.flushCandidates();
    }

    return new PlanCounts(scan.getBasketCount(), total.tracked, new CountList());
  }
}
