package io.bordermine.systemtests.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.ErrorCode;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.counting.BatchLimits;
import io.bordermine.server.ErrorResponses;
import io.bordermine.site.ingestion.IngestionService;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.ndjson.NdjsonParser;
import io.bordermine.site.partitions.InsertOptions;
import io.bordermine.site.partitions.InsertOptions.Mode;
import io.bordermine.site.partitions.WriteResult;
import io.bordermine.site.replication.WriteRequest;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends receipts, corrections and expiries to one site, each until it is acknowledged, and models
 * the window at every sequence.
 */
class ReceiptWriter {
  static final int DAY_COUNT = 4;
  static final int ITEM_COUNT = 7;
  private static final int IDS_PER_DAY = 150;

  final Site site;
  final RandomGenerator random;
  private final boolean provokesRelocations;
  final Map<ReceiptKey, Receipt> window = new HashMap<>();
  private final NavigableMap<Long, Map<ReceiptKey, Receipt>> windowsBySequence =
      new TreeMap<>(Map.of(0L, Map.of()));
  final List<Tombstone> tombstones = new ArrayList<>();
  final Map<String, LocalDate> datesByLiveBatch = new TreeMap<>();
  private final List<String> insertedIds = new ArrayList<>();
  final Deque<Operation> operations = new ArrayDeque<>();
  private @Nullable CompletableFuture<WriteResult> attempt;
  private boolean hasStagedBatches;
  int batchCount;

  record ReceiptKey(LocalDate date, int id) {}

  /** Bit {@code n} of {@code itemMask} stands for the item named {@code n}. */
  record Receipt(int itemMask, String batchId) {}

  record Tombstone(ReceiptKey key, boolean matched, String batchId) {}

  record Operation(
      Function<IngestionService, CompletableFuture<WriteResult>> sender, Runnable modelUpdate) {}

  /** With {@code provokesRelocations}, batches are small, and most of them expire early. */
  ReceiptWriter(Site site, RandomGenerator random, boolean provokesRelocations) {
    this.provokesRelocations = provokesRelocations;
    this.site = site;
    this.random = random;
  }

  static LocalDate getDate(int day) {
    return SimulatedHistory.START_DATE.minusDays(day);
  }

  long getAcknowledgedSequence() {
    return windowsBySequence.lastKey();
  }

  /** Returns the number of sequences that no operation of this writer has taken. */
  long countRelocations() {
    return getAcknowledgedSequence() - (windowsBySequence.size() - 1);
  }

  /** Returns the item masks of the receipts in {@code scope} at {@code sequence}. */
  IntStream streamBaskets(long sequence, PlanScope scope) {
    return windowsBySequence.floorEntry(sequence).getValue().entrySet().stream()
        .filter(entry ->
            !entry.getKey().date().isBefore(scope.predicate().fromDate())
                && !entry.getKey().date().isAfter(scope.predicate().toDate()))
        .mapToInt(entry -> entry.getValue().itemMask());
  }

  /** Takes in an acknowledgement, and sends the next operation or repeats the current one. */
  void sendPendingOperation() {
    if (attempt != null && attempt.isCompletedExceptionally()) {
      var error = ErrorResponses.toPublicError(attempt.exceptionNow());
      assertNotEquals(ErrorCode.BATCH_CONFLICT, error.getCode(), error::toString);
      assertNotEquals(ErrorCode.INTERNAL, error.getCode(), error::toString);
    } else if (attempt != null && attempt.isDone()) {
      acknowledgeOperation(operations.removeFirst(), attempt.resultNow());
    }
    attempt = isIdle() ? null : operations.getFirst().sender().apply(site.primary().getIngestion());
  }

  void acknowledgeOperation(Operation operation, WriteResult result) {
    assertTrue(result.sequence() > getAcknowledgedSequence());
    operation.modelUpdate().run();
    recordWindow(result.sequence());
    assertTrue(provokesRelocations || hasStagedBatches || countRelocations() == 0);
  }

  void recordWindow(long sequence) {
    windowsBySequence.put(sequence, Map.copyOf(window));
  }

  boolean isIdle() {
    return operations.isEmpty();
  }

  void drawOperationsIfIdle() {
    if (!isIdle()) {
      return;
    }
    List<String> liveIds = List.copyOf(datesByLiveBatch.keySet());
    int kind = liveIds.isEmpty() ? 9 : random.nextInt(10);
    if (provokesRelocations) {
      drawOperationsOfMixedLifetimes(liveIds);
    } else if (kind == 0) {
      addExpiry(liveIds.get(random.nextInt(liveIds.size())));
    } else if (kind == 1) {
      // A site forecasts this expiry.
      LocalDate oldest = datesByLiveBatch.values().stream().sorted().findFirst().orElseThrow();
      liveIds.stream()
          .filter(id -> oldest.equals(datesByLiveBatch.get(id)))
          .forEach(this::addExpiry);
    } else if (kind <= 3) {
      addDateReplacement("dates-" + batchCount++, 0);
    } else {
      addCorrection("batch-" + batchCount++, 0);
    }
  }

  /** The batches of the older dates outlive many others, so the site relocates them. */
  private void drawOperationsOfMixedLifetimes(List<String> liveIds) {
    int minDay = random.nextInt(6) == 0 ? DAY_COUNT * random.nextInt(1, 5) : 0;
    if (random.nextInt(3) == 0) {
      addDateReplacement("dates-" + batchCount++, minDay);
    } else {
      addCorrection("batch-" + batchCount++, minDay);
    }
    for (String id : liveIds) {
      if (requireNonNull(datesByLiveBatch.get(id)).isAfter(getDate(DAY_COUNT))
          || random.nextInt(40) == 0) {
        addExpiry(id);
      }
    }
  }

  /** Expires a random number of the oldest batches. */
  void expireOldestBatches() {
    insertedIds.retainAll(datesByLiveBatch.keySet());
    insertedIds.stream().limit(random.nextInt(insertedIds.size() + 1)).forEach(this::addExpiry);
  }

  /** Stages and expires {@code count} batches, which no window includes. */
  CompletableFuture<?> sendStagedBatches(int count) {
    hasStagedBatches = true;
    IngestionService service = site.primary().getIngestion();
    var batch =
        EncodedBatch.of(NdjsonParser.parse(formatItems(1).getBytes(UTF_8), BatchLimits.INGESTION));
    var options = new InsertOptions(Mode.STAGE, false, 0);
    return CompletableFuture.allOf(
        Stream.generate(() -> "unused-" + batchCount++ + ".1")
            .limit(count)
            .map(id ->
                service
                    .insertBatch(id, getDate(-1), batch, options)
                    .thenCompose(_ -> service.expireBatch(id)))
            .toArray(CompletableFuture[]::new));
  }

  private void addExpiry(String batchId) {
    datesByLiveBatch.remove(batchId);
    operations.add(
        new Operation(
            service -> service.expireBatch(new WriteRequest.Expiry(batchId, true, Set.of())),
            () -> {
              window.values().removeIf(receipt -> receipt.batchId().equals(batchId));
              tombstones.removeIf(tombstone -> tombstone.batchId().equals(batchId));
            }));
  }

  private void addCorrection(String batchId, int minDay) {
    LocalDate date = getDate(minDay + random.nextInt(DAY_COUNT));
    Map<ReceiptKey, Receipt> receipts = drawReceipts(batchId, date, 0);
    addInsert(
        batchId,
        date,
        receipts,
        new InsertOptions(Mode.REPLACE_RECEIPTS, false, 0),
        () -> receipts.forEach(this::applyCorrection));
  }

  void applyCorrection(ReceiptKey key, Receipt receipt) {
    Receipt stored = window.get(key);
    List<Tombstone> voids = tombstones.stream().filter(other -> other.key().equals(key)).toList();
    if (receipt.itemMask() == 0) {
      boolean matched = window.remove(key) != null || voids.stream().anyMatch(Tombstone::matched);
      tombstones.add(new Tombstone(key, matched, receipt.batchId()));
    } else if (stored == null
        ? voids.isEmpty() || voids.stream().anyMatch(Tombstone::matched)
        : stored.itemMask() != receipt.itemMask()) {
      window.put(key, receipt);
    }
  }

  private void addDateReplacement(String batchId, int minDay) {
    int partCount = random.nextInt(3);
    int firstDay = random.nextInt(DAY_COUNT);
    Map<ReceiptKey, Receipt> content = new HashMap<>();
    for (int number = partCount; number >= 0; number--) {
      String partId = number == 0 ? batchId : batchId + "." + number;
      LocalDate date = getDate(minDay + (firstDay + number) % DAY_COUNT);
      Map<ReceiptKey, Receipt> receipts = drawReceipts(partId, date, 1);
      content.putAll(receipts);
      if (number > 0) {
        addInsert(partId, date, receipts, new InsertOptions(Mode.STAGE, false, 0), () -> {});
      } else {
        addInsert(
            partId,
            date,
            receipts,
            new InsertOptions(Mode.REPLACE_DATES, false, partCount),
            () -> replaceDates(content));
      }
    }
  }

  private void replaceDates(Map<ReceiptKey, Receipt> content) {
    Set<LocalDate> dates =
        content.keySet().stream().map(ReceiptKey::date).collect(Collectors.toSet());
    window.keySet().removeIf(key -> dates.contains(key.date()));
    tombstones.removeIf(tombstone -> dates.contains(tombstone.key().date()));
    window.putAll(content);
  }

  Map<ReceiptKey, Receipt> drawReceipts(String batchId, LocalDate date, int minItemMask) {
    int commonItems = 1 << random.nextInt(ITEM_COUNT);
    Map<ReceiptKey, Receipt> receipts = new HashMap<>();
    int countLimit = random.nextBoolean() ? 5 : provokesRelocations ? 20 : 200;
    for (int count = random.nextInt(1, countLimit); count > 0; count--) {
      int itemMask =
          random
              .ints(random.nextInt(4), 0, ITEM_COUNT)
              .reduce(commonItems, (mask, item) -> mask | 1 << item);
      receipts.put(
          new ReceiptKey(date, random.nextInt(IDS_PER_DAY)),
          new Receipt(random.nextInt(8) == 0 ? minItemMask : itemMask, batchId));
    }
    return receipts;
  }

  private void addInsert(
      String batchId,
      LocalDate date,
      Map<ReceiptKey, Receipt> receipts,
      InsertOptions options,
      Runnable modelUpdate) {
    byte[] body =
        receipts.entrySet().stream()
            .map(entry ->
                "{\"id\":%d,\"items\":%s}\n"
                    .formatted(entry.getKey().id(), formatItems(entry.getValue().itemMask())))
            .collect(Collectors.joining())
            .getBytes(UTF_8);
    datesByLiveBatch.put(batchId, date);
    insertedIds.add(batchId);
    operations.add(
        new Operation(
            service ->
                service.insertBatch(
                    batchId,
                    date,
                    EncodedBatch.of(NdjsonParser.parse(body, BatchLimits.INGESTION)),
                    options),
            modelUpdate));
  }

  static String formatItems(int itemMask) {
    return IntStream.range(0, ITEM_COUNT)
        .filter(item -> (itemMask >> item & 1) != 0)
        .mapToObj(item -> "\"" + item + "\"")
        .collect(Collectors.joining(",", "[", "]"));
  }
}
