package io.bordermine.systemtests.faults;

/** What can happen to a group of processes. */
enum Fault {
  KILL,
  PAUSE,
  PARTITION,
  BLOCK_OUTBOUND,
  BLOCK_INBOUND,
  FULL_DISK,
  OLD_DISK,
  EMPTY_DISK,
  CORRUPT_DISK;

  boolean losesData() {
    return this == OLD_DISK || this == EMPTY_DISK || this == CORRUPT_DISK;
  }
}
