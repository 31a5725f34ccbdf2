package io.bordermine.site.ingestion;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.replication.WriteRequest;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A decision depends only on the log. One site takes random writes in groups and keeps its tables;
 * another takes them one by one, and reads its tables from a new copy of the log before each group.
 */
class LogOrderTest {
  private static final List<String> DATES = List.of("2026-03-02", "2026-03-03", "2026-03-05");

  private final LoadingSite cached = new LoadingSite(0);
  private final LoadingSite restarted = new LoadingSite(0);

  private interface Request {
    CompletableFuture<?> submitTo(LoadingSite site);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void outcomesDependOnNoCacheAndNoGroup(long seed) {
    var random = new SplittableRandom(seed);
    int acceptedCount = 0;
    for (int step = 0; step < 120; step++) {
      List<Request> requests = new ArrayList<>();
      for (int count = random.nextInt(1, 6); count > 0; count--) {
        addRequests(random, step, count, seed % 3 == 0, requests);
      }
      var futures = requests.stream().map(request -> request.submitTo(cached)).toList();
      restarted.replacePrimaryDisk();
      for (int index = 0; index < requests.size(); index++) {
        CompletableFuture<?> expected = requests.get(index).submitTo(restarted);
        assertEquals(
            describeOutcome(restarted, expected),
            describeOutcome(cached, futures.get(index)),
            "step " + step);
        acceptedCount += expected.isCompletedExceptionally() ? 0 : 1;
      }
      if (step % 10 == 9) {
        assertEquals(restarted.listPartitions(), cached.listPartitions());
      }
    }
    assertTrue(acceptedCount > 120, "accepted " + acceptedCount);
  }

  private static String describeOutcome(LoadingSite site, CompletableFuture<?> future) {
    site.site.waitUntil(future::isDone);
    if (future.isCompletedExceptionally()) {
      return assertInstanceOf(BordermineException.class, future.exceptionNow()).getCode().name();
    }
    return future.resultNow().toString();
  }

  private static void addRequests(
      SplittableRandom random, int step, int number, boolean onlyTills, List<Request> requests) {
    String batchId = step + "-" + number;
    String date = DATES.get(random.nextInt(DATES.size()));
    String options = "&date=" + date + (random.nextInt(6) == 0 ? "&additional=true" : "");
    String range = "operation=overwrite&fromDate=%s&toDate=%s".formatted(DATES.getFirst(), date);
    String source = "&source=s" + random.nextInt(2);
    String[] receipts = drawBaskets(random, true);
    String[] baskets = drawBaskets(random, false);
    switch (random.nextInt(onlyTills ? 9 : 22)) {
      case 0, 1 -> addWrite(requests, batchId, options, receipts);
      case 2, 3 -> addWrite(requests, batchId, "replace=true" + options, receipts);
      case 4 -> addWrite(requests, batchId, options, baskets);
      case 5, 6, 7 -> {
        String expiredId = (step - 1 - random.nextInt(4)) + "-" + random.nextInt(1, 4);
        var expiry = new WriteRequest.Expiry(expiredId, random.nextBoolean(), Set.of());
        requests.add(site -> site.getService().expireBatch(expiry));
      }
      case 8, 9, 10 -> {
        DayRange day = DayRange.of(LocalDate.parse(date), LocalDate.parse(date));
        requests.add(site -> site.submitExpiry(day));
      }
      case 11, 12 ->
          addWrite(
              requests,
              batchId,
              "operation=insert&dayStart=0%d:00".formatted(random.nextInt(4) / 3) + options,
              receipts);
      case 13, 14 ->
          addWrite(
              requests,
              batchId,
              "operation=upsert&idFields=" + "ab".charAt(random.nextInt(4) / 3) + options,
              receipts);
      case 15 -> addWrite(requests, batchId, "operation=create" + options, baskets);
      case 16 -> addWrite(requests, batchId, "operation=append" + source + options, baskets);
      case 17 -> addWrite(requests, batchId, "operation=claim&claim=a" + options);
      case 18 -> addWrite(requests, batchId, range + "&idFields=a" + options, receipts);
      case 19 ->
          addWrite(
              requests,
              batchId,
              "replaceDates=true" + options,
              random.nextBoolean() ? receipts : baskets);
      default -> {
        String load = (random.nextBoolean() ? range : "operation=create") + options;
        addWrite(requests, batchId + ".1", load + "&stage=true", baskets);
        addWrite(requests, batchId, load + "&parts=1");
      }
    }
  }

  private static void addWrite(
      List<Request> requests, String batchId, String query, String... baskets) {
    requests.add(site -> site.submitWrite(batchId + "?" + query, baskets));
  }

  private static String[] drawBaskets(SplittableRandom random, boolean hasIds) {
    List<String> items = List.of("tea", "tea", "tea", "tea", "jam", hasIds ? "" : "tea");
    return IntStream.range(0, random.nextInt(1, 4))
        .mapToObj(_ ->
            (hasIds ? "0".repeat(random.nextInt(4) / 3) + random.nextInt(8) + "=" : "")
                + items.get(random.nextInt(items.size())))
        .toArray(String[]::new);
  }
}
