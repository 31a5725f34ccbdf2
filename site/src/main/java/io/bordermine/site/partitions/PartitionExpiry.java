package io.bordermine.site.partitions;

import io.bordermine.site.log.RecordHeader;
import io.bordermine.site.log.wire.Transition;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * The expiry of the batches of some dates.
 *
 * @param sources selects only their batches, unless it is empty
 * @param force whether a source may take receipts with it that other batches have also brought
 */
public record PartitionExpiry(DayRange range, Set<String> sources, boolean force, boolean dryRun) {
  /** What has left the window. */
  public record Result(long sequence, long basketCount, int batchCount) {}

  /** Expires in log order, so that no prefix has a batch without its later corrections. */
  Result applyTo(PartitionLog log) throws IOException {
    List<RecordHeader> batches = log.streamBatches(range).filter(this::selectsBatch).toList();
    if (!sources.isEmpty() && !force) {
      for (RecordHeader insert : batches) {
        new SharedReceipts(log).checkExpiry(insert, this::selectsBatch);
      }
    }
    long basketCount = batches.stream().mapToLong(log.index::countRemainingBaskets).sum();
    if (!dryRun) {
      batches.forEach(log::addExpiry);
      LongStream.of(
              log.index.findRetainedInserts(range.firstDay(), range.lastDay(), Integer.MAX_VALUE))
          .mapToObj(log.index::getHeader)
          .filter(this::selectsBatch)
          .forEach(insert -> log.addTransition(insert, Transition.TRANSITION_PURGE));
    }
    return new Result(log.getSequence(), basketCount, batches.size());
  }

  private boolean selectsBatch(RecordHeader insert) {
    return sources.isEmpty() || sources.contains(EarlierBatchIds.getSource(insert));
  }
}
