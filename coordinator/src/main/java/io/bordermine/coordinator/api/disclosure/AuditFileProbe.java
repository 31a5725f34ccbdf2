package io.bordermine.coordinator.api.disclosure;

import io.bordermine.runtime.health.DiskHealth;
import io.bordermine.runtime.health.DiskMonitor;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Reports the calls on the audit log to the disk's health, and tests the file, because a follower
 * appends no line that would show a failure or a recovery. Thread-safe.
 */
final class AuditFileProbe {
  private static final int PROBE_BYTES = 4 << 10;

  private final DiskHealth health;
  private final Path file;
  private final Object appendLock;
  private volatile boolean hasFailedAppend;

  /** No line is written while a thread holds {@code appendLock}. */
  AuditFileProbe(DiskMonitor disk, Path file, Object appendLock) {
    health = disk.getHealth();
    this.file = file;
    this.appendLock = appendLock;
    disk.addCheck(this::probeFile);
  }

  DiskHealth.RunningCall startAppend() {
    return health.startCall(DiskHealth.CallKind.SYNC);
  }

  void recordFailure(IOException failure) {
    hasFailedAppend = true;
    health.recordFailure("cannot append to " + file + ": " + failure.getMessage());
  }

  /** An intact file is only opened, so that a program that follows it sees no change. */
  private void probeFile() throws IOException {
    synchronized (appendLock) {
      if (hasFailedAppend || Files.exists(file)) {
        try (var _ = startAppend();
            var output = new RandomAccessFile(file.toFile(), "rw")) {
          if (hasFailedAppend) {
            repeatAppend(output);
            hasFailedAppend = false;
          }
        }
      }
    }
  }

  /** Makes the calls of an append. A crash leaves only spaces, which JSON permits. */
  private static void repeatAppend(RandomAccessFile output) throws IOException {
    long length = output.length();
    try {
      output.seek(length);
      output.writeBytes(" ".repeat(PROBE_BYTES));
      output.getChannel().force(false);
      output.seek(length);
      output.readByte();
    } finally {
      output.setLength(length);
    }
  }
}
