package io.bordermine.coordinator.engine.counts;

import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** A tier's plan and sums have outgrown their share of the heap. The sums are no longer valid. */
public final class MemoryLimitException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isTemporary;

  public MemoryLimitException(long maxByteSize) {
    this(maxByteSize, false);
  }

  /** {@code isTemporary} says that requests in progress have lowered {@code maxByteSize}. */
  public MemoryLimitException(long maxByteSize, boolean isTemporary) {
    super(
        "a tier exceeds the %d MiB of the coordinator's heap that are left for it"
            .formatted(Math.max(0, maxByteSize) >> 20));
    this.isTemporary = isTemporary;
  }

  public boolean isTemporary() {
    return isTemporary;
  }

  /** Returns the exception of this class that {@code failure} is or wraps. */
  public static Optional<MemoryLimitException> findIn(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .filter(MemoryLimitException.class::isInstance)
        .map(MemoryLimitException.class::cast)
        .findFirst();
  }
}
