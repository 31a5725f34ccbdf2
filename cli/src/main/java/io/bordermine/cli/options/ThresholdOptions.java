package io.bordermine.cli.options;

import io.bordermine.core.Threshold;
import io.bordermine.core.Validation;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The frequency threshold. */
public final class ThresholdOptions {
  @Option(
      names = "--min-support",
      paramLabel = "S",
      description = "Fraction or percentage of the baskets, such as 0.0005 or 0.05%%.")
  private @Nullable String minSupport;

  @Option(names = "--min-count", paramLabel = "N", description = "Number of baskets.")
  private @Nullable Long minCount;

  public boolean isPresent() {
    return minSupport != null || minCount != null;
  }

  /** Returns the threshold; fails unless exactly one of the options is present. */
  public Threshold getThreshold() {
    if (minSupport != null && minCount == null) {
      return Threshold.parseSupport(minSupport);
    }
    if (minCount != null && minSupport == null) {
      return new Threshold.MinCount(minCount);
    }
    throw Validation.createError("pass exactly one of --min-support and --min-count");
  }

  /** Returns the threshold as a field of an API request. */
  public Map<String, Object> toFields() {
    return switch (getThreshold()) {
      case Threshold.MinSupport support -> Map.of("minSupport", support.fraction().toString());
      case Threshold.MinCount count -> Map.of("minCount", count.count());
    };
  }
}
