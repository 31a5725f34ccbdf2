package io.bordermine.core.analysis;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * A filtered, sorted page of {@link Substitutes}.
 *
 * @param maxPValue an inclusive upper limit, which an interval meets with its lower bound
 */
public record SubstituteQuery(
    @Nullable BigDecimal maxPValue, Key sort, SortOrder order, int offset, int limit) {
  /** A measure of a row of {@link Substitutes}. */
  public enum Key {
    P_VALUE,
    LIFT,
    COUNT,
    EXPECTED_COUNT,
    ITEM_COUNT
  }

  public SubstituteQuery {
    var _ = FisherTest.checkMaxPValue(maxPValue);
  }
}
