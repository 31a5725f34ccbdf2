package io.bordermine.site.partitions;

import io.bordermine.counting.PackedNames;
import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.batch.ReceiptKeys;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.format.Revision;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.log.wire.Erasure;
import io.bordermine.site.log.wire.Transition;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The erasure of a receipt on one date, in every version that a payload holds.
 *
 * @param receiptId an id of several fields is {@code NAME=VALUE,NAME=VALUE}
 * @param storedInserts the date's batches at the start of the request, the expired ones included
 */
public record ErasurePlan(
    String receiptId, int epochDay, List<Long> storedInserts, boolean dryRun) {
  /** {@code removedCount} is that of the baskets that have left the window. */
  public record Result(boolean found, int removedCount) {}

  private record Match(RecordHeader insert, IntList indexes, BasketHashes hashes) {}

  /** Returns a plan for each date that has receipts. Any thread may call it. */
  public static List<ErasurePlan> createPlans(LogIndex index, String receiptId, boolean dryRun) {
    SortedMap<Integer, List<Long>> insertsByDay = new TreeMap<>();
    for (long sequence = index.getTail().sequence();
        sequence > index.getBase().getSequence();
        sequence--) {
      index
          .findHeader(sequence)
          .filter(header -> header.isInsert() && header.summary().receipts().hasIds())
          .ifPresent(insert ->
              insertsByDay
                  .computeIfAbsent(insert.epochDay(), _ -> new ArrayList<>())
                  .add(insert.getSequence()));
    }
    return insertsByDay.entrySet().stream()
        .map(day -> new ErasurePlan(receiptId, day.getKey(), day.getValue(), dryRun))
        .toList();
  }

  Result applyTo(PartitionLog log) throws IOException {
    List<Match> matches = findMatches(log);
    if (matches.isEmpty() || isRecorded(log, matches)) {
      return new Result(!matches.isEmpty(), 0);
    }
    Erasure.Builder erasure = Erasure.newBuilder();
    List<Revision> revisions = new ArrayList<>();
    List<RecordHeader> waitingParts = new ArrayList<>();
    List<RecordHeader> retained = new ArrayList<>();
    int removedCount = 0;
    for (Match match : matches) {
      long sequence = match.insert.getSequence();
      for (int index : match.indexes) {
        erasure
            .addKeys(match.hashes.keys().keys()[index])
            .addIdHashes(match.hashes.idHashes()[index]);
      }
      if (log.index.isExpiredAt(sequence, Long.MAX_VALUE)) {
        continue;
      }
      if (log.index.awaitsActivation(match.insert)) {
        waitingParts.add(match.insert);
        continue;
      }
      erasure.addBatchesBuilder().setInsertSequence(sequence).addAllIndexes(match.indexes);
      BitSet absent = log.index.findAbsentBaskets(sequence, Integer.MAX_VALUE);
      IntList present =
          IntArrayList.toList(match.indexes.intStream().filter(index -> !absent.get(index)));
      if (!present.isEmpty()) {
        revisions.add(Revision.createRemoval(sequence, present));
        if (log.index.findRetention(sequence) == null) {
          removedCount += present.size();
        } else {
          retained.add(match.insert);
        }
      }
    }
    if (!dryRun) {
      waitingParts.forEach(part -> endPart(log, part));
      // Only a batch in the window can be revised.
      retained.forEach(insert -> log.addTransition(insert, Transition.TRANSITION_REINSERT));
      log.flushRecords();
      log.addErasure(epochDay, erasure.build(), revisions);
      log.flushRecords();
      retained.forEach(insert -> log.addTransition(insert, Transition.TRANSITION_RETAIN));
    }
    return new Result(true, removedCount);
  }

  /** Its commit is then refused, and a repeated load skips the receipt. */
  private static void endPart(PartitionLog log, RecordHeader part) {
    if (log.index.findRetention(part.getSequence()) == null) {
      log.addExpiry(part);
    } else {
      log.addTransition(part, Transition.TRANSITION_PURGE);
    }
  }

  /** No batch after an erasure stores its ids. */
  private boolean isRecorded(PartitionLog log, List<Match> matches) {
    return log.index.getErasures().listRecords(epochDay).stream()
        .anyMatch(record ->
            matches.stream()
                .allMatch(match ->
                    match.insert.getSequence() < record.getFirstSequence()
                        && match
                            .indexes
                            .intStream()
                            .allMatch(index ->
                                record
                                    .fields()
                                    .getErasure()
                                    .getIdHashesList()
                                    .contains(match.hashes.idHashes()[index]))));
  }

  private List<Match> findMatches(PartitionLog log) throws IOException {
    LogIndex index = log.index;
    long[] unexpired =
        LongStream.concat(
                LongStream.of(index.findRetainedInserts(epochDay, epochDay, Integer.MAX_VALUE)),
                LongStream.of(index.findLiveInserts(epochDay, epochDay)))
            .toArray();
    var partition = new Partition(epochDay, LongStream.of(unexpired), index);
    List<RecordHeader> inserts =
        Stream.concat(storedInserts.stream(), LongStream.of(unexpired).boxed())
            .distinct()
            .sorted()
            .flatMap(sequence -> index.findHeader(sequence).stream())
            .filter(header -> header.isInsert() && header.summary().receipts().hasIds())
            .toList();
    List<Match> matches = new ArrayList<>();
    for (RecordHeader insert : inserts) {
      IdFields fields = partition.getIdFields(insert);
      BasketHashes hashes =
          index.isExpiredAt(insert.getSequence(), Long.MAX_VALUE)
              ? log.store.readHashes(insert.getSequence(), fields)
              : log.store.requireHashes(insert.getSequence(), fields);
      if (hashes != null) {
        IntList indexes = findBaskets(hashes, fields, partition.hasLoad || fields.isStated());
        if (!indexes.isEmpty()) {
          matches.add(new Match(insert, indexes, hashes));
        }
      }
    }
    return matches;
  }

  private IntList findBaskets(BasketHashes hashes, IdFields fields, boolean ignoresPadding) {
    PackedNames spellings = PackedNames.of(listSpellings(fields));
    LongSet expected =
        new LongOpenHashSet(
            ignoresPadding
                ? ReceiptKeys.of(spellings, fields).keys()
                : BasketHashes.hashIds(spellings));
    long[] ids = ignoresPadding ? hashes.keys().keys() : hashes.idHashes();
    return IntArrayList.toList(
        IntStream.range(0, ids.length).filter(basket -> expected.contains(ids[basket])));
  }

  /** Returns the stored forms that {@code receiptId} may have under {@code fields}. */
  private String[] listSpellings(IdFields fields) {
    if (fields.size() <= 1) {
      // A till may send several values without names.
      return new String[] {receiptId, receiptId.replace(',', ReceiptKeys.SEPARATOR)};
    }
    Map<String, String> valuesByName = new HashMap<>();
    for (String pair : receiptId.split(",(?=[^,=]+=)", -1)) {
      String[] parts = pair.split("=", 2);
      valuesByName.put(IdFields.normalizeName(parts[0]), parts[parts.length - 1]);
    }
    List<String> names = fields.fields().stream().map(field -> field.split(":", 2)[0]).toList();
    return valuesByName.size() == names.size() && valuesByName.keySet().containsAll(names)
        ? new String[] {
          String.join(
              String.valueOf(ReceiptKeys.SEPARATOR), names.stream().map(valuesByName::get).toList())
        }
        : new String[0];
  }
}
