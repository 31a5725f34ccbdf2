package io.bordermine.cli.ingest;

import io.bordermine.cli.ingest.BatchId.Partition;
import io.bordermine.cli.ingest.LoggedBatches.LoggedBatch;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.counting.BasketBatch;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides one input into batches, and sends those that no earlier run has logged. New batches are
 * deferred until every unexpired batch of the earlier runs has been found unchanged in the input.
 */
final class BatchPlanner {
  private static final int MAX_BATCH_BASKETS = 50_000;
  private static final int MAX_BATCH_BYTES = 8 << 20;
  private static final int MAX_LOOKAHEAD_BASKETS = 1_000_000;

  private final LoggedBatches log;
  private final IngestionResolver resolver;
  private final BatchUploader uploader;
  private final List<String> sites;
  private final BasketQueue queue = new BasketQueue();
  private final Map<Partition, NavigableMap<Long, LoggedBatch>> loggedByStart = new HashMap<>();
  private final Set<LoggedBatch> unverified = new HashSet<>();
  private final Set<LoggedBatch> expected = new HashSet<>();
  private @Nullable Ingestion ingestion;
  private Partition partition = new Partition(null, null);
  private long position;
  private long batchIndex;

  /** The position before which the partition has been compared with other ingestions. */
  private long checkedPosition;

  /** Creates a planner that rotates over {@code sites} for partitions without a site. */
  BatchPlanner(
      LoggedBatches log, IngestionResolver resolver, BatchUploader uploader, List<String> sites) {
    this.log = log;
    this.resolver = resolver;
    this.uploader = uploader;
    this.sites = sites;
  }

  /** Adds the next baskets of the input. Those of one partition must be consecutive. */
  void addBaskets(Partition nextPartition, BasketBatch baskets) {
    if (!nextPartition.equals(partition)) {
      drainQueue(1);
      partition = nextPartition;
      position = 0;
      checkedPosition = 0;
    }
    queue.addBaskets(baskets);
    drainQueue(getLookahead());
  }

  /** Sends the remaining batches, and returns the ingestion, or null for an empty input. */
  @Nullable Ingestion finishInput() {
    drainQueue(1);
    if (ingestion == null) {
      return null;
    }
    if (!unverified.isEmpty()) {
      throw IngestionResolver.createConflictError(ingestion, "the input lacks baskets of");
    }
    uploader.finishUploads(log);
    // A write of an earlier run can commit after this run has read the log.
    for (LoggedBatch batch : log.streamUnexpiredBatches(ingestion).toList()) {
      if (!expected.contains(batch)) {
        throw new BordermineException(
            ErrorCode.BATCH_CONFLICT,
            "another run has written batches of this input meanwhile; run 'bordermine expire --source %s' and ingest it again"
                .formatted(ingestion.source()));
      }
    }
    return ingestion;
  }

  /** Returns how many baskets must be queued to divide them evenly among the sites. */
  private int getLookahead() {
    return (int) Math.min((long) MAX_BATCH_BASKETS * getSiteCount(), MAX_LOOKAHEAD_BASKETS);
  }

  private int getSiteCount() {
    return partition.site() == null ? sites.size() : 1;
  }

  /** Batch boundaries depend only on the input, so concurrent runs choose the same ids. */
  private void drainQueue(int minBasketCount) {
    while (queue.getBasketCount() >= minBasketCount) {
      Ingestion current = ingestion == null ? startIngestion() : ingestion;
      int roundSize = Math.min(queue.getBasketCount(), getLookahead());
      long roundStart = position;
      for (long share = 1; share <= getSiteCount(); share++) {
        long end = roundStart + Math.ceilDiv(share * roundSize, getSiteCount());
        while (position < end) {
          processBatch(current, end);
        }
      }
    }
  }

  private Ingestion startIngestion() {
    ingestion = resolver.resolveIngestion(partition, queue);
    for (LoggedBatch batch : log.getBatches(ingestion)) {
      loggedByStart
          .computeIfAbsent(batch.id().partition(), _ -> new TreeMap<>())
          .put(batch.id().start(), batch);
    }
    log.streamUnexpiredBatches(ingestion).forEach(unverified::add);
    return ingestion;
  }

  private void processBatch(Ingestion current, long maxEnd) {
    Map.Entry<Long, LoggedBatch> next =
        loggedByStart
            .getOrDefault(partition, Collections.emptyNavigableMap())
            .ceilingEntry(position);
    LoggedBatch batch =
        next != null && next.getKey() == position
            ? skipBatch(next.getValue())
            : sendBatch(current, next == null ? maxEnd : Math.min(maxEnd, next.getKey()));
    expected.add(batch);
    position += batch.basketCount();
    batchIndex++;
  }

  private LoggedBatch skipBatch(LoggedBatch batch) {
    if (batch.basketCount() > queue.getBasketCount()
        || batch.id().hash() != queue.computeHash(batch.basketCount())) {
      throw IngestionResolver.createConflictError(batch.id().ingestion(), "the input differs from");
    }
    queue.removeBaskets((int) batch.basketCount());
    uploader.skipBaskets(batch.basketCount());
    if (unverified.remove(batch) && unverified.isEmpty()) {
      uploader.sendDeferredBatches();
    }
    return batch;
  }

  private static List<Long> sampleRuns(LongList runHashes) {
    return runHashes.isEmpty()
        ? List.of()
        : IntStream.of(0, runHashes.size() / 2, runHashes.size() - 1)
            .distinct()
            .mapToObj(runHashes::getLong)
            .toList();
  }

  private LoggedBatch sendBatch(Ingestion current, long maxEnd) {
    int basketCount = queue.countBaskets((int) (maxEnd - position), MAX_BATCH_BYTES);
    resolver.checkOverlap(
        current,
        partition,
        queue.getRunHashes((int) Math.max(0, checkedPosition - position), queue.getBasketCount()));
    checkedPosition = position + queue.getBasketCount();
    BatchId id =
        new BatchId(
            current,
            partition,
            position,
            queue.computeHash(basketCount),
            sampleRuns(queue.getRunHashes(0, basketCount)));
    String site =
        partition.site() != null ? partition.site() : sites.get((int) (batchIndex % sites.size()));
    var target =
        new BatchUploader.Target(
            site,
            id.toString(),
            partition.date() != null ? partition.date() : current.destination().date());
    BasketQueue baskets = queue.removeBaskets(basketCount);
    if (unverified.isEmpty()) {
      uploader.sendBatch(target, baskets::encodeBody);
    } else {
      uploader.deferBatch(target, baskets.encodeBody());
    }
    if (batchIndex == 0) {
      // A later run recognizes the input by its first batch, so no other may be logged before it.
      uploader.awaitUploads();
    }
    return new LoggedBatch(site, id, basketCount);
  }
}
