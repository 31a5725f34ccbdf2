package io.bordermine.site.window;

import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.log.files.DiskQueue;
import io.bordermine.site.log.files.StateFile;
import io.bordermine.site.log.index.RetainedDate;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures by the monotonic clock how long this copy has served while a retained date was due for
 * its purge. A crash or an old or empty disk only lowers the result. Confined to the event loop.
 */
final class RetentionTimer {
  private static final int ENTRY_BYTES = 2 * Long.BYTES;
  private static final Duration PERSIST_INTERVAL = Duration.ofMinutes(10);
  private static final Logger LOGGER = LoggerFactory.getLogger(RetentionTimer.class);

  private final EventLoop loop;
  private final StateFile file;
  private final DiskQueue queue;

  /** By {@link RetainedDate#version}, so that a date starts at 0 whenever it gains a batch. */
  private Map<Long, Long> elapsedMillis = new HashMap<>();

  private boolean loadRequested;
  private boolean loaded;
  private long lastMillis;
  private long unstoredMillis;

  RetentionTimer(NodeRuntime runtime) {
    loop = runtime.loop();
    file = new StateFile(runtime.disk(), "retention");
    queue = new DiskQueue(runtime);
  }

  /** Adds the time since the last call to those of {@code dates} that were due then too. */
  void advanceTime(List<RetainedDate> dates) {
    if (!loaded) {
      loadTimes();
      return;
    }
    long nowMillis = loop.getUptimeMillis();
    long stepMillis = nowMillis - lastMillis;
    lastMillis = nowMillis;
    Map<Long, Long> advanced = new HashMap<>();
    for (RetainedDate date : dates) {
      advanced.put(
          date.version(), elapsedMillis.getOrDefault(date.version(), -stepMillis) + stepMillis);
    }
    elapsedMillis = advanced;
    unstoredMillis += stepMillis;
    if (!dates.isEmpty() && unstoredMillis >= PERSIST_INTERVAL.toMillis()) {
      storeTimes();
    }
  }

  /** Omits the time since the last call, during which the copy did not serve. */
  void skipTime() {
    lastMillis = loop.getUptimeMillis();
  }

  Duration getElapsedTime(RetainedDate date) {
    return Duration.ofMillis(elapsedMillis.getOrDefault(date.version(), 0L));
  }

  private void loadTimes() {
    if (loadRequested) {
      return;
    }
    loadRequested = true;
    queue.submitTask(
        () -> {
          byte[] content = file.readContent();
          return ByteBuffer.wrap(content == null ? new byte[0] : content);
        },
        content -> {
          while (content.remaining() >= ENTRY_BYTES) {
            elapsedMillis.put(content.getLong(), content.getLong());
          }
          startCounting();
        },
        error -> {
          LOGGER.warn("cannot read the retention times, which restart at 0: {}", error);
          startCounting();
        });
  }

  private void startCounting() {
    loaded = true;
    skipTime();
  }

  private void storeTimes() {
    unstoredMillis = 0;
    ByteBuffer content = ByteBuffer.allocate(elapsedMillis.size() * ENTRY_BYTES);
    elapsedMillis.forEach((version, millis) -> content.putLong(version).putLong(millis));
    queue.submitAction(
        () -> file.writeContent(content.array()),
        () -> {},
        error -> LOGGER.warn("cannot store the retention times: {}", error));
  }
}
