package io.bordermine.site.border;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.counting.ItemsetMiner;
import io.bordermine.counting.ItemsetTree;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.ScopeFilter;
import io.bordermine.counting.Segment;
import io.bordermine.protocol.PlanCodec;
import io.bordermine.protocol.ScopeCodec;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.SampleTask;
import io.bordermine.protocol.wire.SiteRange;
import io.bordermine.site.border.baskets.Window;
import io.bordermine.site.border.resources.Job;
import io.bordermine.site.border.resources.ScopeFilters;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Computes the summaries from which the coordinator predicts a plan. */
final class Sampler {
  /** Saves two of five bits for each count, and adds less than a tenth to its sampling variance. */
  private static final int COUNT_STEP = 4;

  private static final int SKETCH_SCALE = 4096;

  private final Window window;
  private final ScopeFilters filters;
  private final SampleTask task;
  private final SiteRange range;

  Sampler(Window window, ScopeFilters filters, SampleTask task, SiteRange range) {
    this.window = window;
    this.filters = filters;
    this.task = task;
    this.range = range;
  }

  CompletableFuture<Reply.Builder> submitTo(Job job) {
    return job.submitScan(
        task.getSketchSize() > 0 ? 0 : Integer.toUnsignedLong(task.getMaxItemsets()),
        this::createReply);
  }

  private Reply.Builder createReply(ScanContext context) {
    int maxBaskets = Math.clamp(Integer.toUnsignedLong(task.getMaxBaskets()), 0, Integer.MAX_VALUE);
    PlanScope scope = ScopeCodec.decode(task.getScope());
    ScopeFilter filter = filters.getFilter(scope);
    // The items are filtered after sampling, so that the sample counts the emptied baskets too.
    return window.scanUnfiltered(
        range.getTo().getSequence(),
        scope,
        "sample",
        context,
        segments -> {
          Segment sample = Segment.sample(segments, maxBaskets);
          try {
            return filter.readFiltered(
                List.of(sample), context, baskets -> summarizeSample(baskets, context));
          } finally {
            sample.release();
          }
        });
  }

  private Reply.Builder summarizeSample(List<Segment> sample, ScanContext context) {
    int maxLength = task.getMaxLength() > 0 ? task.getMaxLength() : Integer.MAX_VALUE;
    return task.getSketchSize() > 0
        ? encodeSketch(mineSample(sample, 1, context))
        : encodeItemsets(mineSample(sample, maxLength, context));
  }

  private Reply.Builder encodeSketch(ItemsetTree.CountedPlan items) {
    double[] cells = new double[task.getSketchSize()];
    for (int index = 1; index < items.counts().length; index++) {
      int hash = HashCommon.murmurHash3(items.delta().itemNames().get(index - 1).hashCode());
      // The square root keeps the most popular items from dominating the distances.
      cells[Math.floorMod(hash, cells.length)] +=
          Math.copySign(
              Math.sqrt((double) items.counts()[index] / items.counts()[Plan.ROOT]), hash);
    }
    Reply.Builder reply = Reply.newBuilder().addRanges(range);
    Arrays.stream(cells).forEach(cell -> reply.addSketch((int) (SKETCH_SCALE * cell)));
    return reply;
  }

  private Reply.Builder encodeItemsets(ItemsetTree.CountedPlan mined) {
    long[] counts = mined.counts();
    Arrays.setAll(counts, index -> (counts[index] + 1) & -COUNT_STEP);
    return Reply.newBuilder()
        .addRanges(range)
        .setSamplePlan(PlanCodec.encode(mined.delta()))
        .setCounts(VectorCodec.encode(SparseVector.fromDense(counts, 0)));
  }

  private ItemsetTree.CountedPlan mineSample(
      List<Segment> sample, int maxLength, ScanContext context) {
    long minCount =
        Math.max(
            Math.max(1, Integer.toUnsignedLong(task.getMinCount())),
            (long) Math.ceil(task.getMinSupport() * Segment.countBaskets(sample)));
    long maxItemsets = Integer.toUnsignedLong(task.getMaxItemsets());
    return ItemsetMiner.mine(
            sample, window.getDictionary(), minCount, maxLength, maxItemsets, context)
        .toPlan();
  }
}
