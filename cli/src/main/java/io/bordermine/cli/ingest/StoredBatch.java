package io.bordermine.cli.ingest;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.bordermine.client.BatchEntry;
import io.bordermine.client.BordermineClient;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * An unexpired batch. One that {@code ingest} has written has the id {@code
 * ingest.SOURCE.NUMBER-RUN}, or {@code spread.SOURCE.NUMBER-RUN} with {@code --spread}. Releases
 * 0.2.0 and 0.3.0 wrote one longer number, to which 0.2.0 appended {@code _HASH} up to three times.
 * NUMBER includes {@link #UNDATED_FLAG}. A staged part of {@code --replace-dates} ends with {@code
 * .PART}.
 *
 * @param source empty if another client has written it
 * @param runId equal only for the batches of one command
 * @param earlierRelease whether a release before 0.4.0 wrote it, which may have read a file
 *     differently
 * @param datedLegacy whether release 0.1.0 wrote it with a date, perhaps from a table with ids
 */
record StoredBatch(
    String site,
    String source,
    boolean spread,
    String runId,
    boolean earlierRelease,
    boolean datedLegacy,
    BatchEntry entry) {
  /** The starts of the ids, which the source follows. */
  static final List<String> ID_PREFIXES = List.of("ingest.", "spread.", "v1.");

  /** Set in the number of a batch that was sent without a date, and so got its day of arrival. */
  static final int UNDATED_FLAG = 1 << 31;

  /**
   * Matches the ids of undated and of spread batches. Their receipts may have another date or site
   * than in a dated input, so a site does not recognize them. Any batch of an earlier release may
   * be undated.
   */
  static final List<String> UNDATED_OR_SPREAD_PATTERNS =
      List.of(
          "ingest.*.8???????-????????????????",
          "ingest.*.????????????????",
          "ingest.*_????????????????",
          "v1.*",
          "spread.*");

  private static final Pattern ID =
      Pattern.compile(
          "(?<routing>ingest|spread)\\.(?<source>.+)\\.((?<earlierRun>[0-9a-f]{8})[0-9a-f]{8}(_[0-9a-f]{16})*|(?<number>[0-9a-f]{8})-(?<run>[0-9a-f]{16}))(\\.\\d{1,6})?");
  private static final Pattern LEGACY_ID =
      Pattern.compile(
          "v1\\.(?<source>.+)\\.\\d+\\.(?<routing>site|spread|column)(?<dates>(\\.(x|[\\d-]{10})){2})\\.\\d+(\\.[0-9a-f]{16}){1,4}");

  /** Describes a batch of {@code input} that has not been sent yet. */
  static StoredBatch describeBatch(
      SpooledInput input, BatchPlanner.Batch batch, String source, boolean spread) {
    IntFunction<String> hashes =
        column ->
            HexFormat.of()
                .toHexDigits(
                    batch
                        .baskets()
                        .intStream()
                        .mapToLong(basket -> input.getCell(column, basket))
                        .sum());
    int size = batch.baskets().size();
    // The day of arrival equals no date of an input.
    LocalDate date = requireNonNullElse(batch.date(), LocalDate.MAX);
    var entry =
        new BatchEntry(
            Long.MAX_VALUE,
            "insert",
            "",
            date,
            size,
            size,
            hashes.apply(SpooledInput.CONTENT_HASH),
            input.hasIds() ? hashes.apply(SpooledInput.RECEIPT_HASH) : null,
            false,
            false);
    return new StoredBatch(batch.site(), source, spread, "", false, false, entry);
  }

  /**
   * Lists the batches of {@code site} that match {@code filters}, without those of other clients.
   */
  static List<StoredBatch> listBatches(
      BordermineClient client, String site, Map<String, ?> filters) {
    Map<String, Object> parameters = new HashMap<>(filters);
    parameters.putIfAbsent("prefix", ID_PREFIXES);
    return parseEntries(client, site, parameters).filter(StoredBatch::hasSource).toList();
  }

  /** Lists all batches that {@link #hasIngestPrefix}, which another client may use too. */
  static List<StoredBatch> listPrefixedBatches(BordermineClient client, String site) {
    return parseEntries(client, site, Map.of("prefix", ID_PREFIXES)).toList();
  }

  /** Lists the batches that {@link #listPrefixedBatches} omits. */
  static List<StoredBatch> listBatchesOfOtherClients(
      BordermineClient client, String site, Map<String, ?> filters) {
    return parseEntries(client, site, filters).filter(batch -> !batch.hasIngestPrefix()).toList();
  }

  private static Stream<StoredBatch> parseEntries(
      BordermineClient client, String site, Map<String, ?> filters) {
    return client.listBatches(site, filters).stream().map(entry -> parseEntry(site, entry));
  }

  private static StoredBatch parseEntry(String site, BatchEntry entry) {
    Matcher id = ID.matcher(entry.batchId());
    boolean legacy = !id.matches();
    if (legacy && !id.usePattern(LEGACY_ID).matches()) {
      return new StoredBatch(site, "", false, entry.batchId(), false, false, entry);
    }
    String run = legacy ? null : id.group("run");
    return new StoredBatch(
        site,
        id.group("source"),
        id.group("routing").equals("spread"),
        legacy ? entry.batchId() : run == null ? id.group("earlierRun") : run,
        run == null,
        legacy && !id.group("dates").equals(".x.x"),
        entry);
  }

  static List<String> getIdPrefixes(String source) {
    return ID_PREFIXES.stream().map(prefix -> prefix + source + ".").toList();
  }

  static long countBaskets(List<StoredBatch> batches) {
    return batches.stream().mapToLong(StoredBatch::size).sum();
  }

  StoredBatch withSource(String newSource) {
    return new StoredBatch(site, newSource, spread, runId, earlierRelease, datedLegacy, entry);
  }

  int size() {
    return entry.requestCount();
  }

  boolean hasIngestPrefix() {
    return ID_PREFIXES.stream().anyMatch(entry.batchId()::startsWith);
  }

  boolean hasSource() {
    return !source.isEmpty();
  }

  boolean hasIds() {
    return entry.receiptHash() != null;
  }

  /** Returns whether its id has {@link #UNDATED_FLAG}. */
  boolean isUndated() {
    Matcher id = ID.matcher(entry.batchId());
    String number = id.matches() ? id.group("number") : null;
    return number != null && (HexFormat.fromHexDigits(number) & UNDATED_FLAG) != 0;
  }

  /** Returns whether its date may be the day of its arrival instead of that of its baskets. */
  boolean mayLackDate() {
    return earlierRelease || isUndated();
  }

  /** Returns whether release 0.1.0 wrote it without a date. */
  boolean isUndatedLegacy() {
    return hasSource() && entry.batchId().startsWith("v1.") && !datedLegacy;
  }

  /** Returns whether the batch still holds every basket of its request. */
  boolean isWhole() {
    return entry.basketCount() == entry.requestCount();
  }

  /** Returns {@link SpooledInput#CONTENT_HASH} or {@link SpooledInput#RECEIPT_HASH}. */
  long getHash(int column) {
    return HexFormat.fromHexDigitsToLong(
        requireNonNull(
            column == SpooledInput.RECEIPT_HASH ? entry.receiptHash() : entry.contentHash()));
  }
}
