package io.bordermine.client;

import java.time.LocalDate;
import java.util.List;
import java.util.Map;

/**
 * The batches that one site keeps after their automatic expiry. Each method takes the parameters
 * {@code fromDate} and {@code toDate}, and can be repeated. Thread-safe.
 */
public final class RetainedBatches {
  private final SiteWrites writes;

  /**
   * The retained batches of one date.
   *
   * @param insideWindow whether {@link #reinsertBatches} would take them
   */
  public record DateEntry(
      LocalDate date, int batchCount, long basketCount, long byteCount, boolean insideWindow) {}

  /** What one request has reinserted or purged. */
  public record Outcome(int batchCount, long basketCount) {}

  private record Listing(List<DateEntry> dates) {}

  RetainedBatches(SiteWrites writes) {
    this.writes = writes;
  }

  public List<DateEntry> listDates(Map<String, ?> parameters) {
    return writes.sendRequest("GET", "/retained", parameters, null, Listing.class).dates;
  }

  /** Counts those of the batches again whose dates are inside the window. */
  public Outcome reinsertBatches(Map<String, ?> parameters) {
    return writes.sendRequest("POST", "/retained/reinsert", parameters, null, Outcome.class);
  }

  /** Deletes batches for good. It needs {@code toDate} or {@code allDates}. */
  public Outcome purgeBatches(Map<String, ?> parameters) {
    return writes.sendWrite("DELETE", "/retained", parameters, null, null, Outcome.class);
  }
}
