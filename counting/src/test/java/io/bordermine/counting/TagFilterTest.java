package io.bordermine.counting;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.bordermine.core.plan.TagRules;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TagFilterTest {
  private final ItemDictionary dictionary = new ItemDictionary();

  /** Basket {@code i} has the items {@code all} and {@code value-V}, where V is its tag, if any. */
  private Segment createSegment(List<String> values) {
    var baskets = new BasketBatchBuilder();
    var tags = new BasketTagsBuilder();
    for (String value : values) {
      if (!value.isEmpty()) {
        tags.addTag(baskets.getBasketCount(), "tag", value);
      }
      baskets.addItem("all");
      baskets.addItem("value-" + value);
      baskets.endBasket();
    }
    return Segment.encode(tags.tagBaskets(baskets.build()), dictionary);
  }

  @Test
  void selectsTheSameBasketsFromWholeMergedAndCopiedSegments() {
    var random = new SplittableRandom(1);
    List<String> choices = List.of("", "a", "b", "c");
    List<List<String>> batches =
        List.of(
            List.of("", ""),
            List.of("c", "a"),
            random.ints(20_000, 0, 4).mapToObj(choices::get).toList(),
            List.of("b"));
    List<String> values = batches.stream().flatMap(List::stream).toList();
    List<Segment> segments = batches.stream().map(this::createSegment).toList();
    Segment merged = requireNonNull(Segment.merge(segments, dictionary));
    BitSet indexes = new BitSet();
    indexes.set(3, 15_000);

    assertSelection(values, segments);
    assertSelection(values, List.of(merged));
    assertSelection(values.subList(3, 15_000), List.of(merged.copyBaskets(indexes, dictionary)));
  }

  private void assertSelection(List<String> values, List<Segment> segments) {
    long first = Collections.frequency(values, "a");
    long second = Collections.frequency(values, "c");
    assertArrayEquals(
        new long[] {first + second, first, second},
        TagFilter.readMatches(
            segments,
            Map.of("tag", Set.of("a", "c")),
            ScanContext.SEQUENTIAL,
            matches ->
                ItemsetLookup.count(
                    matches,
                    dictionary,
                    List.of(List.of(), List.of("all", "value-a"), List.of("value-c")),
                    ScanContext.SEQUENTIAL)));
  }

  @Test
  void segmentsWithTooManyValuesTogetherAreNotMerged() {
    List<Segment> segments =
        Stream.of("a", "b")
            .map(prefix ->
                createSegment(
                    IntStream.range(0, TagRules.MAX_VALUE_COUNT)
                        .mapToObj(value -> prefix + value)
                        .toList()))
            .toList();
    assertNull(Segment.merge(segments, dictionary));
  }
}
