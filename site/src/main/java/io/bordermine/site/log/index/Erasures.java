package io.bordermine.site.log.index;

import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.wire.ErasedBaskets;
import io.bordermine.site.log.wire.Origin;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/**
 * The erasure records of a log. They belong to no partition, and never expire. Thread-safe. See
 * journal/decisions/erasure.md.
 */
public final class Erasures {
  /** The files of counts, which may name the items of a receipt that is erased later. */
  public static final String CHECKPOINT_PREFIX = "border-";

  private final Map<Long, RecordHeader> recordsBySequence = new ConcurrentSkipListMap<>();

  public static boolean isErasure(RecordHeader record) {
    return record.fields().getOrigin() == Origin.ORIGIN_ERASURE;
  }

  /** Returns what ends the name of a checkpoint whose counts include that erasure. */
  public static String formatCheckpointSuffix(long erasureSequence) {
    return erasureSequence == 0 ? "" : ".after-" + erasureSequence;
  }

  void setLive(RecordHeader record, boolean live) {
    if (live) {
      recordsBySequence.put(record.getSequence(), record);
    } else {
      recordsBySequence.remove(record.getSequence());
    }
  }

  void clear() {
    recordsBySequence.clear();
  }

  public List<RecordHeader> listRecords(int epochDay) {
    return recordsBySequence.isEmpty()
        ? List.of()
        : recordsBySequence.values().stream()
            .filter(record -> record.epochDay() == epochDay)
            .toList();
  }

  /** Returns the last erasure up to {@code sequence}, or 0. A relocation is no new one. */
  long findLastSequence(long sequence) {
    return recordsBySequence.values().stream()
        .mapToLong(RecordHeader::getFirstSequence)
        .filter(first -> first <= sequence)
        .reduce(0, Math::max);
  }

  /** Names the erasures up to {@code sequence}, so that those of two histories can be compared. */
  public Set<String> collectIds(long sequence) {
    return recordsBySequence.values().stream()
        .filter(record -> record.getFirstSequence() <= sequence)
        .map(record ->
            "%d %d %s"
                .formatted(
                    record.getFirstSequence(),
                    record.epochDay(),
                    record.fields().getErasure().getIdHashesList()))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns, by insert sequence, the baskets that the records up to {@code sequence} erase. */
  public Map<Long, BitSet> collectBaskets(long sequence) {
    Map<Long, BitSet> baskets = new HashMap<>();
    for (RecordHeader record : recordsBySequence.values()) {
      if (record.getFirstSequence() <= sequence) {
        for (ErasedBaskets batch : record.fields().getErasure().getBatchesList()) {
          batch
              .getIndexesList()
              .forEach(baskets.computeIfAbsent(batch.getInsertSequence(), _ -> new BitSet())::set);
        }
      }
    }
    return baskets;
  }
}
