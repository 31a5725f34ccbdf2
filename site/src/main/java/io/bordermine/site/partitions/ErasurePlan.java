package io.bordermine.site.partitions;

import io.bordermine.counting.PackedNames;
import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.batch.BatchContent;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.batch.ReceiptKeys;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.format.Revision;
import io.bordermine.site.log.index.Erasures;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.log.wire.Erasure;
import io.bordermine.site.log.wire.Transition;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The erasure of a receipt on one date, in every version that a payload holds. */
public final class ErasurePlan {
  /** Keeps a record within the size of its fields, at up to 16 bytes for each match. */
  private static final int MAX_RECORD_MATCHES = 2000;

  private final ReceiptId receiptId;
  private final int epochDay;

  /** The date's batches at the start of the request, the expired ones included. */
  private final List<Long> storedInserts;

  /**
   * The outcome on one date.
   *
   * @param removedCount the baskets that have left the window
   * @param similarIds those that remain and may name the same receipt, each with its date
   * @param hasUnsearchedBatch whether other nodes may hold an expired payload that this one lacks
   */
  public record Result(
      boolean found, int removedCount, List<String> similarIds, boolean hasUnsearchedBatch) {}

  /** A stored basket. */
  private record Match(
      RecordHeader insert, IdFields fields, int index, String id, long key, long idHash) {}

  /**
   * The baskets of a date that have the id's values.
   *
   * @param similar those with other field names, or of a second receipt with another padding
   */
  private record Matches(List<Match> exact, List<Match> similar) {}

  private ErasurePlan(ReceiptId receiptId, int epochDay, List<Long> storedInserts) {
    this.receiptId = receiptId;
    this.epochDay = epochDay;
    this.storedInserts = storedInserts;
  }

  /** Returns a plan for each date of {@code range} that has receipts. Any thread may call it. */
  public static List<ErasurePlan> createPlans(LogIndex index, String receiptText, DayRange range) {
    var receiptId = new ReceiptId(receiptText);
    SortedMap<Integer, List<Long>> insertsByDay = new TreeMap<>();
    for (long sequence = index.getTail().sequence();
        sequence > index.getBase().getSequence();
        sequence--) {
      index
          .findHeader(sequence)
          .filter(header ->
              header.isInsert()
                  && (header.summary().receipts().hasIds() || Erasures.isErasure(header)))
          .filter(insert -> range.containsDay(insert.epochDay()))
          .ifPresent(insert ->
              insertsByDay
                  .computeIfAbsent(insert.epochDay(), _ -> new ArrayList<>())
                  .add(insert.getSequence()));
    }
    return insertsByDay.entrySet().stream()
        .map(day -> new ErasurePlan(receiptId, day.getKey(), day.getValue()))
        .toList();
  }

  public int getEpochDay() {
    return epochDay;
  }

  /** {@code isSelected} gets the batches that have the receipt, and may throw a refusal. */
  Result applyTo(PartitionLog log, boolean dryRun, Predicate<List<RecordHeader>> isSelected)
      throws IOException {
    Matches matches = findMatches(log);
    List<String> similarIds =
        matches.similar.stream()
            .filter(match -> !isRecorded(log, match))
            .map(match ->
                "'%s' on %s"
                    .formatted(
                        ReceiptId.formatId(match.id, match.fields), DayRange.formatDay(epochDay)))
            .distinct()
            .toList();
    boolean isNew = !matches.exact.stream().allMatch(match -> isRecorded(log, match));
    if (isNew && !isSelected.test(matches.exact.stream().map(Match::insert).toList())) {
      matches.exact.clear();
      isNew = false;
    }
    int removedCount = 0;
    for (int start = 0; isNew && start < matches.exact.size(); start += MAX_RECORD_MATCHES) {
      int end = Math.min(matches.exact.size(), start + MAX_RECORD_MATCHES);
      log.flushRecords();
      removedCount += eraseBaskets(log, matches.exact.subList(start, end), dryRun);
    }
    boolean found = !matches.exact.isEmpty() || nameErasedId(log, dryRun);
    boolean hasUnsearchedBatch = hasUnsearchedBatch(log.index);
    if (hasUnsearchedBatch && !isNew && !dryRun) {
      log.flushRecords();
      // It makes every node drop its expired payloads. An id that may be mistyped is not kept out.
      log.addErasure(epochDay, Erasure.getDefaultInstance(), List.of());
    }
    return new Result(found, removedCount, similarIds, hasUnsearchedBatch);
  }

  private boolean hasUnsearchedBatch(LogIndex index) {
    long lastErasure = index.findLastErasure();
    return storedInserts.stream()
        .anyMatch(sequence ->
            index.findHeader(sequence).isPresent()
                && !index.hasPayload(sequence)
                && index.isExpiredAt(sequence, Long.MAX_VALUE)
                && !index.isExpiredAt(sequence, lastErasure));
  }

  /** Returns whether the id gives field names to one that was erased without them. */
  private boolean nameErasedId(PartitionLog log, boolean dryRun) {
    var erased = new ErasedReceipts(log, epochDay);
    OptionalLong key = receiptId.findNamedKey();
    if (key.isEmpty()) {
      return false;
    }
    if (erased.hasKey(key.getAsLong())) {
      return true;
    }
    boolean isAmbiguous = erased.findAmbiguousKeys().contains(key.getAsLong());
    if (isAmbiguous && !dryRun) {
      log.addErasure(epochDay, Erasure.newBuilder().addKeys(key.getAsLong()).build(), List.of());
    }
    return isAmbiguous;
  }

  /** Returns the number of baskets that leave the window. */
  private int eraseBaskets(PartitionLog log, List<Match> matches, boolean dryRun)
      throws IOException {
    Erasure.Builder erasure = Erasure.newBuilder();
    record Spelling(String id, IdFields fields) {}
    Set<Spelling> spellings = new HashSet<>();
    Set<Long> keys = new TreeSet<>();
    SortedMap<RecordHeader, IntList> indexesByInsert =
        new TreeMap<>(Comparator.comparingLong(RecordHeader::getSequence));
    for (Match match : matches) {
      indexesByInsert.computeIfAbsent(match.insert, _ -> new IntArrayList()).add(match.index);
      if (!spellings.add(new Spelling(match.id, match.fields))) {
        continue;
      }
      erasure.addIdHashes(match.idHash);
      if (match.fields.size() <= 1 && match.id.indexOf(ReceiptKeys.SEPARATOR) >= 0) {
        erasure.addUnnamedIds(match.id);
      } else {
        keys.add(match.key);
        // A primary of release 0.5.0, as after a rollback, compares only its own keys.
        keys.add(ReceiptKeys.computeTextKey(match.id, match.fields));
      }
    }
    erasure.addAllKeys(keys);
    List<Revision> revisions = new ArrayList<>();
    List<RecordHeader> waitingParts = new ArrayList<>();
    List<RecordHeader> retained = new ArrayList<>();
    int removedCount = 0;
    for (Map.Entry<RecordHeader, IntList> entry : indexesByInsert.entrySet()) {
      RecordHeader batch = entry.getKey();
      long sequence = batch.getSequence();
      IntList indexes = entry.getValue();
      if (log.index.isExpiredAt(sequence, Long.MAX_VALUE)) {
        continue;
      }
      if (log.index.awaitsActivation(batch)) {
        waitingParts.add(batch);
        continue;
      }
      erasure.addBatchesBuilder().setInsertSequence(sequence).addAllIndexes(indexes);
      BitSet absent = log.index.findAbsentBaskets(sequence, Integer.MAX_VALUE);
      IntList present =
          IntArrayList.toList(indexes.intStream().filter(index -> !absent.get(index)));
      if (!present.isEmpty()) {
        revisions.add(Revision.createRemoval(sequence, present));
        if (log.index.findRetention(sequence) == null) {
          removedCount += present.size();
        } else {
          retained.add(batch);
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
    return removedCount;
  }

  /** Its commit is then refused, and a repeated load skips the receipt. */
  private static void endPart(PartitionLog log, RecordHeader part) {
    if (log.index.findRetention(part.getSequence()) == null) {
      log.addExpiry(part);
    } else {
      log.addTransition(part, Transition.TRANSITION_PURGE);
    }
  }

  /** An erasure removes the baskets that it names, and all payloads that have expired before it. */
  private boolean isRecorded(PartitionLog log, Match match) {
    long sequence = match.insert.getSequence();
    return log.index.getErasures().listRecords(epochDay).stream()
        .filter(record -> record.fields().getErasure().getIdHashesList().contains(match.idHash))
        .anyMatch(record ->
            log.index.isExpiredAt(sequence, record.getFirstSequence())
                || record.fields().getErasure().getBatchesList().stream()
                    .anyMatch(batch ->
                        batch.getInsertSequence() == sequence
                            && batch.getIndexesList().contains(match.index)));
  }

  private Matches findMatches(PartitionLog log) throws IOException {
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
    var matches = new Matches(new ArrayList<>(), new ArrayList<>());
    for (RecordHeader insert : inserts) {
      BatchContent content =
          index.isExpiredAt(insert.getSequence(), Long.MAX_VALUE)
              ? log.store.readContent(insert.getSequence())
              : log.store.requireContent(insert.getSequence());
      PackedNames ids = content == null ? null : content.ids();
      if (ids != null) {
        addMatches(partition, insert, ids, matches);
      }
    }
    separatePaddings(log, matches);
    return matches;
  }

  /** Before 0.6.0, a till could store "1" and "01" as two receipts. The spelling then selects. */
  private void separatePaddings(PartitionLog log, Matches matches) {
    long spellingCount =
        matches.exact.stream()
            .filter(match -> match.fields.size() <= 1)
            .filter(match -> isPresent(log, match) || isRecorded(log, match))
            .mapToLong(Match::idHash)
            .distinct()
            .count();
    if (spellingCount < 2) {
      return;
    }
    List<Match> others =
        matches.exact.stream()
            .filter(match ->
                !ReceiptId.hashIds(receiptId.listSpellings(match.fields), match.fields, false)
                    .contains(match.idHash))
            .toList();
    matches.exact.removeAll(others);
    if (matches.exact.isEmpty()) {
      matches.similar.addAll(others);
    }
  }

  private static boolean isPresent(PartitionLog log, Match match) {
    long sequence = match.insert.getSequence();
    return !log.index.isExpiredAt(sequence, Long.MAX_VALUE)
        && !log.index.findAbsentBaskets(sequence, Integer.MAX_VALUE).get(match.index);
  }

  private void addMatches(
      Partition partition, RecordHeader insert, PackedNames ids, Matches matches) {
    IdFields fields = partition.getIdFields(insert);
    LongSet exactKeys = ReceiptId.hashIds(receiptId.listSpellings(fields), fields, true);
    LongSet similarKeys = receiptId.isComparable(fields) ? exactKeys : receiptId.getPermutedKeys();
    long[] keys = ReceiptKeys.of(ids, fields).keys();
    long[] idHashes = BasketHashes.hashIds(ids);
    for (int index = 0; index < keys.length; index++) {
      boolean exact = exactKeys.contains(keys[index]);
      if (keys[index] != BasketHashes.NO_ID && (exact || similarKeys.contains(keys[index]))) {
        String id = ids.selectNames(new int[] {index}).getStrings()[0];
        (exact ? matches.exact : matches.similar)
            .add(new Match(insert, fields, index, id, keys[index], idHashes[index]));
      }
    }
  }
}
