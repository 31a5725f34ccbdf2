package io.bordermine.site.window;

import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.log.DiskQueue;
import io.bordermine.site.log.StateFile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a large jump of the site's wall clock. The last trusted reading is stored, so a restart
 * does not hide a jump; a long shutdown cannot be told from one.
 */
final class ClockMonitor {
  static final Duration MAX_JUMP = Duration.ofHours(24);
  private static final Duration PERSIST_INTERVAL = Duration.ofMinutes(10);
  private static final Logger LOG = LoggerFactory.getLogger(ClockMonitor.class);

  private final StateFile file;
  private final DiskQueue queue;
  private long trustedMillis;
  private long persistedMillis;

  ClockMonitor(NodeRuntime runtime) {
    file = new StateFile(runtime.disk(), "clock");
    queue = new DiskQueue(runtime);
  }

  /** Reads the stored reading, or takes {@code fallbackMillis} if there is none. */
  void loadReading(long fallbackMillis, Runnable onLoaded) {
    trustedMillis = fallbackMillis;
    queue.submitTask(
        () -> {
          byte[] content = file.readContent();
          return content == null ? fallbackMillis : ByteBuffer.wrap(content).getLong();
        },
        millis -> {
          trustedMillis = millis;
          onLoaded.run();
        },
        error -> {
          LOG.warn("cannot read the stored clock reading: {}", error);
          onLoaded.run();
        });
  }

  /** Returns a description of the jump to {@code nowMillis}, or trusts it and returns "". */
  String checkReading(long nowMillis) {
    if (Math.abs(nowMillis - trustedMillis) > MAX_JUMP.toMillis()) {
      return "the clock moved from %s, and an operator must confirm it"
          .formatted(Instant.ofEpochMilli(trustedMillis));
    }
    trustReading(nowMillis);
    return "";
  }

  void trustReading(long nowMillis) {
    trustedMillis = nowMillis;
    if (Math.abs(nowMillis - persistedMillis) >= PERSIST_INTERVAL.toMillis()) {
      persistedMillis = nowMillis;
      queue.submitAction(
          () -> file.writeContent(ByteBuffer.allocate(Long.BYTES).putLong(nowMillis).array()),
          () -> {},
          error -> LOG.warn("cannot store the clock reading: {}", error));
    }
  }

  long getTrustedMillis() {
    return trustedMillis;
  }
}
