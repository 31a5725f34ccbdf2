package io.bordermine.workload.replay;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.random.RandomGenerator;

/** The thresholds that analysts ask for. */
public final class ThresholdMix {
  static final BigDecimal HIGHEST_SUPPORT = new BigDecimal("0.005");
  public static final BigDecimal STANDARD_SUPPORT = new BigDecimal("0.0005");

  private static final double STANDARD_SHARE = 0.55;
  private static final double LOWEST_SHARE = 0.05;

  private ThresholdMix() {}

  /** The remaining 40% are log-uniform, with three significant digits. */
  static BigDecimal drawSupport(RandomGenerator random, BigDecimal lowest) {
    double choice = random.nextDouble();
    if (choice < LOWEST_SHARE + STANDARD_SHARE) {
      return choice < LOWEST_SHARE ? lowest : STANDARD_SUPPORT.max(lowest);
    }
    double ratio = HIGHEST_SUPPORT.doubleValue() / lowest.doubleValue();
    return scaleSupport(lowest, Math.pow(ratio, random.nextDouble())).max(lowest);
  }

  static BigDecimal scaleSupport(BigDecimal support, double factor) {
    return support.multiply(BigDecimal.valueOf(factor), new MathContext(3));
  }

  public static String formatSupport(BigDecimal support) {
    return support.movePointRight(2).stripTrailingZeros().toPlainString() + "%";
  }
}
