package io.bordermine.site.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.ErrorCode;
import io.bordermine.counting.BatchLimits;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.ndjson.NdjsonParser;
import io.bordermine.site.partitions.InsertOptions;
import io.bordermine.site.partitions.InsertOptions.Mode;
import io.bordermine.site.partitions.WriteResult;
import java.time.LocalDate;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sequences of replacements of dates, and repeats of their parts. */
class DateReplacementTest {
  private static final LocalDate DATE = LocalDate.of(2026, 3, 1);

  private final SimulatedSite site = SimulatedSite.startPair(0);

  @Test
  void waitingPartWithAnotherDateIsNoRepeat() {
    site.waitFor(submitReceipts("fix.1", DATE, Mode.STAGE, 0, 2));
    site.assertRefused(
        ErrorCode.BATCH_CONFLICT, submitReceipts("fix.1", DATE.minusDays(2), Mode.STAGE, 0, 2));
    assertTrue(site.waitFor(submitReceipts("fix.1", DATE, Mode.STAGE, 0, 2)).duplicate());
    site.waitFor(submitReceipts("fix", DATE.plusDays(1), Mode.REPLACE_DATES, 1, 1));
    site.assertRefused(
        ErrorCode.BATCH_CONFLICT, submitReceipts("fix.1", DATE.minusDays(2), Mode.STAGE, 0, 2));
    assertTrue(site.waitFor(submitReceipts("fix.1", DATE, Mode.STAGE, 0, 2)).duplicate());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastReplacementKeepsTheOriginalOutdated(boolean restarts) {
    site.waitFor(submitReceipts("day", DATE, Mode.ADD, 0, 4));
    site.waitFor(submitReceipts("first.1", DATE, Mode.STAGE, 0, 3));
    site.waitFor(submitReceipts("first", DATE.plusDays(1), Mode.REPLACE_DATES, 1, 0));
    site.waitFor(submitReceipts("second", DATE, Mode.REPLACE_DATES, 0, 2));
    site.waitFor(submitReceipts("last", DATE, Mode.REPLACE_DATES, 0, 1));
    site.expireBatch("first.1");
    site.expireBatch("second");
    if (restarts) {
      site.primary.restartWith(_ -> {});
      site.waitUntilWritable();
    }
    assertEquals(0, site.waitFor(submitReceipts("again", DATE, Mode.ADD, 0, 4)).basketCount());
    site.waitFor(
        site.primary.getService().expireBatch(new WriteRequest.Expiry("last", true, Set.of())));
    assertEquals(4, site.waitFor(submitReceipts("undo", DATE, Mode.ADD, 0, 4)).basketCount());
  }

  private CompletableFuture<WriteResult> submitReceipts(
      String batchId, LocalDate date, Mode mode, int partCount, int receiptCount) {
    byte[] body =
        IntStream.range(0, receiptCount)
            .mapToObj("{\"id\":%d,\"items\":[\"tea\"]}\n"::formatted)
            .collect(Collectors.joining())
            .getBytes(UTF_8);
    EncodedBatch batch = EncodedBatch.of(NdjsonParser.parse(body, BatchLimits.INGESTION));
    return site.primary
        .getService()
        .insertBatch(batchId, date, batch, new InsertOptions(mode, false, partCount));
  }
}
