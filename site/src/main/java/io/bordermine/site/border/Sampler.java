package io.bordermine.site.border;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.counting.ItemsetMiner;
import io.bordermine.counting.ItemsetTree;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.Segment;
import io.bordermine.protocol.PlanCodec;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.SampleTask;
import io.bordermine.protocol.wire.SiteRange;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Computes the summaries from which the coordinator predicts a plan. */
final class Sampler {
  /** Saves two of five bits for each count, and adds less than a tenth to its sampling variance. */
  private static final int COUNT_STEP = 4;

  private static final int SKETCH_SCALE = 4096;

  private final Window window;
  private final SampleTask task;
  private final SiteRange range;

  Sampler(Window window, SampleTask task, SiteRange range) {
    this.window = window;
    this.task = task;
    this.range = range;
  }

  CompletableFuture<Reply.Builder> submitTo(ScanScheduler.Job job) {
    return task.getSketchSize() > 0
        ? job.submitScan(this::sketchItems)
        : job.submitScan(Integer.toUnsignedLong(task.getMaxItemsets()), this::mineSample);
  }

  private Reply.Builder sketchItems(ScanContext context) {
    ItemsetTree.CountedPlan items =
        scanWindow(context, segments -> mineSegments(segments, 1, context));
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

  private Reply.Builder mineSample(ScanContext context) {
    int maxBaskets = Math.clamp(Integer.toUnsignedLong(task.getMaxBaskets()), 0, Integer.MAX_VALUE);
    Segment sample = scanWindow(context, segments -> Segment.sample(segments, maxBaskets));
    try {
      ItemsetTree.CountedPlan mined = mineSegments(List.of(sample), Integer.MAX_VALUE, context);
      long[] counts = mined.counts();
      Arrays.setAll(counts, index -> (counts[index] + 1) & -COUNT_STEP);
      return Reply.newBuilder()
          .addRanges(range)
          .setSamplePlan(PlanCodec.encode(mined.delta()))
          .setCounts(VectorCodec.encode(SparseVector.fromDense(counts, 0)));
    } finally {
      sample.release();
    }
  }

  private <T> T scanWindow(ScanContext context, Function<List<Segment>, T> scanner) {
    return window.scanWindow(range.getTo().getSequence(), "sample", context, scanner);
  }

  private ItemsetTree.CountedPlan mineSegments(
      List<Segment> segments, int maxLength, ScanContext context) {
    long minCount =
        Math.max(
            Math.max(1, Integer.toUnsignedLong(task.getMinCount())),
            (long) Math.ceil(task.getMinSupport() * Segment.countBaskets(segments)));
    long maxItemsets = Integer.toUnsignedLong(task.getMaxItemsets());
    return ItemsetMiner.mine(
            segments, window.getDictionary(), minCount, maxLength, maxItemsets, context)
        .toPlan();
  }
}
