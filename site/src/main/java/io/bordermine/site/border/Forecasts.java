package io.bordermine.site.border;

import com.google.protobuf.ByteString;
import io.bordermine.core.Digests;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.counting.ScanContext;
import io.bordermine.protocol.DenseDecrements;
import io.bordermine.protocol.LruMap;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.SiteRange;
import io.bordermine.site.border.baskets.BatchSet;
import io.bordermine.site.border.baskets.Window;
import io.bordermine.site.border.counters.Report;
import io.bordermine.site.border.plans.CopyContext;
import io.bordermine.site.border.plans.LocalCounts;
import io.bordermine.site.border.plans.PlanSlot;
import io.bordermine.site.border.resources.Job;
import io.bordermine.site.border.resources.PreparedPlan;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The counts of the next expiry, sent ahead of it. A forecast's id is a hash of its counts, so a
 * reply is right whichever batches expire; they only decide whether it becomes smaller.
 * Thread-safe.
 */
final class Forecasts {
  private static final int CAPACITY = 8;

  /** A date with more than the window's baskets divided by this is a bulk load and no day. */
  private static final int MAX_SHARE_DIVISOR = 20;

  /** The expiry of fewer small batches than this costs no more than an ordinary refresh. */
  private static final int MIN_SMALL_BATCHES = 8;

  private final CopyContext copy;
  private final Map<Long, Forecast> forecasts = Collections.synchronizedMap(new LruMap<>(CAPACITY));

  private record Forecast(BatchSet batches, long basketCount, ByteString counts) {}

  Forecasts(CopyContext copy) {
    this.copy = copy;
  }

  /** Call it on the event loop. A slot without counts has no explicit candidates to prepare. */
  CompletableFuture<Reply.Builder> createForecast(
      PlanSlot slot, PreparedPlan plan, SiteRange range, Job job) {
    return slot.forkCounts(job)
        .exceptionally(_ -> new LocalCounts(plan, copy))
        .thenCompose(fork ->
            job.submitScan(
                plan.plan().size(),
                context -> {
                  Reply.Builder reply = countOldestDate(fork, range, context);
                  fork.release();
                  return reply;
                }));
  }

  private Reply.Builder countOldestDate(
      LocalCounts localCounts, SiteRange range, ScanContext context) {
    Window window = copy.window();
    BatchSet batches = selectOldestDate(window.listBatches(range.getTo().getSequence()));
    long basketCount = countBaskets(batches.streamKeys());
    SparseVector vector = SparseVector.EMPTY;
    long minWindowBaskets = MAX_SHARE_DIVISOR * basketCount;
    boolean isWindowShort = Positions.decode(range.getTo()).getBasketCount() < minWindowBaskets;
    if (basketCount >= (long) MIN_SMALL_BATCHES * copy.getTuning().smallBatchBaskets()
        && !isWindowShort) {
      vector = localCounts.prepareExpiry(batches, context);
    }
    ByteString counts = DenseDecrements.encode(SparseVector.EMPTY.subtract(vector));
    long id =
        counts.isEmpty()
            ? 0
            : ByteBuffer.wrap(Digests.createSha256().digest(counts.toByteArray())).getLong() | 1;
    if (id == 0) {
      return Reply.newBuilder()
          .addRanges(
              range.toBuilder()
                  .clearForecastId()
                  .setBasketCount(isWindowShort ? minWindowBaskets : 0));
    }
    forecasts.put(id, new Forecast(batches, basketCount, counts));
    return Reply.newBuilder()
        .addRanges(range.toBuilder().setForecastId(id).setBasketCount(vector.values()[Plan.ROOT]))
        .setCounts(id == range.getForecastId() ? ByteString.EMPTY : counts);
  }

  /** Returns the forecast that {@code range} names, if most of its baskets expire in that range. */
  @Nullable Report findExpiredForecast(SiteRange range) {
    Forecast forecast = forecasts.get(range.getForecastId());
    if (forecast == null) {
      return null;
    }
    BatchSet removed =
        copy.window()
            .computeDifference(range.getFrom().getSequence(), range.getTo().getSequence())
            .removed();
    return 2 * countBaskets(removed.streamKeys().filter(forecast.batches::contains))
            > forecast.basketCount
        ? new Report(
            VectorCodec.decode(forecast.counts), SparseVector.EMPTY, Collections.emptySortedMap())
        : null;
  }

  private BatchSet selectOldestDate(BatchSet batches) {
    int oldestDay = batches.streamKeys().mapToInt(this::getEpochDay).min().orElse(0);
    BatchSet oldest = new BatchSet();
    batches.streamKeys().filter(key -> getEpochDay(key) == oldestDay).forEach(oldest::add);
    return oldest;
  }

  private int getEpochDay(long batchKey) {
    return copy.window().getInsert(batchKey).epochDay();
  }

  /** Includes the baskets that revisions have replaced. */
  private long countBaskets(LongStream batchKeys) {
    return batchKeys.map(key -> copy.window().getInsert(key).basketCount()).sum();
  }
}
