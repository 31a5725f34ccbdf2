package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The refusal of a result that is too large. */
final class ResultLimit {
  private ResultLimit() {}

  /** Creates the error, with the lowest threshold that any of {@code sources} proves to fit. */
  static BordermineException createError(
      List<TierCounts> sources, long minCount, EngineSettings settings) {
    TierCounts counts =
        Collections.min(
            sources,
            Comparator.comparingLong(source -> findFittingCount(source, minCount, settings)));
    long fittingCount = findFittingCount(counts, minCount, settings);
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

  private static long findFittingCount(TierCounts counts, long minCount, EngineSettings settings) {
    long exactCount = Math.max(minCount, counts.getUntrackedBound()) + 1;
    if (counts.countFrequent(exactCount) <= settings.maxResultItemsets()) {
      return exactCount;
    }
    int[] rows = PlanItemsets.selectRows(counts.getTotals(), exactCount);
    return counts.getTotals()[rows[settings.maxResultItemsets()]] + 1;
  }
}
