package io.bordermine.coordinator.engine.storage;

import io.bordermine.protocol.wire.LogSegment;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * The records that must stay in the log.
 *
 * @param headerOffset the headers, forecasts, plans and sums from here on are needed
 * @param payloadOffset all records from here on are needed
 * @param groupOffsets for each group of sites, its payloads from here on are needed
 * @param vectors the other needed records
 */
public record LogUsage(
    long headerOffset, long payloadOffset, List<Long> groupOffsets, List<SiteVector> vectors) {
  /** Returns a test of whether a part of one of {@code segments} can be deleted. */
  BiPredicate<LogSegment, Integer> findUnusedParts(Segments segments) {
    Set<PartId> used = segments.findParts(vectors);
    long[] neededOffsets =
        IntStream.rangeClosed(0, LogParts.TIERS).mapToLong(this::computeNeededOffset).toArray();
    return (segment, part) ->
        segment.getEnd() <= neededOffsets[part]
            && segment.getEnd() < segments.getEnd()
            && !used.contains(new PartId(segment.getStart(), part));
  }

  private long computeNeededOffset(int part) {
    return IntStream.range(0, groupOffsets.size())
        .filter(group -> LogParts.mayHaveGroup(part, group))
        .mapToLong(groupOffsets::get)
        .reduce(
            LogParts.isVectorPart(part) ? payloadOffset : Math.min(headerOffset, payloadOffset),
            Math::min);
  }
}
