package io.bordermine.site.window;

import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.log.DiskQueue;
import io.bordermine.site.log.StateFile;
import io.bordermine.site.replication.ClockReadings;
import io.bordermine.site.replication.ClockReadings.Source;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a large jump of the site's wall clock, or a large difference from the coordinator's. The
 * last trusted reading is stored, so a restart does not hide a jump.
 */
final class ClockMonitor {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long MAX_JUMP_MILLIS = DAY_MILLIS;

  /** Limits what expires if the site and the coordinator start with the same wrong clock. */
  private static final long MAX_SHUTDOWN_MILLIS = 31 * DAY_MILLIS;

  private static final Duration PERSIST_INTERVAL = Duration.ofMinutes(10);
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockMonitor.class);

  private final EventLoop loop;
  private final ClockReadings clocks;
  private final StateFile file;
  private final DiskQueue queue;
  private State state = State.RESTARTED;

  /** The last trusted reading minus the monotonic clock. It omits the time of a shutdown. */
  private long trustedOffsetMillis;

  private long persistedMillis;

  private enum State {
    /** This process has trusted no reading yet, so a gap may be the time that the node was off. */
    RESTARTED,
    TRUSTED,
    /** The wall clock left the monotonic clock while a process was running. */
    JUMPED
  }

  ClockMonitor(NodeRuntime runtime, ClockReadings clocks) {
    this.clocks = clocks;
    loop = runtime.loop();
    file = new StateFile(runtime.disk(), "clock");
    queue = new DiskQueue(runtime);
    setTrustedMillis(loop.currentTimeMillis());
  }

  /** Reads the stored reading, or takes {@code fallbackMillis} if there is none. */
  void loadReading(long fallbackMillis, Runnable onLoaded) {
    setTrustedMillis(fallbackMillis);
    queue.submitTask(
        () -> Optional.ofNullable(file.readContent()).map(ByteBuffer::wrap),
        content -> {
          content.ifPresent(this::restoreReading);
          onLoaded.run();
        },
        error -> {
          LOGGER.warn("cannot read the stored clock reading: {}", error);
          onLoaded.run();
        });
  }

  private void restoreReading(ByteBuffer content) {
    setTrustedMillis(content.getLong());
    if (content.hasRemaining() && content.get() != 0) {
      state = State.JUMPED;
    }
  }

  void trustReading(long nowMillis) {
    setTrustedMillis(nowMillis);
    clocks.recordTime(Source.TRUSTED, nowMillis);
    enterState(State.TRUSTED);
  }

  /** Returns why the clocks cannot be trusted, or "". */
  String findProblem() {
    long nowMillis = loop.currentTimeMillis();
    if (!isPlausible(nowMillis)) {
      if (mayFollowShutdown(nowMillis) && !hasCoordinatorTime()) {
        return "the node was off, and waits for a coordinator's clock";
      }
      if (state != State.RESTARTED) {
        enterState(State.JUMPED);
      }
      return "the clock moved by %d days; correct it, or an administrator must confirm it with POST clock/confirm"
          .formatted(roundToDays(nowMillis - getTrustedMillis()));
    }
    trustReading(nowMillis);
    long skewMillis =
        Math.abs(clocks.estimateTime(Source.COORDINATOR).orElse(nowMillis) - nowMillis);
    return skewMillis > MAX_JUMP_MILLIS
        ? "the site's clock and the coordinator's differ by %d days"
            .formatted(roundToDays(skewMillis))
        : "";
  }

  private boolean isPlausible(long nowMillis) {
    return Math.abs(nowMillis - getTrustedMillis()) <= MAX_JUMP_MILLIS
        || agreesWith(Source.TRUSTED_BY_PRIMARY, nowMillis)
        || (mayFollowShutdown(nowMillis) && agreesWith(Source.COORDINATOR, nowMillis));
  }

  private boolean mayFollowShutdown(long nowMillis) {
    long gapMillis = nowMillis - getTrustedMillis();
    return state == State.RESTARTED && gapMillis > 0 && gapMillis <= MAX_SHUTDOWN_MILLIS;
  }

  private boolean agreesWith(Source source, long millis) {
    return clocks.estimateTime(source).stream()
        .anyMatch(other -> Math.abs(other - millis) <= MAX_JUMP_MILLIS);
  }

  boolean hasCoordinatorTime() {
    return clocks.estimateTime(Source.COORDINATOR).isPresent();
  }

  /** Returns the earliest of the site's clock, its trusted reading and the coordinator's clock. */
  long getEarliestMillis() {
    long earliest = Math.min(loop.currentTimeMillis(), getTrustedMillis());
    return Math.min(earliest, clocks.estimateTime(Source.COORDINATOR).orElse(earliest));
  }

  /**
   * Returns the median of the primary's, the replica's and the coordinator's clocks, which one
   * wrong clock cannot move. The trusted reading decides where the site's two clocks contradict the
   * coordinator's, because they may share a fault, and between the two while it is unknown. It also
   * decides if all three differ, because a reading may be from before the correction of its clock.
   */
  long estimateCurrentMillis() {
    long own = loop.currentTimeMillis();
    long replica = clocks.estimateTime(Source.REPLICA).orElse(own);
    OptionalLong coordinator = clocks.estimateTime(Source.COORDINATOR);
    if (coordinator.isEmpty()) {
      long millis = agreesWith(Source.REPLICA, own) ? own : selectNearerToTrusted(own, replica);
      // An early date would expire the batch as soon as the clocks are corrected.
      return millis < getTrustedMillis() - MAX_JUMP_MILLIS ? getTrustedMillis() : millis;
    }
    if (!agreesWith(Source.REPLICA, own)
        && !agreesWith(Source.COORDINATOR, own)
        && !agreesWith(Source.COORDINATOR, replica)) {
      return selectNearerToTrusted(selectNearerToTrusted(own, replica), coordinator.getAsLong());
    }
    long median = clocks.computeMedianMillis();
    return agreesWith(Source.COORDINATOR, median)
        ? median
        : selectNearerToTrusted(median, coordinator.getAsLong());
  }

  private long selectNearerToTrusted(long firstMillis, long secondMillis) {
    long trusted = getTrustedMillis();
    return Math.abs(firstMillis - trusted) <= Math.abs(secondMillis - trusted)
        ? firstMillis
        : secondMillis;
  }

  private void enterState(State next) {
    long trustedMillis = getTrustedMillis();
    if (next != state || Math.abs(trustedMillis - persistedMillis) >= PERSIST_INTERVAL.toMillis()) {
      state = next;
      persistedMillis = trustedMillis;
      ByteBuffer content = ByteBuffer.allocate(Long.BYTES + 1).putLong(trustedMillis);
      content.put((byte) (next == State.JUMPED ? 1 : 0));
      queue.submitAction(
          () -> file.writeContent(content.array()),
          () -> {},
          error -> LOGGER.warn("cannot store the clock reading: {}", error));
    }
  }

  private long getTrustedMillis() {
    return trustedOffsetMillis + clocks.getMonotonicMillis();
  }

  private void setTrustedMillis(long millis) {
    trustedOffsetMillis = millis - clocks.getMonotonicMillis();
  }

  private static long roundToDays(long millis) {
    return Math.round((double) millis / DAY_MILLIS);
  }
}
