package io.bordermine.counting;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Selects the baskets of segments by their tags. */
public final class TagFilter {
  private TagFilter() {}

  /** Applies {@code reader} to the baskets that have one of the values of each of {@code tags}. */
  public static <T> T readMatches(
      List<Segment> segments,
      Map<String, Set<String>> tags,
      ScanContext context,
      Function<List<Segment>, T> reader) {
    if (tags.isEmpty()) {
      return reader.apply(segments);
    }
    record Output(BasketCopier copier, SegmentWriter writer, List<Segment> wholeSegments) {}
    long basketCount = Segment.countBaskets(segments);
    List<Segment> copies = new ArrayList<>();
    try {
      List<Output> outputs =
          context.runLoop(
              segments.size(),
              () ->
                  new Output(new BasketCopier(), new SegmentWriter(basketCount), new ArrayList<>()),
              (output, index) -> {
                Segment segment = segments.get(index);
                BitSet matches =
                    segment
                        .readTags(tags::containsKey)
                        .matchBaskets(tags, segment.getBasketCount());
                if (matches.cardinality() == segment.getBasketCount()) {
                  output.wholeSegments.add(segment);
                } else {
                  output.copier.copyBaskets(segment, matches, _ -> output.writer);
                }
              });
      outputs.forEach(output -> copies.add(output.writer.finishSegment()));
      return reader.apply(
          Stream.concat(
                  copies.stream(),
                  outputs.stream().flatMap(output -> output.wholeSegments.stream()))
              .filter(segment -> segment.getBasketCount() > 0)
              .toList());
    } finally {
      copies.forEach(Segment::release);
    }
  }
}
