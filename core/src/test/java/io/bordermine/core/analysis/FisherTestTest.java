package io.bordermine.core.analysis;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.commons.statistics.distribution.HypergeometricDistribution;
import org.apache.commons.statistics.inference.AlternativeHypothesis;
import org.apache.commons.statistics.inference.FisherExactTest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FisherTestTest {
  private static void assertClose(double expected, double actual) {
    assertEquals(expected, actual, 1e-9 * expected + 1e-300);
  }

  @Property(tries = 1000, seed = "1")
  void equalsTheLibraryTest(@ForAll Random random) {
    int[] cells = random.ints(4, 0, random.nextBoolean() ? 6 : 400).toArray();
    cells[3] += 1 + (random.nextInt(4) == 0 ? 20_000 : 0);
    int[][] table = {{cells[0], cells[1]}, {cells[2], cells[3]}};
    long first = (long) cells[0] + cells[1];
    var test = new FisherTest(first, (long) cells[0] + cells[2], first + cells[2] + cells[3]);
    var reference = FisherExactTest.withDefaults();

    assertClose(
        reference.with(AlternativeHypothesis.GREATER_THAN).test(table).getPValue(),
        test.computeUpperTail(cells[0]));
    assertClose(
        reference.with(AlternativeHypothesis.LESS_THAN).test(table).getPValue(),
        test.computeLowerTail(cells[0]));
    // The library compares rounded probabilities, and so can miss the tie in a symmetric table.
    assertClose(sumNoMoreProbable(test, cells[0]), test.computeBothTails(cells[0]));
  }

  private static double sumNoMoreProbable(FisherTest test, int count) {
    var distribution =
        HypergeometricDistribution.of((int) test.total(), (int) test.first(), (int) test.second());
    double limit = distribution.probability(count) * (1 + 1e-9);
    return IntStream.rangeClosed(0, (int) test.first())
        .mapToDouble(distribution::probability)
        .filter(probability -> probability <= limit)
        .sum();
  }

  /** The expected values are sums of hypergeometric terms in 50-digit arithmetic. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          30, 100000, 450000, 2.5039953645989e-07, 2.5039953645989e-07
          0, 100000, 450000, 1.0000000000000e+00, 9.2259002669366e-05
          20050000, 300000000, 300000000, 2.4153482723221e-33, 4.8261611995570e-33
          666660, 1000000, 3000000000, 5.0611246154981e-01, 9.8899743037553e-01
          """)
  void takesBillionsOfBaskets(long count, long first, long second, double upper, double both) {
    var test = new FisherTest(first, second, 4_500_000_000L);
    assertEquals(upper, test.computeUpperTail(count), 1e-6 * upper);
    assertEquals(both, test.computeBothTails(count), 1e-6 * both);
  }
}
