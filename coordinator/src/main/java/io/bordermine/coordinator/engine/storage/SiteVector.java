package io.bordermine.coordinator.engine.storage;

import io.bordermine.protocol.wire.StoredChunks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Records whose payloads add up to one value, such as a site's report in a tier.
 *
 * @param oldestOffset the least offset of {@code chunks}
 * @param largestChunk the first of the longest chunks, whose length estimates that of their sum
 */
public record SiteVector(List<Chunk> chunks, long oldestOffset, Chunk largestChunk) {
  public static final SiteVector EMPTY = new SiteVector(List.of(), Long.MAX_VALUE, Chunk.UNKNOWN);

  /** The vector of a site whose replies are in a tier's sums, but are not stored. */
  public static final SiteVector UNKNOWN = of(List.of(Chunk.UNKNOWN));

  /** A longer tail would add too much to the log's live bytes. */
  private static final int MAX_TAIL_DIVISOR = 4;

  public static SiteVector of(List<Chunk> chunks) {
    return new SiteVector(
        List.copyOf(chunks),
        chunks.stream().mapToLong(Chunk::offset).min().orElse(Long.MAX_VALUE),
        chunks.stream().reduce(Chunk.UNKNOWN, SiteVector::selectLarger));
  }

  private static Chunk selectLarger(Chunk first, Chunk second) {
    return second.countBytes() > first.countBytes() ? second : first;
  }

  public static SiteVector decode(StoredChunks stored) {
    List<Chunk> chunks = new ArrayList<>();
    long offset = 0;
    for (int index = 0; index < stored.getOffsetsCount(); index++) {
      offset += stored.getOffsets(index);
      boolean hasParts = stored.getPartsCount() > 0;
      chunks.add(
          new Chunk(
              offset,
              stored.getLengths(index),
              hasParts ? stored.getParts(index) : LogParts.MAIN,
              hasParts ? stored.getPartLengths(index) : 0));
    }
    return of(chunks);
  }

  public StoredChunks encode() {
    StoredChunks.Builder stored = StoredChunks.newBuilder();
    long previousOffset = 0;
    for (Chunk chunk : chunks) {
      stored.addOffsets(chunk.offset() - previousOffset).addLengths(chunk.length());
      previousOffset = chunk.offset();
    }
    if (chunks.stream().anyMatch(chunk -> chunk.part() != LogParts.MAIN)) {
      chunks.forEach(chunk -> stored.addParts(chunk.part()).addPartLengths(chunk.partLength()));
    }
    return stored.build();
  }

  public boolean isEmpty() {
    return chunks.isEmpty();
  }

  public long countBytes() {
    return chunks.stream().mapToLong(Chunk::countBytes).sum();
  }

  public SiteVector append(SiteVector suffix) {
    if (suffix.isEmpty()) {
      return this;
    }
    List<Chunk> joined = new ArrayList<>(chunks.size() + suffix.chunks.size());
    joined.addAll(chunks);
    joined.addAll(suffix.chunks);
    return new SiteVector(
        Collections.unmodifiableList(joined),
        Math.min(oldestOffset, suffix.oldestOffset),
        selectLarger(largestChunk, suffix.largestChunk));
  }

  /** Returns this vector with {@code replacement} instead of {@code range}, if it contains that. */
  public SiteVector replaceRange(SiteVector range, SiteVector replacement) {
    int start = Collections.indexOfSubList(chunks, range.chunks);
    return start < 0
        ? this
        : of(chunks.subList(0, start))
            .append(replacement)
            .append(of(chunks.subList(start + range.chunks.size(), chunks.size())));
  }

  /**
   * Returns the chunks after the first if they are small beside it, or else all. Merging them
   * shortens the vector at the cost of its recent replies alone.
   */
  public SiteVector selectTail() {
    long firstBytes = chunks.getFirst().countBytes();
    return chunks.size() > 2 && MAX_TAIL_DIVISOR * (countBytes() - firstBytes) < firstBytes
        ? of(chunks.subList(1, chunks.size()))
        : this;
  }
}
