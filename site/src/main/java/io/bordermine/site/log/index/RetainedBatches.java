package io.bordermine.site.log.index;

import io.bordermine.site.log.format.RecordHeader;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The batches that an automatic expiry has taken out of the window, by date. Not thread-safe. */
final class RetainedBatches {
  private final LiveBatches sequences = new LiveBatches();
  private final NavigableMap<Integer, RetainedDate> dates = new TreeMap<>();

  /** Applies or undoes {@code retain}, the record that has retained {@code insert}. */
  void setRetained(RecordHeader insert, RecordHeader retain, boolean retained) {
    sequences.setLive(insert, retained);
    int day = insert.epochDay();
    int sign = retained ? 1 : -1;
    RetainedDate old = dates.getOrDefault(day, new RetainedDate(day, 0, 0, 0, 0));
    dates.put(
        day,
        new RetainedDate(
            day,
            old.batchCount() + sign,
            old.basketCount() + (long) sign * retain.summary().basketCount(),
            old.byteCount() + (long) sign * insert.summary().payloadSize(),
            retained ? retain.getId().chainHash() : old.version()));
    if (old.batchCount() + sign == 0) {
      dates.remove(day);
    }
  }

  /** Returns up to {@code limit} insert sequences of an inclusive range of days, oldest first. */
  long[] findSequences(long firstDay, long lastDay, int limit) {
    return sequences.findSequences(firstDay, lastDay, limit);
  }

  long findPreviousDay(long epochDay) {
    return sequences.findPreviousDay(epochDay);
  }

  boolean isEmpty() {
    return dates.isEmpty();
  }

  List<RetainedDate> listDates() {
    return List.copyOf(dates.values());
  }
}
