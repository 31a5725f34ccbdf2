package io.bordermine.site.partitions;

import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.wire.Transition;
import java.io.IOException;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The expiry of the batches of some dates.
 *
 * @param sources selects only their batches, unless it is empty
 * @param force whether a source may take receipts with it that other batches have also brought
 * @param fence selects only the batches before it
 * @param firstWindowDay present unless the client may purge: the retained batches before that day
 *     are then kept, and later ones are refused
 */
public record PartitionExpiry(
    DayRange range,
    Set<String> sources,
    boolean force,
    boolean dryRun,
    @Nullable Fence fence,
    OptionalInt firstWindowDay) {
  /** Bounds the memory of one group, and the time for which other writes wait. */
  private static final int MAX_GROUP_BATCHES = 20_000;

  /** What has left the window, and which retained batches have been purged or kept. */
  public record Result(
      long sequence,
      long basketCount,
      int batchCount,
      long purgedBasketCount,
      int purgedBatchCount,
      int keptBatchCount) {
    public Result add(Result later) {
      return new Result(
          later.sequence,
          basketCount + later.basketCount,
          batchCount + later.batchCount,
          purgedBasketCount + later.purgedBasketCount,
          purgedBatchCount + later.purgedBatchCount,
          later.keptBatchCount);
    }
  }

  public PartitionExpiry(DayRange range, Set<String> sources, boolean force, boolean dryRun) {
    this(range, sources, force, dryRun, null, OptionalInt.empty());
  }

  /** Returns false if the expiry must be applied again for further batches. */
  public boolean isCompletedBy(Result result) {
    return dryRun || result.batchCount < MAX_GROUP_BATCHES;
  }

  /**
   * Checks all batches, so that a refusal removes none, and expires the first group. Log order
   * keeps a correction from leaving before the batch that it corrects.
   */
  Result applyTo(PartitionLog log, FencedWrites fences) throws IOException {
    long[] selected =
        log.streamBatches(range)
            .filter(this::selectsBatch)
            .mapToLong(RecordHeader::getSequence)
            .toArray();
    long[] sequences =
        LongStream.of(selected).limit(dryRun ? Long.MAX_VALUE : MAX_GROUP_BATCHES).toArray();
    long[] retainedSequences =
        LongStream.of(
                log.index.findRetainedInserts(range.firstDay(), range.lastDay(), Integer.MAX_VALUE))
            .filter(sequence -> selectsBatch(log.index.getHeader(sequence)))
            .toArray();
    firstWindowDay.ifPresent(day ->
        LongStream.of(retainedSequences)
            .forEach(sequence -> RetentionPlan.checkKeptBatch(log.index.getHeader(sequence), day)));
    long[] purgedSequences = firstWindowDay.isPresent() ? new long[0] : retainedSequences;
    checkBatches(log, fences, selected);
    checkBatches(log, fences, purgedSequences);
    long basketCount = countBaskets(log, sequences);
    long purgedBasketCount = countBaskets(log, purgedSequences);
    if (!dryRun) {
      fences.history().addEvent(FenceHistory.Kind.REMOVAL, range, fence);
      LongStream.of(sequences).mapToObj(log.index::getHeader).forEach(log::addExpiry);
      LongStream.of(purgedSequences)
          .mapToObj(log.index::getHeader)
          .forEach(insert -> log.addTransition(insert, Transition.TRANSITION_PURGE));
    }
    return new Result(
        log.getSequence(),
        basketCount,
        sequences.length,
        purgedBasketCount,
        purgedSequences.length,
        retainedSequences.length - purgedSequences.length);
  }

  private void checkBatches(PartitionLog log, FencedWrites fences, long[] sequences)
      throws IOException {
    fences.checkExpiry(fence, sequences);
    if (!sources.isEmpty() && !force) {
      for (long sequence : sequences) {
        new SharedReceipts(log).checkExpiry(log.index.getHeader(sequence), this::selectsBatch);
      }
    }
  }

  private static long countBaskets(PartitionLog log, long[] sequences) {
    return LongStream.of(sequences)
        .mapToObj(log.index::getHeader)
        .mapToLong(log.index::countRemainingBaskets)
        .sum();
  }

  private boolean selectsBatch(RecordHeader insert) {
    return (fence == null || insert.getFirstSequence() <= fence.sequence())
        && (sources.isEmpty()
            || (sources.contains(EarlierBatchIds.getSource(insert))
                && !EarlierBatchIds.hasPathSource(insert)));
  }
}
