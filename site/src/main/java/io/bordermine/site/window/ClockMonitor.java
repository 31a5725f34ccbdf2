package io.bordermine.site.window;

import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.log.DiskQueue;
import io.bordermine.site.log.StateFile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a large jump of the site's wall clock, or a large difference from the coordinator's. The
 * last trusted reading is stored, so a restart does not hide a jump; a long shutdown cannot be told
 * from one.
 */
final class ClockMonitor {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final Duration MAX_JUMP = Duration.ofHours(24);
  private static final Duration PERSIST_INTERVAL = Duration.ofMinutes(10);
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockMonitor.class);

  private final EventLoop loop;
  private final StateFile file;
  private final DiskQueue queue;
  private boolean hasReading;
  private long trustedMillis;
  private long persistedMillis;

  /** The coordinator's wall clock minus this process's monotonic clock. */
  private OptionalLong coordinatorOffsetMillis = OptionalLong.empty();

  ClockMonitor(NodeRuntime runtime) {
    loop = runtime.loop();
    file = new StateFile(runtime.disk(), "clock");
    queue = new DiskQueue(runtime);
  }

  /** Reads the stored reading, or takes {@code fallbackMillis} if there is none. */
  void loadReading(long fallbackMillis, Runnable onLoaded) {
    hasReading = true;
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
          LOGGER.warn("cannot read the stored clock reading: {}", error);
          onLoaded.run();
        });
  }

  /** Returns a description of the jump to {@code nowMillis}, or trusts it and returns "". */
  private String checkReading(long nowMillis) {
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
          error -> LOGGER.warn("cannot store the clock reading: {}", error));
    }
  }

  void observeCoordinatorTime(long millis) {
    coordinatorOffsetMillis = OptionalLong.of(millis - getMonotonicMillis());
  }

  boolean hasCoordinatorTime() {
    return coordinatorOffsetMillis.isPresent();
  }

  /** Returns why the clocks cannot be trusted, or "". */
  String findProblem() {
    long nowMillis = loop.currentTimeMillis();
    String jump = checkReading(nowMillis);
    long skewMillis = Math.abs(getCoordinatorMillis().orElse(nowMillis) - nowMillis);
    return jump.isEmpty() && skewMillis > MAX_JUMP.toMillis()
        ? "the site's clock and the coordinator's differ by %d days"
            .formatted(Math.round((double) skewMillis / DAY_MILLIS))
        : jump;
  }

  /** Returns today by the site's clock, its last trusted reading and the coordinator's clock. */
  LongSummaryStatistics summarizeDays() {
    long nowMillis = loop.currentTimeMillis();
    return LongStream.of(
            nowMillis,
            hasReading ? trustedMillis : nowMillis,
            getCoordinatorMillis().orElse(nowMillis))
        .map(millis -> Math.floorDiv(millis, DAY_MILLIS))
        .summaryStatistics();
  }

  private OptionalLong getCoordinatorMillis() {
    return coordinatorOffsetMillis.stream().map(offset -> offset + getMonotonicMillis()).findAny();
  }

  private long getMonotonicMillis() {
    return loop.nanoTime() / 1_000_000;
  }
}
