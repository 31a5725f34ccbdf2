package io.bordermine.core.analysis;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;

/** Validation of the parameters of an analysis. */
public final class Parameters {
  private Parameters() {}

  /** Returns {@code value}, or fails with a message that names the parameter and its range. */
  public static long checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw createError(
          "%s must be from %d to %d, but is %d".formatted(name, minimum, maximum, value));
    }
    return value;
  }

  public static BordermineException createError(String message) {
    return new BordermineException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
