package io.bordermine.core;

/** The counts for a threshold do not fit in the free memory. Those for a higher one may. */
public final class CountMemoryException extends BordermineException {
  public CountMemoryException(String message) {
    super(ErrorCode.OVERLOADED, message);
  }
}
