package io.bordermine.client;

import java.time.LocalDate;
import java.util.List;
import java.util.Map;

/**
 * The batches that one site keeps after their automatic expiry. Each method takes the parameters
 * {@code fromDate} and {@code toDate}, and can be repeated. Thread-safe.
 */
public final class RetainedBatches {
  private final BordermineClient client;
  private final String site;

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

  RetainedBatches(BordermineClient client, String site) {
    this.client = client;
    this.site = site;
  }

  public List<DateEntry> listDates(Map<String, ?> parameters) {
    return sendRequest("GET", "", parameters, Listing.class).dates;
  }

  /** Counts those of the batches again whose dates are inside the window. */
  public Outcome reinsertBatches(Map<String, ?> parameters) {
    return sendRequest("POST", "/reinsert", parameters, Outcome.class);
  }

  /** Deletes batches for good. It needs {@code toDate} or {@code allDates}. */
  public Outcome purgeBatches(Map<String, ?> parameters) {
    return sendRequest("DELETE", "", parameters, Outcome.class);
  }

  private <T> T sendRequest(
      String method, String subpath, Map<String, ?> parameters, Class<T> replyType) {
    String path = BordermineClient.getSitePath(site) + "/retained" + subpath;
    return client.callSite(
        site,
        ApiRequest.create(method, path, parameters, null),
        reply -> Json.MAPPER.readValue(reply.readAllBytes(), replyType));
  }
}
