package io.bordermine.coordinator.engine.policy;

/** The lifecycle of a tier. */
public enum TierState {
  /** It has not yet converged at its support, and gives only estimates. */
  BUILDING,
  /** It answers queries, and grows in place when necessary. */
  SERVING,
  CLOSED;

  /** Returns {@code next}, or throws if the lifecycle does not allow it. */
  public TierState moveTo(TierState next) {
    if (next.compareTo(this) <= 0) {
      throw new IllegalStateException("a tier cannot move from " + this + " to " + next);
    }
    return next;
  }
}
