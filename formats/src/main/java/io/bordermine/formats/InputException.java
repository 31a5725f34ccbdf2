package io.bordermine.formats;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;

/** Malformed or ambiguous input. */
public class InputException extends BordermineException {
  public InputException(String message) {
    super(ErrorCode.INVALID_ARGUMENT, message);
  }

  public InputException(long lineNumber, String message) {
    this("line " + lineNumber + ": " + message);
  }

  /** Returns this error with a prefix such as {@code line 7}. */
  public InputException addLocation(String location) {
    return new InputException(location + ": " + getMessage());
  }
}
