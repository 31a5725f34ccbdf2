package io.bordermine.site.log;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the dates on which the committed batches have the receipt ids of one request. It reads one
 * batch at a time, and keeps no index of the window.
 */
public final class ReceiptLookup {
  private final LogStore store;
  private final long committedSequence;
  private final long[] idHashes;
  private final long[] itemHashes;
  private final Long2IntOpenHashMap firstIndexes = new Long2IntOpenHashMap();
  private final Long2IntOpenHashMap indexesByNormalizedId = new Long2IntOpenHashMap();
  private final ReorderedIds reorderedIds;
  private final @Nullable Match[] matches;
  private final Comparator<Match> preference;

  /** The receipts whose id is in the window with other items. */
  private final BitSet changed = new BitSet();

  /** The receipts whose id has matches on several dates. */
  private final BitSet reused = new BitSet();

  /** How a stored receipt relates to a requested one, in ascending order of preference. */
  public enum Kind {
    /** The ids are equal only after both are normalized, or their fields reordered. */
    UNNORMALIZED,
    /** The window has the id with other items. */
    CHANGED,
    /** A batch has the receipt, but a correction has taken it out of the window. */
    OUTDATED,
    /** The window has the receipt. */
    EQUAL,
    /** Several dates have the id, and the window has it with other items on one of them. */
    AMBIGUOUS
  }

  /** A stored receipt. */
  public record Match(LocalDate date, Kind kind) {}

  /** Of two matches of one kind, that of {@code today} is preferred, and then the later one. */
  public ReceiptLookup(LogStore store, long committedSequence, EncodedBatch batch, LocalDate today)
      throws IOException {
    BatchContent content = BatchCodec.decodeBatch(batch.payload());
    BasketHashes request = Objects.requireNonNull(batch.hashes());
    this.store = store;
    this.committedSequence = committedSequence;
    itemHashes = request.itemHashes();
    idHashes =
        LongStream.concat(
                Arrays.stream(Arrays.copyOf(request.idHashes(), itemHashes.length)),
                Arrays.stream(request.absentIdHashes()))
            .toArray();
    matches = new Match[idHashes.length];
    firstIndexes.defaultReturnValue(-1);
    indexesByNormalizedId.defaultReturnValue(-1);
    addNormalizedIds(request.normalizedIdHashes(), 0);
    addNormalizedIds(
        BasketHashes.hashNormalizedIds(content.absentIds(), request.absentIdHashes()),
        itemHashes.length);
    reorderedIds = new ReorderedIds(content.ids(), itemHashes);
    preference =
        Comparator.comparing(Match::kind)
            .thenComparing(match -> match.date.equals(today))
            .thenComparing(Match::date);
  }

  /**
   * Returns the indexes of the request's receipts by their preferred match in an inclusive range of
   * epoch days. The receipts without items follow the baskets.
   */
  public Map<Match, List<Integer>> findMatches(long firstDay, long lastDay) throws IOException {
    for (int receipt = 0; receipt < idHashes.length; receipt++) {
      firstIndexes.putIfAbsent(idHashes[receipt], receipt);
    }
    firstIndexes.remove(BasketHashes.NO_ID);
    LogIndex index = store.getIndex();
    for (long sequence : index.findLiveInsertsAt(firstDay, lastDay, committedSequence)) {
      RecordHeader insert = index.getHeader(sequence);
      if (insert.summary().receipts().hasIds()
          && !index.awaitsActivationAt(insert, committedSequence)) {
        compareBatch(insert);
      }
    }
    reorderedIds.forEachMatch(
        (date, receipt) -> offerMatch(receipt, new Match(date, Kind.UNNORMALIZED)));
    Map<Match, List<Integer>> indexesByMatch = new LinkedHashMap<>();
    for (int receipt = 0; receipt < matches.length; receipt++) {
      int first = firstIndexes.get(idHashes[receipt]);
      Match match = first < 0 ? null : matches[first];
      if (match != null) {
        if (changed.get(first) && reused.get(first)) {
          match = new Match(match.date, Kind.AMBIGUOUS);
        }
        indexesByMatch.computeIfAbsent(match, _ -> new IntArrayList()).add(receipt);
      }
    }
    return indexesByMatch;
  }

  private void addNormalizedIds(long[] normalizedIdHashes, int firstReceipt) {
    for (int index = 0; index < normalizedIdHashes.length; index++) {
      if (normalizedIdHashes[index] != idHashes[firstReceipt + index]
          && normalizedIdHashes[index] != BasketHashes.NO_ID) {
        indexesByNormalizedId.putIfAbsent(normalizedIdHashes[index], firstReceipt + index);
      }
    }
  }

  static BatchContent readContent(LogStore store, long sequence) throws IOException {
    byte[] payload = store.readRecord(sequence).payload();
    if (payload == null) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE,
          "receipts cannot be looked up until the corrupt batch at sequence %d is repaired or expired"
              .formatted(sequence));
    }
    return BatchCodec.decodeBatch(payload);
  }

  private void compareBatch(RecordHeader insert) throws IOException {
    long sequence = insert.getSequence();
    BasketHashes hashes = BasketHashes.of(readContent(store, sequence));
    LogIndex index = store.getIndex();
    BitSet absent =
        index.findAbsentBaskets(
            sequence, index.countRevisionsBefore(sequence, committedSequence + 1));
    LocalDate date = LocalDate.ofEpochDay(insert.epochDay());
    for (int basket = 0; basket < hashes.idHashes().length; basket++) {
      if (!absent.get(basket)) {
        reorderedIds.compareBasket(
            date, hashes.normalizedIdHashes()[basket], hashes.itemHashes()[basket]);
      }
      int receipt = firstIndexes.get(hashes.idHashes()[basket]);
      if (receipt >= 0
          && receipt < itemHashes.length
          && itemHashes[receipt] == hashes.itemHashes()[basket]) {
        offerMatch(receipt, new Match(date, absent.get(basket) ? Kind.OUTDATED : Kind.EQUAL));
      } else if (!absent.get(basket)) {
        long normalizedHash = hashes.normalizedIdHashes()[basket];
        offerMatch(
            receipt >= 0
                ? receipt
                : firstIndexes.getOrDefault(
                    normalizedHash, indexesByNormalizedId.get(normalizedHash)),
            new Match(date, receipt >= 0 ? Kind.CHANGED : Kind.UNNORMALIZED));
      }
    }
  }

  private void offerMatch(int receipt, Match match) {
    if (receipt >= 0) {
      Match previous = matches[receipt];
      if (match.kind == Kind.CHANGED) {
        changed.set(receipt);
      }
      if (previous != null
          && previous.kind != Kind.UNNORMALIZED
          && match.kind != Kind.UNNORMALIZED
          && !previous.date.equals(match.date)) {
        reused.set(receipt);
      }
      matches[receipt] =
          previous == null || preference.compare(match, previous) > 0 ? match : previous;
    }
  }
}
