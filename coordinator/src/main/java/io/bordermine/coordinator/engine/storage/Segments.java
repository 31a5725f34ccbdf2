package io.bordermine.coordinator.engine.storage;

import io.bordermine.protocol.wire.LogSegment;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The ascending, disjoint segments of one copy of the log. Deletions and failed writes leave gaps.
 */
record Segments(List<LogSegment> list) {
  /** As in Raft, the copy that a later leader has written is the more current one. */
  static final Comparator<Segments> AGE_ORDER =
      Comparator.comparingLong(Segments::getLastEpoch).thenComparingLong(Segments::getEnd);

  long getStart() {
    return list.isEmpty() ? 0 : list.getFirst().getStart();
  }

  long getEnd() {
    return list.isEmpty() ? 0 : list.getLast().getEnd();
  }

  long getLastEpoch() {
    return list.isEmpty() ? 0 : list.getLast().getEpoch();
  }

  long countBytes() {
    return list.stream().mapToLong(segment -> segment.getEnd() - segment.getStart()).sum();
  }

  /** Returns the offset from which there is no gap. */
  long getContiguousStart() {
    int index = list.size() - 1;
    while (index > 0 && list.get(index - 1).getEnd() == list.get(index).getStart()) {
      index--;
    }
    return index < 0 ? 0 : list.get(index).getStart();
  }

  /** Returns the first segment that ends after {@code offset}. */
  Optional<LogSegment> findNext(long offset) {
    int index = 0;
    for (int high = list.size(); index < high; ) {
      int middle = (index + high) >>> 1;
      if (list.get(middle).getEnd() > offset) {
        high = middle;
      } else {
        index = middle + 1;
      }
    }
    return index < list.size() ? Optional.of(list.get(index)) : Optional.empty();
  }

  Optional<LogSegment> findContaining(Chunk chunk) {
    return findNext(chunk.offset())
        .filter(
            segment -> segment.getStart() <= chunk.offset() && chunk.getEnd() <= segment.getEnd());
  }

  /** Returns the offset up to which this copy has {@code other}; its start if it lacks it. */
  long getCopiedEnd(LogSegment other) {
    return findNext(other.getStart())
        .filter(own -> own.getStart() == other.getStart() && own.getEpoch() == other.getEpoch())
        .map(LogSegment::getEnd)
        .orElse(other.getStart());
  }

  /** Returns the segments of a copy that has all of these up to {@code offset}. */
  Segments limitTo(long offset) {
    return new Segments(
        list.stream()
            .filter(segment -> segment.getStart() < offset)
            .map(segment -> segment.toBuilder().setEnd(Math.min(offset, segment.getEnd())).build())
            .toList());
  }

  boolean contains(LogSegment other) {
    return getCopiedEnd(other) > other.getStart();
  }

  /** Returns the first range, within one segment, that {@code copy} lacks. */
  Optional<LogSegment> findMissingRange(Segments copy) {
    return list.stream()
        .filter(segment -> copy.getCopiedEnd(segment) < segment.getEnd())
        .findFirst()
        .map(segment -> segment.toBuilder().setStart(copy.getCopiedEnd(segment)).build());
  }
}
