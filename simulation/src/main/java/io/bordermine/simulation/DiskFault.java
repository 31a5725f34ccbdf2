package io.bordermine.simulation;

/** What a {@link SimulatedDisk} does to every call of one kind. Writes include syncs. */
public enum DiskFault {
  NONE,
  FAILED_READS,
  FAILED_WRITES,
  BLOCKED_READS,
  BLOCKED_WRITES,
  BLOCKED_SYNCS;

  boolean blocksCalls() {
    return this == BLOCKED_READS || this == BLOCKED_WRITES || this == BLOCKED_SYNCS;
  }
}
