package io.bordermine.site.ingestion;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.log.EncodedBatch;
import io.bordermine.site.log.OverlapLookup;
import io.bordermine.site.log.ReceiptLookup;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Answers the lookups of receipts and overlaps of all site copies in one process. */
final class ReceiptFinder {
  /** Each lookup holds one decoded batch, outside the budget for request bodies. */
  private static final int MAX_CONCURRENT_LOOKUPS = 2;

  private static final int QUEUE_TIMEOUT_SECONDS = 20;

  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_LOOKUPS, true);

  private interface Lookup<T> {
    T readResult() throws IOException;
  }

  /** Returns the reply for {@code request}. A null date means all. */
  Map<String, Object> findReceipts(
      IngestionService site, EncodedBatch request, @Nullable LocalDate date)
      throws InterruptedException {
    long committedSequence = getCommittedSequence(site);
    LocalDate today = site.getToday(date).join();
    List<Map<String, Object>> matches = new ArrayList<>();
    if (request.hashes() != null) {
      runLookup(
              () -> {
                var lookup =
                    new ReceiptLookup(site.getLog().getStore(), committedSequence, request, today);
                return date == null
                    ? lookup.findMatches(Long.MIN_VALUE, Long.MAX_VALUE)
                    : lookup.findMatches(date.toEpochDay(), date.toEpochDay());
              })
          .forEach((match, indexes) ->
              matches.add(
                  Map.of(
                      "date", match.date().toString(),
                      "kind", match.kind().name().toLowerCase(Locale.ROOT),
                      "indexes", indexes)));
    }
    return Map.of("today", today.toString(), "matches", matches);
  }

  Map<String, Object> findOverlaps(IngestionService site, byte[] body) throws InterruptedException {
    return runLookup(() -> {
      OverlapRequest request = OverlapRequest.parseBody(body);
      long committedSequence = getCommittedSequence(site);
      return Map.of(
          "overlaps",
          new OverlapLookup(request.basketHashes())
              .findOverlaps(site.getLog().getStore(), committedSequence, request.batchIds()));
    });
  }

  private static long getCommittedSequence(IngestionService site) {
    CommittedLog.State state = site.getLog().getState();
    if (state.committed() == null) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE,
          "site " + site.getSite() + " is not serving: " + state.describeUnavailability());
    }
    return state.committed().sequence();
  }

  private <T> T runLookup(Lookup<T> lookup) throws InterruptedException {
    if (!permits.tryAcquire(QUEUE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw new BordermineException(
          ErrorCode.OVERLOADED,
          "the limit of " + MAX_CONCURRENT_LOOKUPS + " concurrent receipt lookups is reached");
    }
    try {
      return lookup.readResult();
    } catch (IOException e) {
      throw new BordermineException(ErrorCode.UNAVAILABLE, "cannot read the site's log: " + e);
    } finally {
      permits.release();
    }
  }
}
