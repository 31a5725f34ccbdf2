package io.bordermine.coordinator.engine;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** The refusal of a result that is too large. */
final class ResultLimit {
  private ResultLimit() {}

  /** Creates the error, with the lowest threshold that {@code counts} prove to fit. */
  static BordermineException createError(
      TierCounts counts, long minCount, EngineSettings settings) {
    long fittingCount = Math.max(minCount, counts.getUntrackedBound()) + 1;
    int[] rows = PlanItemsets.selectRows(counts.getTotals(), fittingCount);
    if (rows.length > settings.maxResultItemsets()) {
      fittingCount = counts.getTotals()[rows[settings.maxResultItemsets()]] + 1;
    }
    String message =
        "minCount %d exceeds the limit of %d frequent itemsets (%d with the border); minCount %d"
            .formatted(
                minCount,
                settings.maxResultItemsets(),
                settings.maxTrackedItemsets(),
                fittingCount);
    if (fittingCount <= counts.getBasketCount()) {
      BigDecimal percentage =
          BigDecimal.valueOf(100 * fittingCount)
              .divide(
                  BigDecimal.valueOf(counts.getBasketCount()),
                  new MathContext(3, RoundingMode.CEILING));
      message += " (minSupport " + percentage.toPlainString() + "%)";
    }
    return new BordermineException(ErrorCode.RESULT_TOO_LARGE, message + " would fit");
  }
}
