package io.bordermine.systemtests.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.counting.BatchLimits;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.log.wire.Dating;
import io.bordermine.site.ndjson.NdjsonParser;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.partitions.InsertOptions;
import io.bordermine.site.partitions.Load;
import io.bordermine.site.partitions.PartitionExpiry;
import io.bordermine.site.partitions.WriteConditions;
import io.bordermine.site.partitions.WriteResult;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Sends the operations of files instead of a till's, with ids of two fields in any spelling. */
final class LoadWriter extends ReceiptWriter {
  private static final List<IdFields> ID_FIELDS =
      List.of(IdFields.parse("till,receipt"), IdFields.parse("receipt,till"));

  /** The item masks that a void has removed, which no later file restores. */
  private final Map<ReceiptKey, Integer> voidedMasks = new HashMap<>();

  private final Set<LocalDate> overwrittenDates = new HashSet<>();

  /** Baskets without ids have negative ones in the model. */
  private int lastBasketId;

  LoadWriter(Site site, RandomGenerator random) {
    super(site, random, false);
  }

  /** A load that changes nothing has no sequence of its own. */
  @Override
  void acknowledgeOperation(Operation operation, WriteResult result) {
    assertTrue(result.sequence() >= getAcknowledgedSequence());
    operation.modelUpdate().run();
    recordWindow(result.sequence());
  }

  @Override
  void drawOperationsIfIdle() {
    if (!isIdle()) {
      return;
    }
    String batchId = "load-" + batchCount++;
    int day = random.nextInt(DAY_COUNT);
    LocalDate date = getDate(day);
    IdFields idFields = ID_FIELDS.get(random.nextInt(2));
    boolean isEmpty = !datesByLiveBatch.containsValue(date) && !overwrittenDates.contains(date);
    switch (random.nextInt(isEmpty ? -4 : 0, 8)) {
      case -4, -3, -2, -1 -> addSnapshot(batchId, date);
      case 0, 1 -> addExpiry(date);
      case 2 ->
          addCommit(
              batchId,
              createLoad(Load.Operation.APPEND, IdFields.UNSTATED, batchId),
              drawDates(0, DAY_COUNT - 1),
              () -> {});
      case 3, 4 -> addOverwrite(batchId, idFields, day, random.nextInt(day, DAY_COUNT));
      default -> addUpsert(batchId, idFields, date);
    }
  }

  private static Load createLoad(Load.Operation operation, IdFields idFields, String source) {
    return new Load(
        operation, idFields, source, "", true, Dating.DATING_UNSTATED, null, false, null, false);
  }

  private List<LocalDate> drawDates(int minDay, int maxDay) {
    return random
        .ints(random.nextInt(1, 4), minDay, maxDay + 1)
        .boxed()
        .distinct()
        .map(ReceiptWriter::getDate)
        .toList();
  }

  private void addUpsert(String batchId, IdFields idFields, LocalDate date) {
    Map<ReceiptKey, Receipt> receipts = drawReceipts(batchId, date, 0);
    receipts.replaceAll(
        (key, receipt) -> new Receipt(voidedMasks.getOrDefault(key, receipt.itemMask()), batchId));
    Load load = createLoad(Load.Operation.UPSERT, idFields, "");
    Runnable update =
        () ->
            receipts.forEach((key, receipt) -> {
              Receipt stored = window.get(key);
              if (!voidedMasks.containsKey(key)) {
                applyCorrection(key, receipt);
              }
              if (stored != null && receipt.itemMask() == 0) {
                voidedMasks.put(key, stored.itemMask());
              }
            });
    addRequest(batchId, date, receipts, InsertOptions.of(load, false, 0, false), update);
    addRequest(
        batchId + "-again", date, receipts, InsertOptions.of(load, false, 0, false), () -> {});
  }

  private void addSnapshot(String batchId, LocalDate date) {
    Load load = Load.of(Load.Operation.CREATE, IdFields.UNSTATED, null);
    Map<ReceiptKey, Receipt> baskets =
        addCommit(batchId, load, List.of(date, date, date), () -> {});
    // The same baskets in other batches.
    addRequest(
        batchId + "-again.1", date, baskets, InsertOptions.of(load, true, 0, false), () -> {});
    addRequest(
        batchId + "-again", date, Map.of(), InsertOptions.of(load, false, 1, false), () -> {});
  }

  private void addOverwrite(String batchId, IdFields idFields, int minDay, int maxDay) {
    List<LocalDate> dates =
        IntStream.rangeClosed(minDay, maxDay).mapToObj(ReceiptWriter::getDate).toList();
    Load load =
        Load.of(Load.Operation.OVERWRITE, idFields, DayRange.of(dates.getLast(), dates.getFirst()));
    overwrittenDates.addAll(dates);
    addCommit(batchId, load, drawDates(minDay, maxDay), () -> dates.forEach(this::clearDate));
  }

  /** Sends one part for each of {@code dates}, and returns the baskets of all. */
  private Map<ReceiptKey, Receipt> addCommit(
      String batchId, Load load, List<LocalDate> dates, Runnable removal) {
    Map<ReceiptKey, Receipt> content = new HashMap<>();
    for (int number = dates.size() - 1; number >= 0; number--) {
      String partId = number == 0 ? batchId : batchId + "." + number;
      LocalDate date = dates.get(number);
      Map<ReceiptKey, Receipt> part = new HashMap<>();
      drawReceipts(partId, date, 1)
          .forEach((key, receipt) ->
              part.put(
                  load.idFields().isStated() ? key : new ReceiptKey(date, --lastBasketId),
                  receipt));
      content.putAll(part);
      if (number > 0) {
        addRequest(partId, date, part, InsertOptions.of(load, true, 0, false), () -> {});
      } else {
        addRequest(
            partId,
            date,
            part,
            InsertOptions.of(load, false, dates.size() - 1, false),
            () -> {
              removal.run();
              window.putAll(content);
            });
      }
    }
    return content;
  }

  /** Each batch expires in its own sequence, which only the log tells after a retry. */
  private void addExpiry(LocalDate date) {
    List<String> batchIds =
        datesByLiveBatch.keySet().stream()
            .filter(id -> date.equals(datesByLiveBatch.get(id)))
            .toList();
    batchIds.forEach(datesByLiveBatch::remove);
    overwrittenDates.remove(date);
    var expiry = new PartitionExpiry(DayRange.of(date, date), Set.of(), false, false);
    Map<Long, String> expiredIds = new TreeMap<>();
    operations.add(
        new Operation(
            service ->
                service
                    .runCommand(planner -> planner.expirePartitions(expiry))
                    .thenApply(result -> {
                      LogIndex index = service.getLog().getIndex();
                      batchIds.stream()
                          .map(index::findInsert)
                          .filter(Objects::nonNull)
                          .map(insert -> requireNonNull(index.findExpiry(insert.getSequence())))
                          .filter(record -> record.getSequence() > getAcknowledgedSequence())
                          .forEach(
                              record -> expiredIds.put(record.getSequence(), record.batchId()));
                      return new WriteResult(result.sequence(), 0, false);
                    }),
            () -> {
              expiredIds.forEach((sequence, batchId) -> {
                window.values().removeIf(receipt -> receipt.batchId().equals(batchId));
                recordWindow(sequence);
              });
              clearDate(date);
            }));
  }

  private void clearDate(LocalDate date) {
    window.keySet().removeIf(key -> key.date().equals(date));
    voidedMasks.keySet().removeIf(key -> key.date().equals(date));
    tombstones.removeIf(tombstone -> tombstone.key().date().equals(date));
  }

  private void addRequest(
      String batchId,
      LocalDate date,
      Map<ReceiptKey, Receipt> receipts,
      InsertOptions options,
      Runnable modelUpdate) {
    var body = new StringBuilder();
    receipts.forEach((key, receipt) -> body.append(formatLine(key, receipt, options.idFields())));
    EncodedBatch batch =
        EncodedBatch.of(
            NdjsonParser.parse(body.toString().getBytes(UTF_8), BatchLimits.INGESTION),
            options.idFields());
    datesByLiveBatch.put(batchId, date);
    operations.add(
        new Operation(
            service ->
                service.insertBatch(batchId, date, batch, options, new WriteConditions(null, true)),
            modelUpdate));
  }

  private String formatLine(ReceiptKey key, Receipt receipt, IdFields idFields) {
    String items = formatItems(receipt.itemMask());
    String till = "\"" + "0".repeat(random.nextInt(3)) + key.id() % 10 + "\"";
    String id =
        idFields.equals(ID_FIELDS.getFirst())
            ? till + "," + key.id() / 10
            : key.id() / 10 + "," + till;
    return idFields.isStated() ? "{\"id\":[%s],\"items\":%s}\n".formatted(id, items) : items + "\n";
  }
}
