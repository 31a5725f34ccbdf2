package io.bordermine.site.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.ErrorCode;
import io.bordermine.counting.PackedNames;
import io.bordermine.formats.FimiParser;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.TestBatches;
import io.bordermine.site.log.BatchContent;
import io.bordermine.site.log.EncodedBatch;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares random loads, corrections, expiries and restarts with a map of receipts. */
class ReceiptIdentityTest {
  private static final LocalDate DATE = LocalDate.of(2026, 3, 1);

  private final SimulatedSite site = SimulatedSite.startPair(0);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, StoredReceipt> window = new HashMap<>();
  private final List<Call> acknowledged = new ArrayList<>();

  private record StoredReceipt(String item, String batchId) {}

  /** The insert of receipts with one item each, by id. */
  private record Request(
      String batchId, LocalDate date, Map<String, String> items, boolean replace) {}

  /** A request with its expected inserted, skipped and replaced counts; none for a conflict. */
  private record Call(
      Request request, List<Integer> counts, CompletableFuture<WriteResult> future) {}

  @Test
  void windowEqualsTheModel() throws IOException {
    for (int step = 0; step < 400; step++) {
      List<Call> calls = new ArrayList<>();
      List<CompletableFuture<?>> expiries = new ArrayList<>();
      for (int write = random.nextInt(1, 8); write > 0; write--) {
        if (random.nextInt(3) == 0 && !window.isEmpty()) {
          String batchId = List.copyOf(window.values()).get(random.nextInt(window.size())).batchId;
          window.values().removeIf(receipt -> receipt.batchId.equals(batchId));
          expiries.add(site.primary.getService().expireBatch(batchId));
        } else {
          Request request = createRequest("batch-" + step + "-" + write);
          calls.add(new Call(request, applyToModel(request), submitRequest(request)));
        }
      }
      calls.forEach(this::checkOutcome);
      expiries.forEach(site::waitFor);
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
    assertEquals(List.of(1, 0, 0), getCounts(site.waitFor(submitRequest(request))));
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
  void fileBatchOfTheFirstReleaseIsRecognized() {
    var legacy = EncodedBatch.of(FimiParser.parse("tea\njam\n".getBytes(UTF_8)));
    site.waitFor(site.primary.getService().insertBatch("v1.day.csv", DATE, legacy));
    Map<String, String> items = Map.of("1", "jam", "2", "tea");
    assertEquals(
        List.of(0, 2, 0),
        getCounts(site.waitFor(submitRequest(new Request("a", DATE, items, false)))));
    assertTrue(
        site.waitFor(submitRequest(new Request("v1.day.csv", DATE, items, false))).duplicate());
    site.expireBatch("v1.day.csv");
    assertEquals(
        List.of(2, 0, 0),
        getCounts(site.waitFor(submitRequest(new Request("b", DATE, items, false)))));
  }

  private Request createRequest(String batchId) {
    Map<String, String> items = new TreeMap<>();
    random
        .ints(random.nextInt(1, 9), 0, 40)
        .boxed()
        .toList()
        .forEach(id -> items.put("till-" + id, id + (random.nextInt(6) == 0 ? "b" : "a")));
    return new Request(batchId, DATE.plusDays(random.nextInt(2)), items, random.nextInt(3) == 0);
  }

  private List<Integer> applyToModel(Request request) {
    Map<String, StoredReceipt> changes = new HashMap<>();
    request.items.forEach((id, item) -> {
      StoredReceipt stored = window.get(request.date + id);
      if (stored == null || !stored.item.equals(item)) {
        changes.put(request.date + id, new StoredReceipt(item, request.batchId));
      }
    });
    int replacedCount = (int) changes.keySet().stream().filter(window::containsKey).count();
    if (replacedCount > 0 && !request.replace) {
      return List.of();
    }
    window.putAll(changes);
    return List.of(changes.size(), request.items.size() - changes.size(), replacedCount);
  }

  private CompletableFuture<WriteResult> submitRequest(Request request) {
    var content =
        new BatchContent(
            FimiParser.parse(String.join("\n", request.items.values()).getBytes(UTF_8)),
            PackedNames.of(request.items.keySet().toArray(String[]::new)));
    return site.primary
        .getService()
        .insertBatch(request.batchId, request.date, EncodedBatch.of(content), request.replace);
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
    assertEquals(
        new WriteResult(first.sequence(), first.basketCount(), true, first.receipts()),
        site.waitFor(submitRequest(call.request)));
  }

  private static List<Integer> getCounts(WriteResult result) {
    return List.of(
        result.basketCount(),
        result.receipts().skippedCount(),
        result.receipts().getReplacedCount());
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
