package io.bordermine.cli.options;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;

/** An invalid option or combination of options. */
public final class UsageException extends BordermineException {
  public UsageException(String message) {
    super(ErrorCode.INVALID_ARGUMENT, message);
  }
}
