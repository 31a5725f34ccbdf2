package io.bordermine.systemtests.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import io.bordermine.site.border.baskets.Window;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Finds programming errors from which a node recovers after logging them, such as by counting a
 * tier or reading a window again. A simulation has one thread, so each thread has its own list.
 */
final class HiddenFailureDetector extends TurboFilter {
  private static final Pattern PROGRAMMING_ERROR =
      Pattern.compile("java\\.(lang|util)\\.\\w+(Exception|Error)");
  private static final ThreadLocal<List<AssertionError>> FAILURES = new ThreadLocal<>();

  static {
    ((LoggerContext) LoggerFactory.getILoggerFactory()).addTurboFilter(new HiddenFailureDetector());
  }

  /** Runs {@code scenario}, and fails if it has logged such an error. */
  static <T> T runScenario(Supplier<T> scenario) {
    FAILURES.set(new ArrayList<>());
    try {
      T result = scenario.get();
      if (!FAILURES.get().isEmpty()) {
        throw FAILURES.get().getFirst();
      }
      return result;
    } finally {
      FAILURES.remove();
    }
  }

  @Override
  public FilterReply decide(
      Marker marker,
      Logger logger,
      Level level,
      String format,
      Object @Nullable [] arguments,
      @Nullable Throwable cause) {
    List<AssertionError> failures = FAILURES.get();
    if (failures == null) {
      return FilterReply.NEUTRAL;
    }
    if (level.isGreaterOrEqual(Level.INFO)) {
      String message = format + " " + Arrays.toString(arguments) + " " + cause;
      if (PROGRAMMING_ERROR.matcher(message).find()
          || logger.getName().equals(Window.class.getName())) {
        failures.add(new AssertionError(logger.getName() + " logged " + message, cause));
      }
    }
    // The interleaved logs of many seeds are of no use.
    return Long.getLong("seedCount", 0) == 1 ? FilterReply.NEUTRAL : FilterReply.DENY;
  }
}
