package io.bordermine.coordinator.api.disclosure;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.core.CountInterval;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SiteCountMaskTest {
  /** Groups all possible counts by their reply, as a reader who knows the algorithm can. */
  @ParameterizedTest
  @CsvSource({
    "5, 25 25 25",
    "5, 30 30",
    "5, 9",
    "5, 0 3 20",
    "5, 1 5 6 14",
    "5, 0 20 20",
    "5, 1 1 2",
    "2, 6 6",
    "2, 1 3 7 7",
    "3, 2 9 12 12"
  })
  void noReplyDeterminesASmallCount(int minimum, String siteSizes) {
    long[] basketCounts = Arrays.stream(siteSizes.split(" ")).mapToLong(Long::parseLong).toArray();
    var mask = new SiteCountMask(new Disclosure(minimum), basketCounts);
    listAllCounts(basketCounts).stream()
        .collect(Collectors.groupingBy(mask::maskCounts))
        .forEach((reply, inputs) -> {
          for (List<CountInterval> input : inputs) {
            assertMasked(
                minimum, input.stream().mapToLong(CountInterval::lowerBound).sum(), reply.total());
            IntStream.range(0, input.size())
                .forEach(site -> {
                  long count = input.get(site).lowerBound();
                  assertMasked(minimum, count, reply.bySite().get(site));
                  if (count < minimum) {
                    assertEquals(new CountInterval(0, minimum - 1), reply.bySite().get(site));
                    assertTrue(
                        basketCounts[site] == 0
                            || inputs.stream()
                                .anyMatch(other -> other.get(site).lowerBound() != count),
                        () -> reply + " determines site " + site + " of " + input);
                  }
                });
          }
        });
  }

  @Test
  void masksOnlyAsManyFurtherSitesAsNeeded() {
    var counts = Stream.of(700L, 2L, 40L).map(CountInterval::ofCount).toList();
    long[] basketCounts = {9000, 100, 500};
    assertEquals(
        new SiteCountMask.Counts(
            List.of(counts.getFirst(), new CountInterval(0, 4), new CountInterval(38, 42)),
            CountInterval.ofCount(742)),
        new SiteCountMask(new Disclosure(5), basketCounts).maskCounts(counts));
    for (List<CountInterval> input : listAllCounts(new long[] {3, 3, 3})) {
      assertEquals(
          new SiteCountMask.Counts(input, input.stream().reduce(CountInterval::add).orElseThrow()),
          new SiteCountMask(Disclosure.UNRESTRICTED, basketCounts).maskCounts(input));
    }
  }

  @Test
  void totalDoesNotRevealTheBoundsOfAnAbsentSite() {
    var mask = new SiteCountMask(new Disclosure(5), new long[] {100, 100});
    assertEquals(
        new CountInterval(50, 54),
        mask.maskCounts(List.of(CountInterval.ofCount(50), new CountInterval(1, 2))).total());
  }

  private static void assertMasked(int minimum, long count, CountInterval shown) {
    assertTrue(shown.lowerBound() <= count && count <= shown.upperBound(), shown::toString);
    assertTrue(
        (shown.lowerBound() == 0 || shown.lowerBound() >= minimum)
            && shown.upperBound() >= minimum - 1,
        shown::toString);
  }

  private static List<List<CountInterval>> listAllCounts(long[] basketCounts) {
    Stream<List<CountInterval>> prefixes = Stream.of(List.of());
    for (long basketCount : basketCounts) {
      prefixes =
          prefixes.flatMap(prefix ->
              LongStream.rangeClosed(0, basketCount)
                  .mapToObj(count ->
                      Stream.concat(prefix.stream(), Stream.of(CountInterval.ofCount(count)))
                          .toList()));
    }
    return prefixes.toList();
  }
}
