package io.bordermine.site.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.ErrorCode;
import io.bordermine.counting.BatchLimits;
import io.bordermine.formats.FimiParser;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.TestBatches;
import io.bordermine.site.batch.BatchContent;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.ndjson.NdjsonParser;
import io.bordermine.site.partitions.InsertOptions;
import io.bordermine.site.partitions.InsertOptions.Mode;
import io.bordermine.site.partitions.WriteResult;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares random loads, corrections, expiries and restarts with a map of receipts. */
class ReceiptIdentityTest {
  private static final LocalDate DATE = LocalDate.of(2026, 3, 1);
  private static final String RECEIPT = "{'id':1,'items':['tea']}";
  private static final String OTHER_RECEIPT = "{'id':2,'items':['jam']}";

  private final SimulatedSite site = SimulatedSite.startPair(0);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, StoredReceipt> window = new HashMap<>();
  private final Map<String, Batch> batches = new LinkedHashMap<>();
  private final Map<String, String> replacementsByClearedBatch = new HashMap<>();
  private final List<Call> acknowledged = new ArrayList<>();

  private record StoredReceipt(String item, String batchId) {}

  /**
   * An unexpired batch, with the receipts that it has brought and the versions that it has lost.
   */
  private static final class Batch {
    final LocalDate date;
    final Set<String> receiptKeys = new HashSet<>();
    final Map<String, String> correctionsByVersion = new HashMap<>();
    final Set<String> versions = new HashSet<>();

    /** For the key of each void, whether it removed a receipt. */
    final Map<String, Boolean> tombstones = new HashMap<>();

    boolean cleared;

    Batch(LocalDate date) {
      this.date = date;
    }
  }

  /** The insert of receipts by id. Each has one item, or "" for none. */
  private record Request(
      String batchId, LocalDate date, Map<String, String> items, InsertOptions options) {
    Request(String batchId, LocalDate date, Map<String, String> items, boolean replace) {
      this(
          batchId,
          date,
          items,
          new InsertOptions(replace ? Mode.REPLACE_RECEIPTS : Mode.ADD, false, 0));
    }
  }

  /**
   * A request with its expected inserted, skipped, replaced and removed counts; none for a
   * conflict.
   */
  private record Call(
      Request request, List<Integer> counts, CompletableFuture<WriteResult> future) {}

  @Test
  void windowEqualsTheModel() throws IOException {
    for (int step = 0; step < 400; step++) {
      List<Call> calls = new ArrayList<>();
      List<Runnable> expiries = new ArrayList<>();
      for (int write = random.nextInt(1, 8); write > 0; write--) {
        if (random.nextInt(3) == 0 && !batches.isEmpty()) {
          expiries.add(
              submitExpiry(
                  List.copyOf(batches.keySet()).get(random.nextInt(batches.size())),
                  random.nextBoolean()));
        } else if (random.nextInt(15) == 0) {
          submitDateReplacement("dates-" + step + "-" + write, calls);
        } else {
          Request request = createRequest("batch-" + step + "-" + write);
          calls.add(new Call(request, applyToModel(request), submitRequest(request)));
        }
      }
      calls.forEach(this::checkOutcome);
      expiries.forEach(Runnable::run);
      if (step % 10 == 9) {
        (random.nextBoolean() ? site.primary : site.replica)
            .restartWith(random.nextBoolean() ? SimulatedDisk::wipe : _ -> {});
        site.runSeconds(10);
        site.waitUntilWritable();
        checkRepeat(acknowledged.get(random.nextInt(acknowledged.size())));
        assertWindow(site.primary);
        assertWindow(site.replica);
      }
    }
  }

  @Test
  void failedAppendLeavesNoReceiptInTheIndex() {
    Request request = new Request("a", DATE, Map.of("1", "tea"), false);
    site.primary.disk.setFull(true);
    site.assertRefused(ErrorCode.UNAVAILABLE, submitRequest(request));
    site.primary.disk.setFull(false);
    assertEquals(List.of(1, 0, 0, 0), getCounts(site.waitFor(submitRequest(request))));
  }

  @Test
  void largeReplacementSurvivesRestart() throws IOException {
    for (String item : List.of("tea", "jam")) {
      Map<String, String> items = new HashMap<>();
      IntStream.range(0, 20_000).forEach(id -> items.put("r" + id, item));
      Request request = new Request(item, DATE, items, true);
      checkOutcome(new Call(request, applyToModel(request), submitRequest(request)));
    }
    site.replica.restartWith(SimulatedDisk::wipe);
    site.primary.restartWith(_ -> {});
    site.waitUntilWritable();
    assertEquals(2, site.replica.getCommitted().sequence());
    assertWindow(site.replica);
  }

  @Test
  void newReceiptsBesideABatchWithoutIdsMustBeDeclaredAdditional() {
    var withoutIds = EncodedBatch.of(FimiParser.parse("tea\n".getBytes(UTF_8)));
    var _ = site.primary.getService().insertBatch("v1.till-3.0001", DATE, withoutIds);
    for (Map<String, String> items : List.of(Map.of("1", "tea"), Map.of("1", ""))) {
      site.assertRefused(
          ErrorCode.BATCH_CONFLICT, submitRequest(new Request("a", DATE, items, true)));
    }
    assertTrue(
        site.waitFor(submitRequest(new Request("v1.till-3.0001", DATE, Map.of("1", "tea"), false)))
            .duplicate());
    for (String id : List.of("1", "2", "3")) {
      var request = new Request(id, DATE, Map.of(id, "tea"), new InsertOptions(Mode.ADD, true, 0));
      assertEquals(List.of(1, 0, 0, 0), getCounts(site.waitFor(submitRequest(request))));
    }
    assertEquals(4, site.primary.getCommitted().getBasketCount());
    site.expireBatch("v1.till-3.0001");
    assertEquals(
        List.of(1, 0, 0, 0),
        getCounts(site.waitFor(submitRequest(new Request("b", DATE, Map.of("4", "tea"), false)))));
  }

  @Test
  void checkedInsertConflictsWithAnotherSpellingInTheWindow() {
    var options = new InsertOptions(Mode.ADD, false, true, 0, IdFields.UNSTATED, null, false);
    var plain = new Request("plain", DATE, Map.of("1", "jam"), options);
    var marked = new Request("marked", DATE, Map.of("\u202D1\u202C", "tea"), options);
    CompletableFuture<WriteResult> first = submitRequest(marked);
    site.assertRefused(ErrorCode.BATCH_CONFLICT, submitRequest(plain));
    assertEquals(List.of(1, 0, 0, 0), getCounts(site.waitFor(first)));
    site.primary.restartWith(_ -> {});
    site.runSeconds(10);
    site.waitUntilWritable();
    site.assertRefused(ErrorCode.BATCH_CONFLICT, submitRequest(plain));
    var equal = new Request("equal", DATE, Map.of("01", "tea"), false);
    assertEquals(List.of(0, 1, 0, 0), getCounts(site.waitFor(submitRequest(equal))));
    site.expireBatch("equal");
    site.waitFor(submitRequest(new Request("next", DATE.plusDays(1), plain.items, options)));
    site.waitFor(
        submitRequest(new Request("other", DATE, Map.of("2", "tea", "3", "jam"), options)));
    site.expireBatch("marked");
    assertEquals(List.of(1, 0, 0, 0), getCounts(site.waitFor(submitRequest(plain))));
    var unchecked = new Request("unchecked", DATE, marked.items, false);
    site.assertRefused(ErrorCode.BATCH_CONFLICT, submitRequest(unchecked));
  }

  @Test
  void replacementOfDatesNeedsAllItsPartsWithDistinctIds() {
    var commit =
        new Request("a", DATE, Map.of("1", "tea"), new InsertOptions(Mode.REPLACE_DATES, false, 1));
    site.assertRefused(ErrorCode.BATCH_CONFLICT, submitRequest(commit));
    site.waitFor(
        submitRequest(
            new Request("a.1", DATE, Map.of("1", "jam"), new InsertOptions(Mode.STAGE, false, 0))));
    site.assertRefused(ErrorCode.BATCH_CONFLICT, submitRequest(commit));
    assertEquals(0, site.primary.getCommitted().getBasketCount());
  }

  @Test
  void batchWithSomeIdsAlsoNeedsAdditional() {
    for (boolean restarts : List.of(false, true)) {
      site.waitFor(submitLines("mixed-" + restarts, Mode.ADD, 0, "['tea']", RECEIPT));
      if (restarts) {
        site.primary.restartWith(_ -> {});
        site.waitUntilWritable();
      }
      site.assertRefused(ErrorCode.BATCH_CONFLICT, submitLines("b", Mode.ADD, 0, OTHER_RECEIPT));
      site.expireBatch("mixed-" + restarts);
    }
    site.waitFor(submitLines("b", Mode.ADD, 0, OTHER_RECEIPT));
    // All receipts of this batch are skipped, and its expiry leaves most of the date's table.
    site.waitFor(submitLines("c", Mode.ADD, 0, "{'id':3,'items':['a']}", "{'id':4,'items':['a']}"));
    site.waitFor(submitLines("skipping", Mode.ADD, 0, "['tea']", OTHER_RECEIPT));
    site.assertRefused(ErrorCode.BATCH_CONFLICT, submitLines("d", Mode.ADD, 0, RECEIPT));
    site.expireBatch("skipping");
    site.waitFor(submitLines("d", Mode.ADD, 0, RECEIPT));
  }

  @Test
  void addedOrOmittedRemovalIsNoRepeat() {
    String removal = "{'id':2,'items':[]}";
    site.waitFor(submitLines("day", Mode.ADD, 0, OTHER_RECEIPT));
    site.waitFor(submitLines("empty", Mode.REPLACE_RECEIPTS, 0));
    site.waitFor(submitLines("a", Mode.REPLACE_RECEIPTS, 0, RECEIPT));
    assertConflict(submitLines("empty", Mode.REPLACE_RECEIPTS, 0, removal));
    assertConflict(submitLines("a", Mode.REPLACE_RECEIPTS, 0, RECEIPT, removal));
    site.waitFor(submitLines("b", Mode.REPLACE_RECEIPTS, 0, RECEIPT, removal));
    assertConflict(submitLines("b", Mode.REPLACE_RECEIPTS, 0, RECEIPT));
    assertTrue(
        site.waitFor(submitLines("b", Mode.REPLACE_RECEIPTS, 0, removal, RECEIPT)).duplicate());
  }

  @Test
  void correctionThatAddsIdsIsNoRepeat() {
    String correction = "{'id':1,'items':['rye']}";
    site.waitFor(submitLines("day", Mode.ADD, 0, RECEIPT));
    site.waitFor(submitLines("fix", Mode.ADD, 0, "['rye']"));
    assertConflict(submitLines("fix", Mode.REPLACE_RECEIPTS, 0, correction));
    assertTrue(site.waitFor(submitLines("fix", Mode.ADD, 0, correction)).duplicate());
  }

  @Test
  void requestWhoseModeHasNotTakenEffectIsNoRepeat() {
    site.waitFor(submitLines("first", Mode.REPLACE_DATES, 0, RECEIPT));
    site.waitFor(submitLines("added", Mode.ADD, 0, OTHER_RECEIPT));
    assertTrue(site.waitFor(submitLines("first", Mode.REPLACE_DATES, 0, RECEIPT)).duplicate());
    assertConflict(submitLines("added", Mode.REPLACE_DATES, 0, OTHER_RECEIPT));
    assertConflict(submitLines("added", Mode.STAGE, 0, OTHER_RECEIPT));

    site.waitFor(submitLines("first.1", Mode.STAGE, 0, "['jam']"));
    assertConflict(submitLines("first.1", Mode.ADD, 0, "['jam']"));
    assertConflict(submitLines("first", Mode.REPLACE_DATES, 1, RECEIPT));

    site.waitFor(submitLines("fix", Mode.REPLACE_RECEIPTS, 0, "{'id':1,'items':['rye']}"));
    site.waitFor(submitLines("outdated", Mode.ADD, 0, RECEIPT));
    assertConflict(submitLines("outdated", Mode.REPLACE_RECEIPTS, 0, RECEIPT));
  }

  @Test
  void replacementOfADateExpiresOnlyWithItsOriginal() {
    site.waitFor(submitLines("day", Mode.ADD, 0, RECEIPT));
    site.waitFor(submitLines("fix", Mode.REPLACE_DATES, 0, RECEIPT));
    assertConflict(site.primary.getService().expireBatch("fix"));
    site.expireBatch("day");
    assertEquals(1, site.expireBatch("fix").basketCount());
  }

  @Test
  void corruptPayloadDelaysTheCheckForSharedReceipts() {
    site.waitFor(submitLines("morning", Mode.ADD, 0, RECEIPT));
    int morningEnd = (int) site.primary.getLog().getDiskBytes();
    site.waitFor(submitLines("day", Mode.ADD, 0, RECEIPT, OTHER_RECEIPT));
    int dayEnd = (int) site.primary.getLog().getDiskBytes();
    for (int frameEnd : List.of(morningEnd, dayEnd)) {
      site.primary.disk.corruptFile("000000000001.log", frameEnd - 1);
      site.assertRefused(ErrorCode.UNAVAILABLE, site.primary.getService().expireBatch("morning"));
      site.runSeconds(2);
      assertConflict(site.primary.getService().expireBatch("morning"));
    }
  }

  private void assertConflict(CompletableFuture<WriteResult> future) {
    site.assertRefused(ErrorCode.BATCH_CONFLICT, future);
  }

  /** Inserts NDJSON {@code lines}, which have single quotes. */
  private CompletableFuture<WriteResult> submitLines(
      String batchId, Mode mode, int partCount, String... lines) {
    byte[] body = String.join("\n", lines).replace('\'', '"').getBytes(UTF_8);
    EncodedBatch batch = EncodedBatch.of(NdjsonParser.parse(body, BatchLimits.INGESTION));
    return site.primary
        .getService()
        .insertBatch(batchId, DATE, batch, new InsertOptions(mode, false, partCount));
  }

  /** Returns the check of the reply. */
  private Runnable submitExpiry(String batchId, boolean force) {
    boolean shared =
        batches.entrySet().stream()
            .filter(other -> !other.getKey().equals(batchId))
            .flatMap(other -> other.getValue().receiptKeys.stream())
            .map(window::get)
            .anyMatch(receipt -> receipt != null && receipt.batchId.equals(batchId));
    var future =
        site.primary.getService().expireBatch(new WriteRequest.Expiry(batchId, force, Set.of()));
    if (shared && !force) {
      return () -> site.assertRefused(ErrorCode.BATCH_CONFLICT, future);
    }
    batches.remove(batchId);
    window.values().removeIf(receipt -> receipt.batchId.equals(batchId));
    return () -> site.waitFor(future);
  }

  private void submitDateReplacement(String batchId, List<Call> calls) {
    int partCount = random.nextInt(2);
    int insertedCount = 0;
    int removedCount = 0;
    for (int number = partCount; number >= 0; number--) {
      String partId = number == 0 ? batchId : batchId + "." + number;
      LocalDate date = DATE.plusDays(number);
      Map<String, String> items = createRequest(partId).items;
      for (String key : List.copyOf(window.keySet())) {
        if (key.startsWith(date.toString())) {
          removeReceipt(key, partId);
          removedCount++;
        }
      }
      for (Map.Entry<String, Batch> entry : batches.entrySet()) {
        Batch batch = entry.getValue();
        if (batch.date.equals(date) && !batch.cleared) {
          replacementsByClearedBatch.put(entry.getKey(), partId);
          batch.cleared = true;
          batch.tombstones.clear();
          batch.versions.forEach(
              version -> batch.correctionsByVersion.put(version + "/cleared", partId));
        }
      }
      insertedCount += addBatch(partId, date, items, items.keySet());
      var options =
          new InsertOptions(
              number == 0 ? Mode.REPLACE_DATES : Mode.STAGE, false, number == 0 ? partCount : 0);
      var request = new Request(partId, date, items, options);
      List<Integer> counts =
          number == 0 ? List.of(insertedCount, 0, 0, removedCount) : List.of(0, 0, 0, 0);
      calls.add(new Call(request, counts, submitRequest(request)));
    }
  }

  private void removeReceipt(String key, String correctionId) {
    StoredReceipt receipt = requireNonNull(window.remove(key));
    requireNonNull(batches.get(receipt.batchId))
        .correctionsByVersion
        .put(key + receipt.item, correctionId);
  }

  /** Stores those of {@code storedIds} that have an item, and returns their number. */
  private int addBatch(
      String batchId, LocalDate date, Map<String, String> items, Set<String> storedIds) {
    var batch = new Batch(date);
    batches.put(batchId, batch);
    items.forEach((id, item) -> {
      if (!item.isEmpty()) {
        batch.receiptKeys.add(date + id);
        if (storedIds.contains(id)) {
          window.put(date + id, new StoredReceipt(item, batchId));
          batch.versions.add(date + id + item);
        }
      }
    });
    return batch.versions.size();
  }

  private boolean isOutdated(String version) {
    return batches.values().stream()
        .flatMap(batch ->
            Stream.concat(
                Stream.of(batch.correctionsByVersion.get(version)),
                Stream.iterate(
                    batch.correctionsByVersion.get(version + "/cleared"),
                    Objects::nonNull,
                    replacementsByClearedBatch::get)))
        .anyMatch(batches::containsKey);
  }

  private boolean hasTombstone(String key, boolean matched) {
    return batches.values().stream()
        .anyMatch(batch -> Objects.equals(batch.tombstones.get(key), matched));
  }

  private Request createRequest(String batchId) {
    Map<String, String> items = new TreeMap<>();
    random
        .ints(random.nextInt(1, 9), 0, 40)
        .boxed()
        .toList()
        .forEach(id ->
            items.put(
                "till-" + id,
                random.nextInt(20) == 0 ? "" : "x" + id + (random.nextInt(6) == 0 ? "b" : "a")));
    return new Request(batchId, DATE.plusDays(random.nextInt(2)), items, random.nextInt(3) == 0);
  }

  private List<Integer> applyToModel(Request request) {
    boolean replace = request.options.mode() == Mode.REPLACE_RECEIPTS;
    Set<String> changedIds = new HashSet<>();
    Map<String, Boolean> tombstones = new HashMap<>();
    request.items.forEach((id, item) -> {
      String key = request.date + id;
      StoredReceipt stored = window.get(key);
      boolean hasTombstone = hasTombstone(key, true) || hasTombstone(key, false);
      if (replace && item.isEmpty() && (stored != null || !hasTombstone)) {
        tombstones.put(key, stored != null);
      }
      boolean voided = stored == null && hasTombstone && !(replace && hasTombstone(key, true));
      if (!item.equals(stored == null ? "" : stored.item)
          && !voided
          && (replace || !isOutdated(request.date + id + item))) {
        changedIds.add(id);
      }
    });
    List<String> knownIds =
        changedIds.stream().filter(id -> window.containsKey(request.date + id)).toList();
    if (!knownIds.isEmpty() && !replace) {
      return List.of();
    }
    knownIds.forEach(id -> removeReceipt(request.date + id, request.batchId));
    int insertedCount = addBatch(request.batchId, request.date, request.items, changedIds);
    requireNonNull(batches.get(request.batchId)).tombstones.putAll(tombstones);
    int removedCount = changedIds.size() - insertedCount;
    int basketCount = (int) request.items.values().stream().filter(item -> !item.isEmpty()).count();
    return List.of(
        insertedCount, basketCount - insertedCount, knownIds.size() - removedCount, removedCount);
  }

  private CompletableFuture<WriteResult> submitRequest(Request request) {
    String body =
        request.items.entrySet().stream()
            .map(receipt ->
                "{\"id\":\"%s\",\"items\":[\"%s\"]}\n"
                    .formatted(receipt.getKey(), receipt.getValue())
                    .replace("\"\"", ""))
            .collect(Collectors.joining());
    BatchContent content = NdjsonParser.parse(body.getBytes(UTF_8), BatchLimits.INGESTION);
    return site.primary
        .getService()
        .insertBatch(request.batchId, request.date, EncodedBatch.of(content), request.options);
  }

  private void checkOutcome(Call call) {
    if (call.counts.isEmpty()) {
      site.assertRefused(ErrorCode.BATCH_CONFLICT, call.future);
    } else {
      assertEquals(call.counts, getCounts(site.waitFor(call.future)));
      acknowledged.add(call);
    }
  }

  private void checkRepeat(Call call) {
    WriteResult first = call.future.resultNow();
    assertEquals(first.asDuplicate(), site.waitFor(submitRequest(call.request)));
  }

  private static List<Integer> getCounts(WriteResult result) {
    return List.of(
        result.basketCount(),
        result.receipts().skippedCount(),
        result.receipts().getReplacedCount(),
        result.receipts().getRemovedCount());
  }

  /** Replays the operations as counting does. */
  private void assertWindow(Node node) throws IOException {
    Set<Long> batchKeys = new HashSet<>();
    for (long sequence = 1; sequence <= node.getCommitted().sequence(); sequence++) {
      CommittedLog.Operation operation = node.getLog().getOperation(sequence);
      assertTrue(
          operation.isInsert()
              ? batchKeys.add(operation.batchKey())
              : batchKeys.remove(operation.batchKey()));
      for (CommittedLog.Revision revision : operation.revisions()) {
        assertTrue(batchKeys.remove(revision.oldKey()) && batchKeys.add(revision.newKey()));
      }
    }
    List<String> items = new ArrayList<>();
    for (long batchKey : batchKeys) {
      TestBatches.toBaskets(requireNonNull(node.getLog().readBatch(batchKey)))
          .forEach(items::addAll);
    }
    assertEquals(
        window.values().stream().map(StoredReceipt::item).sorted().toList(),
        items.stream().sorted().toList());
    assertEquals(window.size(), node.getCommitted().getBasketCount());
  }
}
