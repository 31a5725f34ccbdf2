package io.bordermine.cli.ingest;

import static java.util.Objects.requireNonNull;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.DatedBody;
import io.bordermine.client.InsertOption;
import io.bordermine.client.RequestBody;
import io.bordermine.client.WriteReply;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Sends the batches of one input, and counts the acknowledged baskets. Thread-safe. */
final class BatchUploader {
  private final FileIngester.Settings settings;
  private final long runId = ThreadLocalRandom.current().nextInt();
  private final AtomicLong batchNumber = new AtomicLong();
  private final LongAdder insertedCount = new LongAdder();
  private final LongAdder presentCount = new LongAdder();
  private final LongAdder replacedCount = new LongAdder();
  private final LongAdder removedCount = new LongAdder();
  private final LongAdder outdatedCount = new LongAdder();
  private final LongAdder omittedCount = new LongAdder();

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

  /** Counts the baskets in the window that have a site and date of the input, but are not in it. */
  void addOmittedBaskets(long basketCount) {
    omittedCount.add(basketCount);
  }

  String formatCounts() {
    return "%d baskets inserted, %d already present"
            .formatted(insertedCount.sum() - replacedCount.sum(), presentCount.sum())
        + (settings.replace() ? ", %d replaced".formatted(replacedCount.sum()) : "")
        + formatIfPositive(", %d removed", removedCount)
        + formatIfPositive(", %d skipped because they have since been corrected", outdatedCount)
        + formatIfPositive(
            "; the input lacks %d receipts of its dates, which stay (--replace-dates removes them)",
            omittedCount);
  }

  private static String formatIfPositive(String format, LongAdder count) {
    return count.sum() > 0 ? format.formatted(count.sum()) : "";
  }

  /** Returns the idempotent request that inserts {@code batch}. */
  Consumer<BordermineClient> createRequest(
      SpooledInput input, String source, BatchPlanner.Batch batch, boolean additional) {
    if (!input.hasIds()) {
      return client -> insertBaskets(client, input, source, batch);
    }
    // With a new id, the site checks each receipt again instead of repeating an old outcome.
    String batchId = createRandomId(source);
    return client -> countReply(sendBatch(client, input, batchId, batch, additional));
  }

  String createRandomId(String source) {
    return StoredBatch.formatId(
        settings.spread(), source, runId << Integer.SIZE | batchNumber.getAndIncrement());
  }

  /** Makes {@code batches}, which have one site, the whole content of their dates. */
  void replaceDates(
      BordermineClient client,
      SpooledInput input,
      String batchId,
      List<BatchPlanner.Batch> batches) {
    List<DatedBody> parts =
        batches.stream()
            .map(batch ->
                new DatedBody(
                    requireNonNull(batch.date()),
                    () -> input.encodeBody(batch.baskets(), List.of())))
            .toList();
    countReply(client.replaceDates(batches.getFirst().site(), batchId, parts));
  }

  WriteReply sendBatch(
      BordermineClient client,
      SpooledInput input,
      String batchId,
      BatchPlanner.Batch batch,
      boolean additional) {
    List<InsertOption> options = new ArrayList<>();
    if (settings.replace()) {
      options.add(InsertOption.REPLACE);
    }
    if (additional) {
      options.add(InsertOption.ADDITIONAL);
    }
    RequestBody body = input.encodeBody(batch.baskets(), batch.emptyIds());
    return client.insertBatch(
        batch.site(), batchId, batch.date(), body, options.toArray(InsertOption[]::new));
  }

  void countReply(WriteReply reply) {
    outdatedCount.add(reply.outdatedCount());
    removedCount.add(reply.duplicate() ? 0 : reply.removedCount());
    presentCount.add(reply.skippedCount() - reply.outdatedCount());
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
    LongFunction<String> batchIds = next -> StoredBatch.formatId(settings.spread(), source, next);
    while (true) {
      WriteReply reply = sendBatch(client, input, batchIds.apply(number), batch, false);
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
