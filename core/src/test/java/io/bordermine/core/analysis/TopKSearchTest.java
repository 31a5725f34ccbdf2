package io.bordermine.core.analysis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.CountMemoryException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopKSearchTest {
  /** The fourth count is 6000, and each threshold up to 1500 fails with {@code refusal}. */
  private static long findMinCount(int topK, BordermineException refusal) {
    return TopKSearch.findMinCount(
        topK,
        0.01,
        1,
        threshold -> {
          long minCount = threshold.getMinCount(100_000);
          if (minCount <= 1500) {
            throw refusal;
          }
          return new TopKSearch.Attempt(minCount, minCount <= 6000 ? 4 : 3);
        });
  }

  @Test
  void raisesTheThresholdAfterARefusalForMemory() {
    assertEquals(3000, findMinCount(4, new CountMemoryException("no memory")));
  }

  @Test
  void refusalOfARequiredThresholdStaysRetryable() {
    var refusal = new CountMemoryException("no memory");
    var error = assertThrows(BordermineException.class, () -> findMinCount(5, refusal));
    assertEquals(ErrorCode.OVERLOADED, error.getCode());
    assertTrue(error.toString().contains("retry later, or lower topK"));
  }

  /** A slow site's expiry is counted between two attempts. */
  @Test
  void refusalAtAnEarlierCutDoesNotEndTheSearch() {
    AtomicInteger attemptCount = new AtomicInteger();
    Function<Threshold, TopKSearch.Attempt> miner =
        threshold -> {
          if (attemptCount.incrementAndGet() == 2) {
            throw new BordermineException(
                ErrorCode.RESULT_TOO_LARGE, "too large before the expiry");
          }
          return new TopKSearch.Attempt(
              threshold.getMinCount(15_000), 1, attemptCount.get() > 2 ? 70 : 0);
        };
    assertEquals(1, TopKSearch.findMinCount(5, 0.1, 1, miner));
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "10, 2"})
  void validRefusalIsRepeatedOnlyAfterAnExpiry(long expiredPerAttempt, int expectedRefusalCount) {
    AtomicInteger attemptCount = new AtomicInteger();
    AtomicInteger refusalCount = new AtomicInteger();
    Function<Threshold, TopKSearch.Attempt> miner =
        threshold -> {
          long minCount = threshold.getMinCount(15_000);
          if (minCount <= 500) {
            refusalCount.incrementAndGet();
            throw new BordermineException(ErrorCode.RESULT_TOO_LARGE, "too large at every cut");
          }
          return new TopKSearch.Attempt(
              minCount, 1, attemptCount.incrementAndGet() * expiredPerAttempt);
        };
    var error =
        assertThrows(BordermineException.class, () -> TopKSearch.findMinCount(5, 0.1, 1, miner));
    assertEquals(ErrorCode.RESULT_TOO_LARGE, error.getCode());
    assertEquals(expectedRefusalCount, refusalCount.get());
  }

  @Test
  void otherOverloadEndsTheSearch() {
    var refusal = new BordermineException(ErrorCode.OVERLOADED, "too many queries");
    assertSame(refusal, assertThrows(BordermineException.class, () -> findMinCount(4, refusal)));
  }
}
