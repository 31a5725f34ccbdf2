package io.bordermine.coordinator.state.raft;

import io.bordermine.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.OptionalLong;

/** Tests that a coordinator's disk takes a write, and times its sync. */
final class DiskProbe {
  static final String FILE_NAME = "write-probe.tmp";

  private static final int PROBE_BYTES = 4 << 10;

  private final Disk disk;
  private volatile OptionalLong syncStartNanos = OptionalLong.empty();
  private volatile long lastSyncNanos;

  DiskProbe(Disk disk) {
    this.disk = disk;
  }

  /** Blocks. Calls must not overlap. */
  void probeDisk() throws IOException {
    try (Disk.File file = disk.open(FILE_NAME)) {
      file.write(0, ByteBuffer.allocate(PROBE_BYTES));
      long startNanos = System.nanoTime();
      syncStartNanos = OptionalLong.of(startNanos);
      file.sync();
      lastSyncNanos = System.nanoTime() - startNanos;
      // The next probe must allocate its block again, or it would pass at a quota.
      file.truncate(0);
    } finally {
      syncStartNanos = OptionalLong.empty();
    }
  }

  /**
   * Returns the duration of the last sync, or of the running one if that is longer. Thread-safe.
   */
  Duration getSyncDuration() {
    long nowNanos = System.nanoTime();
    return Duration.ofNanos(Math.max(lastSyncNanos, nowNanos - syncStartNanos.orElse(nowNanos)));
  }
}
