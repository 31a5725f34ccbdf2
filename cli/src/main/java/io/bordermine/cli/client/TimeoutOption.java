package io.bordermine.cli.client;

import io.bordermine.core.Validation;
import java.math.BigDecimal;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The time allowed for a query or a count. */
final class TimeoutOption {
  @Option(
      names = "--timeout-seconds",
      paramLabel = "N",
      description = "Time allowed for the answer. Default: 300.")
  private @Nullable BigDecimal timeoutSeconds;

  Map<String, Object> toFields() {
    if (timeoutSeconds == null) {
      return Map.of();
    }
    Validation.checkArgument(
        timeoutSeconds.doubleValue() >= 0.001,
        "--timeout-seconds must be at least 0.001, but is " + timeoutSeconds);
    return Map.of("timeoutMs", Math.round(1000 * timeoutSeconds.doubleValue()));
  }
}
