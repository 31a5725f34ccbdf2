package io.bordermine.core;

import java.util.List;

/** A failure that is reported to the user. Its message never contains basket contents. */
public class BordermineException extends RuntimeException {
  private final ErrorCode code;
  private final List<String> sites;

  public BordermineException(ErrorCode code, String message) {
    this(code, message, List.of());
  }

  public BordermineException(ErrorCode code, String message, List<String> sites) {
    super(message);
    this.code = code;
    this.sites = List.copyOf(sites);
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns the sites that caused the failure, if any. */
  public List<String> getSites() {
    return sites;
  }
}
