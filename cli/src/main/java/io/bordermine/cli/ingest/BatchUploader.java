package io.bordermine.cli.ingest;

import io.bordermine.client.BatchEntry;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.InsertCondition;
import io.bordermine.client.InsertOption;
import io.bordermine.client.RequestBody;
import io.bordermine.client.WriteReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Sends the batches of one input, and counts the acknowledged baskets. Thread-safe. */
final class BatchUploader {
  private final FileIngester.Settings settings;
  private final LongAdder insertedCount = new LongAdder();
  private final LongAdder presentCount = new LongAdder();
  private final LongAdder replacedCount = new LongAdder();
  private final LongAdder removedCount = new LongAdder();
  private final LongAdder outdatedCount = new LongAdder();
  private final LongAdder expiredCount = new LongAdder();
  private final LongAdder omittedCount = new LongAdder();
  private final Map<Target, UnsentCounts> unsentCounts = new ConcurrentHashMap<>();

  private record UnsentCounts(long presentCount, long outdatedCount) {}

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

  /** Records the baskets of {@code target} that the latest plan does not send. */
  void setUnsentBaskets(Target target, long presentBasketCount, long outdatedBasketCount) {
    unsentCounts.put(target, new UnsentCounts(presentBasketCount, outdatedBasketCount));
  }

  /** Counts the baskets in the window that have a site and date of the input, but are not in it. */
  void addOmittedBaskets(long basketCount) {
    omittedCount.add(basketCount);
  }

  String formatCounts() {
    return "%d baskets inserted, %d already present"
            .formatted(
                insertedCount.sum() - replacedCount.sum(),
                presentCount.sum() + sumUnsent(UnsentCounts::presentCount))
        + (settings.replace() ? ", %d replaced".formatted(replacedCount.sum()) : "")
        + formatIfPositive(", %d removed", removedCount.sum())
        + formatIfPositive(
            ", %d skipped because they have since been corrected",
            outdatedCount.sum() + sumUnsent(UnsentCounts::outdatedCount))
        + formatIfPositive(", %d skipped because their batch has expired", expiredCount.sum())
        + formatIfPositive(
            "; the input lacks %d receipts of its dates, which stay (--replace-dates removes them)",
            omittedCount.sum());
  }

  private long sumUnsent(ToLongFunction<UnsentCounts> count) {
    return unsentCounts.values().stream().mapToLong(count).sum();
  }

  private static String formatIfPositive(String format, long count) {
    return count > 0 ? format.formatted(count) : "";
  }

  WriteReply sendBatch(
      BordermineClient client,
      SpooledInput input,
      String batchId,
      BatchPlanner.Batch batch,
      boolean additional,
      @Nullable InsertCondition condition) {
    List<InsertOption> options = new ArrayList<>();
    if (settings.replace()) {
      options.add(InsertOption.REPLACE);
    }
    if (additional) {
      options.add(InsertOption.ADDITIONAL);
    }
    // Another load may have inserted another spelling since the lookup.
    if (input.hasIds() && !settings.additional()) {
      options.add(InsertOption.CHECK_ID_SPELLINGS);
    }
    RequestBody body = input.encodeBody(batch.baskets(), batch.emptyIds());
    return client.insertBatchIf(
        condition, batch.site(), batchId, batch.date(), body, options.toArray(InsertOption[]::new));
  }

  /** Counts a batch that this run has written, in this attempt or in an earlier one. */
  void countInsert(WriteReply reply) {
    countSkippedReceipts(reply);
    insertedCount.add(reply.basketCount());
    replacedCount.add(reply.replacedCount());
    removedCount.add(reply.removedCount());
  }

  /** Counts the repeat of a batch, whose baskets may have left the window since. */
  void countDuplicate(WriteReply reply, BatchEntry batch) {
    if (batch.isExpired()) {
      expiredCount.add(reply.basketCount() + reply.skippedCount());
      return;
    }
    countSkippedReceipts(reply);
    presentCount.add(batch.basketCount());
    outdatedCount.add(reply.basketCount() - batch.basketCount());
  }

  private void countSkippedReceipts(WriteReply reply) {
    outdatedCount.add(reply.outdatedCount());
    presentCount.add(reply.skippedCount() - reply.outdatedCount());
  }
}
