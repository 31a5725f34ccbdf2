package io.bordermine.counting;

import io.bordermine.core.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** Follows a plan. A node is a plan index, and a rank is a plan item id plus 1. */
final class PlanGuide implements SearchGuide {
  final CountList tracked = new CountList();

  private final Plan plan;
  private final ScanScope scope;
  private final CandidateSink sink;
  private final CandidateBuffer candidates;
  private final RowExtractor extractor = new RowExtractor();
  private final IntArrayList exemptItems = new IntArrayList();
  private int[] childOffsets = new int[0];

  /** Keeps the compiler from removing the reads of {@link #prefetchChildren}. */
  int prefetchSum;

  PlanGuide(Plan plan, ScanScope scope, CandidateSink sink) {
    this.plan = plan;
    this.scope = scope;
    this.sink = sink;
    this.candidates = new CandidateBuffer(sink);
  }

  @Override
  public void visitRow(int node, int[] row, int[] ranks, int rankCount, Extensions extensions) {
    boolean uncounted = rankCount == 0 && getMinDepth(node) > 1;
    int childCount = selectChildren(node, row, uncounted ? 0 : 1);
    prefetchChildren(childCount);
    for (int index = 0; index < childCount; index++) {
      int rank = plan.getChildItem(childOffsets[index]) + 1;
      int child = plan.getChild(childOffsets[index]);
      reportCount(child, row[rank]);
      addOperand(child, rank, extensions);
      row[rank] = 0;
    }
    int rowWatermark = sink.isRowOmitted(node) ? Integer.MAX_VALUE : candidates.getWatermark();
    if (rowWatermark > 0 && rankCount > 0) {
      extractExemptCandidates(node, row);
    }
    int size = extractor.extractCounts(row, ranks, rankCount, rowWatermark);
    if (size > 0 && scope.mayIncludeCandidates(node)) {
      addCandidates(node, row, size);
    }
    candidates.flushIfFull();
    if (tracked.size() >= CandidateBuffer.CHUNK_SIZE && sink.acceptTracked(tracked)) {
      tracked.clear();
    }
  }

  private void addCandidates(int node, int[] row, int size) {
    extractor.sortByRank(size, row);
    boolean includesAll = scope.includesAllCandidates(node);
    for (int index = 0; index < size; index++) {
      int item = extractor.getRank(index) - 1;
      if (includesAll || scope.includesCandidate(node, item)) {
        candidates.add(Plan.createKey(node, item), extractor.getCount(index));
      }
    }
  }

  /** Lists the offsets of the children with at least {@code minCount}, without branching on it. */
  private int selectChildren(int node, int[] row, int minCount) {
    int start = plan.getChildStart(node);
    int end = plan.getChildEnd(node);
    if (childOffsets.length < end - start) {
      childOffsets = IntArrays.grow(childOffsets, end - start, 0);
    }
    int childCount = 0;
    for (int offset = start; offset < end; offset++) {
      childOffsets[childCount] = offset;
      childCount += (minCount - 1 - row[plan.getChildItem(offset) + 1]) >>> 31;
    }
    return childCount;
  }

  /** Overlaps the cache misses that the visits of the children would take one after another. */
  private void prefetchChildren(int childCount) {
    for (int index = 1; index < childCount; index++) {
      int offset = plan.getChildEnd(plan.getChild(childOffsets[index])) - 1;
      prefetchSum += plan.getChildItem(offset) + plan.getChild(offset);
    }
  }

  private void extractExemptCandidates(int node, int[] row) {
    exemptItems.clear();
    sink.listExemptItems(node, exemptItems);
    for (int index = 0; index < exemptItems.size(); index++) {
      int item = exemptItems.getInt(index);
      if (row[item + 1] != 0 && scope.includesCandidate(node, item)) {
        candidates.add(Plan.createKey(node, item), row[item + 1]);
        row[item + 1] = 0;
      }
    }
  }

  void flushCandidates() {
    candidates.flush();
  }

  @Override
  public int getMinDepth(int node) {
    return scope.getMinDepth(node);
  }

  void reportCount(int index, int count) {
    if (count != 0 && scope.isReported(index)) {
      tracked.add(index, count);
    }
  }

  void addOperand(int index, int rank, Extensions extensions) {
    if (scope.isOperand(index)) {
      extensions.add(rank, scope.isVisited(index) ? index : Extensions.NOT_VISITED);
    }
  }
}
