package io.bordermine.cli.ingest;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.client.WriteReply;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Sends the batches of one input, and counts the acknowledged baskets. Thread-safe. */
final class BatchUploader {
  private final FileIngester.Settings settings;
  private final LongAdder insertedCount = new LongAdder();
  private final LongAdder presentCount = new LongAdder();
  private final LongAdder replacedCount = new LongAdder();

  BatchUploader(FileIngester.Settings settings) {
    this.settings = settings;
  }

  /** Returns the number of baskets that this run has written, replacements included. */
  long getInsertedCount() {
    return insertedCount.sum();
  }

  void addPresentBaskets(long basketCount) {
    presentCount.add(basketCount);
  }

  String formatCounts() {
    return "%d baskets inserted, %d already present"
            .formatted(insertedCount.sum() - replacedCount.sum(), presentCount.sum())
        + (settings.replace() ? ", %d replaced".formatted(replacedCount.sum()) : "");
  }

  /** Returns the idempotent request that inserts {@code batch}. */
  Consumer<BordermineClient> createRequest(
      SpooledInput input, String source, BatchPlanner.Batch batch) {
    if (!input.hasIds()) {
      return client -> insertBaskets(client, input, source, batch);
    }
    // With a new id, the site checks each receipt again instead of repeating an old outcome.
    String batchId =
        StoredBatch.formatId(
            settings.spread(), source, ThreadLocalRandom.current().nextLong(), List.of());
    return client -> countReply(sendBatch(client, input, batchId, batch));
  }

  WriteReply sendBatch(
      BordermineClient client, SpooledInput input, String batchId, BatchPlanner.Batch batch) {
    RequestBody body = input.encodeBody(batch.baskets());
    return settings.replace()
        ? client.replaceReceipts(batch.site(), batchId, batch.date(), body)
        : client.insertBatch(batch.site(), batchId, batch.date(), body);
  }

  void countReply(WriteReply reply) {
    presentCount.add(reply.skippedCount());
    (reply.duplicate() ? presentCount : insertedCount).add(reply.basketCount());
    replacedCount.add(reply.duplicate() ? 0 : reply.replacedCount());
  }

  /**
   * Without receipt ids, only the batch id keeps concurrent runs from counting a batch twice. All
   * runs therefore try the same ids in turn, and use the first that has not expired.
   */
  private void insertBaskets(
      BordermineClient client, SpooledInput input, String source, BatchPlanner.Batch batch) {
    int start = batch.baskets().getInt(0);
    int end = start + batch.baskets().size();
    long contentHash = input.sumColumn(SpooledInput.CONTENT_HASH, start, end);
    long epochDay = batch.date() == null ? 0 : batch.date().toEpochDay();
    long number = HashCommon.murmurHash3(contentHash + (epochDay << Integer.SIZE) + start);
    List<Long> runHashes = new RunSamples(input).sampleRuns(start, end);
    LongFunction<String> batchIds =
        next -> StoredBatch.formatId(settings.spread(), source, next, runHashes);
    while (true) {
      WriteReply reply = sendBatch(client, input, batchIds.apply(number), batch);
      long sentNumber = number;
      while (reply.duplicate() && isExpired(client, batch.site(), batchIds.apply(number))) {
        number++;
      }
      if (number == sentNumber) {
        countReply(reply);
        return;
      }
    }
  }

  private static boolean isExpired(BordermineClient client, String site, String batchId) {
    try {
      return client.getBatch(site, batchId).isExpired();
    } catch (BordermineException e) {
      if (e.getCode() == ErrorCode.NOT_FOUND) {
        return false;
      }
      throw e;
    }
  }
}
