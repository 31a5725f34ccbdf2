package io.bordermine.coordinator.engine.counts;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The refusal of a result that is too large. */
public final class ResultLimit {
  private ResultLimit() {}

  public static String describeLimit(EngineSettings settings) {
    return "exceeds the limit of %d frequent itemsets (%d with the border)"
        .formatted(settings.maxResultItemsets(), settings.maxTrackedItemsets());
  }

  /** Creates the error, with the lowest threshold that one of the {@code curves} expects to fit. */
  public static BordermineException createError(
      long minCount, String reason, List<SizeCurve> curves, EngineSettings settings) {
    return createError(minCount, reason, curves, Long.MAX_VALUE, settings);
  }

  /** Suggests {@code fittingCount} instead if that is lower. */
  public static BordermineException createError(
      long minCount,
      String reason,
      List<SizeCurve> curves,
      long fittingCount,
      EngineSettings settings) {
    String message = "minCount " + minCount + " " + reason;
    if (!curves.isEmpty()) {
      int maxSize = settings.maxResultItemsets();
      SizeCurve curve =
          Collections.min(
              curves, Comparator.comparingLong(other -> other.findProvenCount(maxSize)));
      long proven = Math.max(minCount + 1, curve.findProvenCount(maxSize));
      double maxAllowedSize =
          Math.min(0.8 * maxSize, StepPlanner.computeMaxPlanSize(settings) / 3.0);
      long estimated =
          Math.min(
              fittingCount,
              curve.supportsExtrapolation()
                  ? Math.max(minCount + (minCount + 1) / 2, curve.estimateCount(maxAllowedSize))
                  : proven);
      for (SizeCurve other : curves) {
        estimated = other.getProvenSize(estimated) > maxSize ? proven : estimated;
      }
      message +=
          "; "
              + describeThreshold(Math.min(proven, estimated), curve.getBasketCount())
              + (estimated < proven ? " would probably fit" : " would fit");
    }
    return new BordermineException(ErrorCode.RESULT_TOO_LARGE, message);
  }

  private static String describeThreshold(long minCount, long basketCount) {
    if (minCount > basketCount) {
      return "minCount " + minCount;
    }
    BigDecimal percentage =
        BigDecimal.valueOf(100 * minCount)
            .divide(BigDecimal.valueOf(basketCount), new MathContext(3, RoundingMode.FLOOR));
    // Both forms must name the same threshold.
    if (Threshold.parseSupport(percentage + "%").getMinCount(basketCount) < minCount) {
      percentage = percentage.add(percentage.ulp());
    }
    return "minCount %d (minSupport %s%%)"
        .formatted(
            Threshold.parseSupport(percentage + "%").getMinCount(basketCount),
            percentage.toPlainString());
  }
}
