package io.bordermine.site.partitions;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.wire.Transition;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The retention, reinsertion or purge of the batches of some dates. See
 * journal/decisions/retention.md.
 */
public record RetentionPlan(Transition transition, DayRange range) {
  /** Bounds the time for which the writes of clients wait. */
  private static final int MAX_BATCHES_PER_GROUP = 1024;

  /** The batches that have changed. */
  public record Result(int batchCount, long basketCount) {
    public static final Result NONE = new Result(0, 0);

    public Result add(Result other) {
      return new Result(batchCount + other.batchCount, basketCount + other.basketCount);
    }
  }

  /** Changes the oldest of the batches. Repeat it until it changes none. */
  Result applyTo(PartitionLog log) {
    long[] sequences =
        transition == Transition.TRANSITION_RETAIN
            ? log.index.findLiveInserts(range.firstDay(), range.lastDay(), MAX_BATCHES_PER_GROUP)
            : log.index.findRetainedInserts(
                range.firstDay(), range.lastDay(), MAX_BATCHES_PER_GROUP);
    List<RecordHeader> inserts = LongStream.of(sequences).mapToObj(log.index::getHeader).toList();
    inserts.forEach(insert -> log.addTransition(insert, transition));
    return new Result(
        inserts.size(), inserts.stream().mapToLong(log.index::countRemainingBaskets).sum());
  }

  /** Reinserts the dates that an insert writes to, so that it is decided with all their keys. */
  static void reinsertWrittenDates(
      PartitionLog log, String batchId, int epochDay, InsertOptions options) throws IOException {
    if (options.dryRun() || !log.index.hasRetainedBatches()) {
      return;
    }
    DayRange overwritten = options.load() == null ? null : options.load().range();
    List<DayRange> ranges =
        IntStream.rangeClosed(0, options.partCount())
            .map(number ->
                number == 0 ? epochDay : findPartDay(log, batchId + "." + number, epochDay))
            .distinct()
            .mapToObj(day -> overwritten == null ? DayRange.of(day) : overwritten)
            .toList();
    for (DayRange range : ranges) {
      while (log.index.findRetainedInserts(range.firstDay(), range.lastDay(), 1).length > 0) {
        // The group may have purged one of them.
        log.flushRecords();
        var _ = new RetentionPlan(Transition.TRANSITION_REINSERT, range).applyTo(log);
        log.flushRecords();
      }
    }
  }

  /** A part that is missing or out of the window refuses its commit. */
  private static int findPartDay(PartitionLog log, String partId, int fallbackDay) {
    RecordHeader part = log.index.findInsert(partId);
    return part == null || log.isExpired(part) ? fallbackDay : part.epochDay();
  }

  /**
   * Refuses the expiry of a retained batch by a client that may not purge it, unless its date is
   * before the window. Inside it, the next write to that date would reinsert the batch.
   */
  static void checkKeptBatch(RecordHeader insert, int firstWindowDay) {
    if (insert.epochDay() >= firstWindowDay) {
      throw new BordermineException(
          ErrorCode.PERMISSION_DENIED,
          ("batch %s of %s is retained and inside the window again, so its expiry would purge it, and nothing has"
                  + " expired; use an administrator token, or repeat the request after `retained reinsert`")
              .formatted(insert.batchId(), DayRange.toDate(insert.epochDay())));
    }
  }
}
