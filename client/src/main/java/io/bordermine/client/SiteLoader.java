package io.bordermine.client;

import io.bordermine.core.Validation;
import java.time.LocalDate;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Loads, lists and expires the partitions of one site. A null date is the undated partition. Give
 * each request a new batch id, which makes its retries safe. Thread-safe.
 */
public final class SiteLoader {
  private static final RequestBody EMPTY_BODY = RequestBody.ofText(new byte[0]);

  private final SiteWrites writes;

  SiteLoader(SiteWrites writes) {
    this.writes = writes;
  }

  /**
   * Throws the refusal that {@code load} would get, or returns an action for each input. Only this
   * check keeps an overwrite from emptying a date at a site of release 0.5.0.
   */
  public List<LoadAction> checkLoad(Load load, List<PartitionInput> inputs) {
    RequestBody body =
        RequestBody.ofJson(
            Map.of(
                "partitions",
                inputs.stream().map(SiteLoader::formatInput).toList(),
                "tags",
                load.getTagValues()));
    JsonNode reply =
        writes.sendRequest("POST", "/loads/check", load.createParameters(), body, JsonNode.class);
    new EarlierReleaseChecks(this, writes).checkEmptiedDates(load, inputs);
    return reply
        .path("partitions")
        .valueStream()
        .map(entry -> LoadAction.valueOf(entry.path("action").asString().toUpperCase(Locale.ROOT)))
        .toList();
  }

  /** Writes a batch of receipts, or the whole content of another operation. */
  public WriteReply writeBatch(
      Load load, String batchId, @Nullable LocalDate date, RequestBody body) {
    return putBatch(load, batchId, date, body, Map.of(), WriteReply.class);
  }

  /** Returns the reply or throws the refusal of {@link #writeBatch}, without writing. */
  public WriteReply previewBatch(
      Load load, String batchId, @Nullable LocalDate date, RequestBody body) {
    return putBatch(load, batchId, date, body, Map.of("dryRun", true), WriteReply.class);
  }

  /** Has the site hash {@code body}, for {@link PartitionInput#contentHash}. */
  public long computeContentHash(Load load, @Nullable LocalDate date, RequestBody body) {
    JsonNode reply =
        putBatch(load, "hash", date, body, Map.of("stage", true, "dryRun", true), JsonNode.class);
    return HexFormat.fromHexDigitsToLong(reply.path("contentHash").asString());
  }

  /** Stores part {@code number}, from 1, of the commit {@code batchId}. No query sees it yet. */
  public void stagePart(
      Load load, String batchId, int number, @Nullable LocalDate date, RequestBody body) {
    putBatch(load, batchId + "." + number, date, body, Map.of("stage", true), WriteReply.class);
  }

  /** Writes {@code body} and {@code partCount} staged parts in one sequence. */
  public WriteReply commitParts(
      Load load, String batchId, int partCount, @Nullable LocalDate date, RequestBody body) {
    return putBatch(load, batchId, date, body, Map.of("parts", partCount), WriteReply.class);
  }

  /** Reserves a partition, or the source of {@code load}, for the load's claim. */
  public WriteReply claimPartition(Load load, String batchId, @Nullable LocalDate date) {
    return putBatch(
        load, batchId, date, EMPTY_BODY, Map.of("operation", "claim"), WriteReply.class);
  }

  public DayRule getDayRule() {
    return writes.sendRequest("GET", "/day-rule", Map.of(), null, DayRule.class);
  }

  /** Lists the partitions of an inclusive range, in which null is no bound. */
  public List<PartitionEntry> listPartitions(
      @Nullable LocalDate fromDate, @Nullable LocalDate toDate) {
    Map<String, Object> parameters = new HashMap<>();
    if (fromDate != null) {
      parameters.put("fromDate", fromDate);
    }
    if (toDate != null) {
      parameters.put("toDate", toDate);
    }
    JsonNode reply = writes.sendRequest("GET", "/partitions", parameters, null, JsonNode.class);
    return List.of(Json.MAPPER.treeToValue(reply.path("partitions"), PartitionEntry[].class));
  }

  /**
   * Expires the batches that {@code fromDate} and {@code toDate}, {@code allDates} or {@code
   * source} select. The other parameters are {@code force} and {@code dryRun}.
   */
  public ExpiryReply expirePartitions(Map<String, ?> parameters) {
    // A URL cannot tell an empty list from none, which selects every batch.
    Validation.checkArgument(
        !(parameters.get("source") instanceof Collection<?> sources && sources.isEmpty()),
        "source is an empty list; omit it to expire all batches of the dates");
    return writes.sendWrite("DELETE", "/partitions", parameters, null, null, ExpiryReply.class);
  }

  /**
   * States that the stored batches from {@code fromDate} on have the right site and date.
   *
   * @param idFields the names of the values of their ids, in order; may be empty
   */
  public AdoptionReply adoptBatches(LocalDate fromDate, List<String> idFields, boolean dryRun) {
    Map<String, Object> parameters = new HashMap<>(Map.of("fromDate", fromDate, "dryRun", dryRun));
    if (!idFields.isEmpty()) {
      parameters.put("idFields", String.join(",", idFields));
    }
    return writes.sendWrite(
        "POST", "/adoptions", parameters, EMPTY_BODY, null, AdoptionReply.class);
  }

  /**
   * Removes a receipt from the window and from the files of all running nodes, for good. Without
   * both dates, it throws {@code BATCH_CONFLICT} if several dates have the id.
   *
   * @param receiptId an id of several fields is {@code NAME=VALUE,NAME=VALUE}
   * @param fromDate the first date to search, or null for no limit; likewise {@code toDate}
   */
  public ErasureReply eraseReceipt(
      String receiptId, @Nullable LocalDate fromDate, @Nullable LocalDate toDate, boolean dryRun) {
    if (!dryRun) {
      new EarlierReleaseChecks(this, writes).checkSingleDate(receiptId, fromDate, toDate);
    }
    Map<String, Object> parameters = new HashMap<>(Map.of("receipt", receiptId, "dryRun", dryRun));
    Optional.ofNullable(fromDate).ifPresent(date -> parameters.put("fromDate", date));
    Optional.ofNullable(toDate).ifPresent(date -> parameters.put("toDate", date));
    return writes.sendWrite("POST", "/erasures", parameters, EMPTY_BODY, null, ErasureReply.class);
  }

  /** Like {@link #eraseReceipt}, but erases the receipts of all dates that have the id. */
  public ErasureReply eraseReceiptOnAllDates(String receiptId, boolean dryRun) {
    Map<String, ?> parameters = Map.of("receipt", receiptId, "allDates", true, "dryRun", dryRun);
    return writes.sendWrite("POST", "/erasures", parameters, EMPTY_BODY, null, ErasureReply.class);
  }

  private <T> T putBatch(
      Load load,
      String batchId,
      @Nullable LocalDate date,
      RequestBody body,
      Map<String, ?> options,
      Class<T> replyType) {
    Map<String, Object> parameters = load.createParameters();
    parameters.putAll(options);
    parameters.put("date", date == null ? "none" : date);
    return writes.sendWrite(
        "PUT",
        BordermineClient.getBatchSubpath(batchId),
        parameters,
        body,
        load.getLoadId(),
        replyType);
  }

  private static Map<String, @Nullable Object> formatInput(PartitionInput input) {
    Map<String, @Nullable Object> fields = new HashMap<>();
    fields.put("date", input.date());
    fields.put("basketCount", input.basketCount());
    if (input.contentHash() != null) {
      fields.put("contentHash", HexFormat.of().toHexDigits(input.contentHash()));
    }
    return fields;
  }
}
