package io.bordermine.site.ingestion;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.counting.BatchLimits;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.format.BatchSummary;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.format.LogRecord;
import io.bordermine.site.log.format.ReceiptSummary;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.format.Revision;
import io.bordermine.site.log.wire.RecordFields;
import io.bordermine.site.log.wire.Transition;
import io.bordermine.site.ndjson.NdjsonParser;
import io.bordermine.site.partitions.Adoption;
import io.bordermine.site.partitions.Content;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.partitions.Fence;
import io.bordermine.site.partitions.LoadAction;
import io.bordermine.site.partitions.PartitionEntry;
import io.bordermine.site.partitions.PartitionExpiry;
import io.bordermine.site.partitions.RetentionPlan;
import io.bordermine.site.partitions.WriteResult;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A simulated site that takes writes as query strings and short bodies. */
final class LoadingSite {
  final SimulatedSite site;
  private int requestCount;

  LoadingSite(int windowDays) {
    this(SimulatedSite.startPair(windowDays));
  }

  LoadingSite(SimulatedSite site) {
    this.site = site;
  }

  /**
   * Encodes baskets such as {@code tea jam}, receipts such as {@code 3,17=tea} and voids such as
   * {@code 17=}. Tags may follow, as in {@code tea #segment:new #hour:7}.
   */
  static EncodedBatch encodeBatch(IdFields idFields, String... baskets) {
    var body = new StringBuilder();
    for (String basket : baskets) {
      String[] tagged = basket.split(" #", 2);
      String[] parts = tagged[0].split("=", -1);
      String items = formatArray(parts[parts.length - 1], " ");
      String id = parts.length == 1 ? "" : "\"id\":%s,".formatted(formatArray(parts[0], ","));
      String tags =
          tagged.length == 1
              ? ""
              : ",\"tags\":{\"%s\"}"
                  .formatted(tagged[1].replace(" #", "\",\"").replace(":", "\":\""));
      body.append(
          id.isEmpty() && tags.isEmpty() ? items : "{%s\"items\":%s%s}".formatted(id, items, tags));
      body.append('\n');
    }
    return EncodedBatch.of(
        NdjsonParser.parse(body.toString().getBytes(UTF_8), BatchLimits.INGESTION), idFields);
  }

  private static String formatArray(String values, String separator) {
    return values.isEmpty() ? "[]" : "[\"" + values.replace(separator, "\",\"") + "\"]";
  }

  /** {@code target} is a query string, after any batch id and {@code ?}. */
  CompletableFuture<WriteResult> submitWrite(String target, String... baskets) {
    String[] parts = target.split("\\?", -1);
    var request = WriteParameters.parseInsert(parseQuery(parts[parts.length - 1]));
    return getService()
        .insertBatch(
            parts.length == 2 ? parts[0] : "request-" + requestCount++,
            request.date(),
            encodeBatch(request.options().idFields(), baskets),
            request.options(),
            WriteParameters.parseConditions(parseQuery(parts[parts.length - 1])));
  }

  /** Returns the positive counts of the reply, such as {@code inserted 2, skipped 1}. */
  String writeBatch(String target, String... baskets) {
    return describeResult(site.waitFor(submitWrite(target, baskets)));
  }

  static String describeResult(WriteResult result) {
    ReceiptSummary receipts = result.receipts();
    return Stream.of(
            "inserted " + result.basketCount(),
            "skipped " + receipts.skippedCount(),
            "replaced " + receipts.getReplacedCount(),
            "removed " + receipts.getRemovedCount(),
            "outdated " + receipts.corrections().outdatedCount(),
            "voided " + result.voidedCount(),
            "unmatched " + result.unmatchedCount())
        .filter(count -> !count.endsWith(" 0"))
        .collect(Collectors.joining(", "));
  }

  /**
   * Checks that a write is refused with {@code expectedPart}, and leaves all counts as they are.
   */
  void assertRefused(String expectedPart, String target, String... baskets) {
    long basketCount = countBaskets();
    assertFails(expectedPart, submitWrite(target, baskets));
    assertEquals(basketCount, countBaskets());
  }

  void assertFails(String expectedPart, CompletableFuture<?> future) {
    site.waitUntil(future::isDone);
    String message =
        assertInstanceOf(BordermineException.class, future.exceptionNow()).getMessage();
    assertTrue(String.valueOf(message).contains(expectedPart), message);
  }

  CompletableFuture<Map<Integer, LoadAction>> checkLoad(String query, String date, Content input) {
    return getService()
        .checkLoad(
            WriteParameters.parseLoad(parseQuery(query)),
            new TreeMap<>(Map.of(DayRange.toEpochDay(LocalDate.parse(date)), input)),
            Map.of(),
            WriteParameters.parseConditions(parseQuery(query)));
  }

  CompletableFuture<Adoption.Result> submitAdoption(String fromDate, IdFields idFields) {
    return getService()
        .runCommand(planner ->
            planner.adoptBatches(new Adoption(LocalDate.parse(fromDate), idFields, false)));
  }

  CompletableFuture<PartitionExpiry.Result> submitExpiry(DayRange range, String... sources) {
    return getService().expirePartitions(new PartitionExpiry(range, Set.of(sources), false, false));
  }

  void changeRetention(Transition transition) {
    var plan = new RetentionPlan(transition, DayRange.ALL);
    site.waitFor(getService().runCommand(planner -> planner.changeRetention(plan)));
  }

  Fence issueFence(long loadId) {
    return site.waitFor(getService().issueFence(loadId));
  }

  String formatFence(long loadId) {
    return "&fence=" + issueFence(loadId).formatText();
  }

  List<PartitionEntry> listPartitions() {
    return site.waitFor(getService().runCommand(planner -> planner.listPartitions(DayRange.ALL)));
  }

  long countBaskets() {
    return site.primary.getCommitted().getBasketCount();
  }

  long getSequence() {
    return site.primary.getCommitted().sequence();
  }

  /** Has the primary read all its state from the replica's log. */
  void replacePrimaryDisk() {
    site.primary.restartWith(SimulatedDisk::wipe);
    site.runSeconds(10);
    site.waitUntilWritable();
  }

  /** Stores a batch as a release before 0.5.0 did: without tagged fields. */
  void addEarlierBatch(String batchId, String date, String... baskets) {
    addEarlierRecord(batchId, date, encodeBatch(IdFields.UNSTATED, baskets));
  }

  /** Removes a basket as such a release did: without a tombstone. */
  void addEarlierVoid(String batchId, String date, long insertSequence, int basketIndex) {
    EncodedBatch empty = encodeBatch(IdFields.UNSTATED);
    var receipts =
        new ReceiptSummary(
            0,
            0,
            List.of(Revision.createRemoval(insertSequence, IntList.of(basketIndex))),
            new ReceiptSummary.Corrections(1, 1, 0, ReceiptSummary.Corrections.NOT_STAGED));
    var summary =
        new BatchSummary(0, 0, empty.payload().length, empty.summary().payloadCrc(), receipts);
    addEarlierRecord(batchId, date, new EncodedBatch(summary, empty.payload(), null));
  }

  private void addEarlierRecord(String batchId, String date, EncodedBatch batch) {
    var header =
        RecordHeader.createInsert(
            site.primary.getCommitted(),
            new RecordHeader.Stamp(0, 0),
            batchId,
            DayRange.toEpochDay(LocalDate.parse(date)),
            batch.summary(),
            RecordFields.getDefaultInstance());
    site.primary.restartWith(disk -> {
      try (var store = new LogStore(disk.mount(), SimulatedSite.SITE, site.logSettings)) {
        store.recoverIndex();
        store.appendRecords(List.of(new LogRecord(header, batch.payload())));
        store.getIndex().advanceCommitted(header.getId());
        store.storeCommitted();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
    site.runSeconds(10);
    site.waitUntilWritable();
  }

  IngestionService getService() {
    return site.getPrimary().getService();
  }

  private static Map<String, List<String>> parseQuery(String query) {
    return Stream.of(query.split("&", -1))
        .filter(parameter -> !parameter.isEmpty())
        .map(parameter -> parameter.split("=", 2))
        .collect(Collectors.toMap(pair -> pair[0], pair -> List.of(pair[1])));
  }
}
