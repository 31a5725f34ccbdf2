package io.bordermine.coordinator.engine.storage;

import io.bordermine.protocol.wire.LogRange;
import io.bordermine.protocol.wire.LogSegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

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

  static long countBytes(LogSegment segment) {
    long byteCount = 0;
    for (int part = 0; part <= segment.getPartSizesCount(); part++) {
      byteCount += getSize(segment, part);
    }
    return byteCount;
  }

  /** Returns the parts that {@code segment} has, and then {@link LogParts#MAIN}. */
  static int[] listParts(LogSegment segment) {
    return IntStream.iterate(segment.getPartSizesCount(), part -> part >= 0, part -> part - 1)
        .filter(part -> getSize(segment, part) > 0)
        .toArray();
  }

  static long getSize(LogSegment segment, int part) {
    if (part == LogParts.MAIN) {
      return segment.getEnd() - segment.getStart();
    }
    return part <= segment.getPartSizesCount() ? segment.getPartSizes(part - 1) : 0;
  }

  static LogSegment withSize(LogSegment segment, int part, long size) {
    LogSegment.Builder resized = segment.toBuilder();
    if (part == LogParts.MAIN) {
      return resized.setEnd(segment.getStart() + size).build();
    }
    int partCount = Math.max(part, segment.getPartSizesCount());
    while (partCount > 0 && (partCount == part ? size : getSize(segment, partCount)) == 0) {
      partCount--;
    }
    resized.clearPartSizes();
    for (int other = 1; other <= partCount; other++) {
      resized.addPartSizes(Math.toIntExact(other == part ? size : getSize(segment, other)));
    }
    return resized.build();
  }

  /** Returns {@code segment} after {@code ranges} have been written to it. */
  static LogSegment withRanges(LogSegment segment, List<LogRange> ranges) {
    LogSegment extended = segment;
    for (LogRange range : ranges) {
      long end = range.getPosition() + range.getContent().size();
      extended =
          withSize(extended, range.getPart(), Math.max(end, getSize(extended, range.getPart())));
    }
    return extended;
  }

  static LogSegment createEmpty(long start, long epoch) {
    return LogSegment.newBuilder().setStart(start).setEnd(start).setEpoch(epoch).build();
  }

  /** Replaces the segment with the same start, or removes it if {@code segment} is empty. */
  Segments withSegment(LogSegment segment) {
    List<LogSegment> updated = new ArrayList<>(list);
    updated.removeIf(other -> other.getStart() == segment.getStart());
    if (segment.getEnd() > segment.getStart()) {
      updated.add(segment);
      updated.sort(Comparator.comparingLong(LogSegment::getStart));
    }
    return new Segments(List.copyOf(updated));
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

  /** Returns whether both the header and the payload of {@code chunk} are here. */
  boolean hasRecord(Chunk chunk) {
    return findContaining(chunk).filter(segment -> getSize(segment, chunk.part()) > 0).isPresent();
  }

  boolean hasPart(BiPredicate<LogSegment, Integer> filter) {
    return list.stream()
        .anyMatch(segment ->
            Arrays.stream(listParts(segment)).anyMatch(part -> filter.test(segment, part)));
  }

  /** Returns what this copy has of {@code other}, which may be nothing. */
  LogSegment getCopy(LogSegment other) {
    return findNext(other.getStart())
        .filter(own -> own.getStart() == other.getStart() && own.getEpoch() == other.getEpoch())
        .orElseGet(() -> createEmpty(other.getStart(), other.getEpoch()));
  }

  /** Returns the offset up to which this copy has {@code other}; its start if it lacks it. */
  long getCopiedEnd(LogSegment other) {
    return getCopy(other).getEnd();
  }

  boolean contains(LogSegment other) {
    return getCopiedEnd(other) > other.getStart();
  }

  /**
   * Returns the first segment that reaches {@code minOffset} and has bytes that {@code copy} lacks.
   */
  Optional<LogSegment> findIncomplete(Segments copy, long minOffset) {
    return list.stream()
        .filter(segment -> segment.getEnd() >= minOffset)
        .filter(segment -> exceeds(segment, copy.getCopy(segment)))
        .findFirst();
  }

  /** Returns how many more bytes than {@code copy} this has from the last segment of that on. */
  long countMissingBytes(Segments copy) {
    return list.stream()
        .filter(segment -> segment.getEnd() >= copy.getEnd())
        .mapToLong(segment -> countBytes(segment) - countBytes(copy.getCopy(segment)))
        .sum();
  }

  private static boolean exceeds(LogSegment segment, LogSegment other) {
    for (int part = 0; part <= segment.getPartSizesCount(); part++) {
      if (getSize(segment, part) > getSize(other, part)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the files that a read of {@code vectors} needs. */
  Set<PartId> findParts(List<SiteVector> vectors) {
    Set<PartId> parts = new HashSet<>();
    for (SiteVector vector : vectors) {
      for (Chunk chunk : vector.chunks()) {
        findContaining(chunk)
            .ifPresent(segment -> {
              parts.add(new PartId(segment.getStart(), LogParts.MAIN));
              parts.add(new PartId(segment.getStart(), chunk.part()));
            });
      }
    }
    return parts;
  }
}
