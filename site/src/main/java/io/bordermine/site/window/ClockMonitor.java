package io.bordermine.site.window;

import io.bordermine.runtime.Disk;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.log.files.DiskQueue;
import io.bordermine.site.log.files.StateFile;
import io.bordermine.site.replication.ClockReadings;
import io.bordermine.site.replication.ClockReadings.Source;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a large jump of the site's wall clock, or a large difference from the coordinator's. The
 * last trusted reading is stored, so a restart does not hide a jump. A gap after it is accepted
 * only if a clock that kept running, or an administrator, vouches for it; see
 * journal/decisions/running-clocks.md.
 */
final class ClockMonitor {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long MAX_JUMP_MILLIS = DAY_MILLIS;

  private static final byte FORMAT_VERSION = 4;
  private static final int CONTENT_BYTES = 3 * Long.BYTES + 2;
  private static final Duration PERSIST_INTERVAL = Duration.ofMinutes(10);
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockMonitor.class);

  private final EventLoop loop;
  private final ClockReadings clocks;
  private final StateFile file;

  /** The trusted reading minus the uptime. It tells a restart after a jump from a shutdown. */
  private final @Nullable StateFile memoryFile;

  private final DiskQueue queue;
  private State state = State.RESTARTED;

  /** The last trusted reading minus the monotonic clock. It omits the time of a shutdown. */
  private long trustedOffsetMillis;

  /** Whether a coordinator's clock or an administrator has agreed with the trusted reading. */
  private boolean confirmed;

  /**
   * Whether the trusted reading is an earlier process's, and so no evidence against a later time.
   */
  private boolean predatesRestart;

  /** Whether the reading follows the coordinator's clock, at a site without a window. */
  private boolean followsCoordinator;

  /** Whether the trusted reading has a source other than this process's first reading. */
  private boolean hasReading;

  private boolean rebooted = true;
  private LeaderAnchor anchor = new LeaderAnchor(0, 0);
  private long persistedMillis;
  private State persistedState = State.RESTARTED;
  private LeaderAnchor persistedAnchor = anchor;

  /** The trusted time minus the reading of the leader's monotonic clock {@code uptimeId}. */
  private record LeaderAnchor(long uptimeId, long offsetMillis) {
    boolean isNear(LeaderAnchor other) {
      return uptimeId == other.uptimeId
          && Math.abs(offsetMillis - other.offsetMillis) < PERSIST_INTERVAL.toMillis();
    }
  }

  private record StoredReadings(byte @Nullable [] disk, byte @Nullable [] memory) {}

  private enum State {
    /** This process has trusted no reading yet, so a gap may be the time that the node was off. */
    RESTARTED,
    TRUSTED,
    /** The wall clock left the monotonic clock while a process was running. */
    JUMPED
  }

  ClockMonitor(NodeRuntime runtime, @Nullable Disk memory, ClockReadings clocks) {
    this.clocks = clocks;
    loop = runtime.loop();
    file = new StateFile(runtime.disk(), "clock");
    memoryFile = memory == null ? null : new StateFile(memory, file.name());
    queue = new DiskQueue(runtime);
    setTrustedMillis(loop.currentTimeMillis());
  }

  /** Reads the stored reading, unless this process has followed the leader's clock. */
  void loadReading(Runnable onLoaded) {
    if (followsCoordinator) {
      trustReading(getTrustedMillis(), true);
      onLoaded.run();
      return;
    }
    predatesRestart = true;
    queue.submitTask(
        () ->
            new StoredReadings(
                file.readContent(), memoryFile == null ? null : memoryFile.readContent()),
        readings -> {
          restoreReading(readings);
          onLoaded.run();
        },
        error -> {
          LOGGER.warn("cannot read the stored clock reading: {}", error);
          onLoaded.run();
        });
  }

  private void restoreReading(StoredReadings readings) {
    if (readings.disk != null) {
      ByteBuffer content = ByteBuffer.wrap(readings.disk);
      setTrustedMillis(content.getLong());
      if (content.hasRemaining() && content.get() != 0) {
        state = State.JUMPED;
        predatesRestart = false;
      }
      // Format 1 has no version, and may hold a reading that no other clock has confirmed.
      confirmed = content.hasRemaining();
      if (confirmed && content.get() == FORMAT_VERSION) {
        anchor = new LeaderAnchor(content.getLong(), content.getLong());
      }
    }
    if (readings.memory != null) {
      setTrustedMillis(ByteBuffer.wrap(readings.memory).getLong() + loop.getUptimeMillis());
      confirmed = true;
      rebooted = false;
    }
    hasReading = readings.disk != null || readings.memory != null;
    publishReading();
  }

  boolean hasReading() {
    return hasReading;
  }

  /**
   * Gives a node without a stored reading the other copy's. The time of the last record, {@code
   * lastWriteMillis}, is worse evidence, because it may follow a jump.
   */
  void initializeReading(long lastWriteMillis) {
    OptionalLong peerMillis = clocks.estimateTime(Source.PEER_TRUSTED);
    setTrustedMillis(peerMillis.orElse(lastWriteMillis));
    confirmed = peerMillis.isPresent();
    hasReading = true;
    enterState(State.RESTARTED);
  }

  /** Replaces {@link #findProblem} at a site without a window, where no jump needs a decision. */
  void followCoordinator() {
    long nowMillis = loop.currentTimeMillis();
    if (agreesWith(Source.COORDINATOR, nowMillis)) {
      setTrustedMillis(nowMillis);
      followsCoordinator = true;
      // A window may be enabled while this process restarts.
      updateAnchor(nowMillis);
      storeReading(State.TRUSTED);
    }
  }

  void trustReading(long nowMillis, boolean isConfirmed) {
    setTrustedMillis(nowMillis);
    confirmed = isConfirmed;
    hasReading = true;
    predatesRestart = false;
    updateAnchor(nowMillis);
    enterState(State.TRUSTED);
  }

  private void updateAnchor(long nowMillis) {
    if (clocks.getLeaderUptimeId() != 0) {
      long uptimeMillis = clocks.estimateTime(Source.LEADER_UPTIME).orElseThrow();
      anchor = new LeaderAnchor(clocks.getLeaderUptimeId(), nowMillis - uptimeMillis);
    }
  }

  /** Returns why the clocks cannot be trusted, or "". */
  String findProblem(boolean isPrimary) {
    long nowMillis = loop.currentTimeMillis();
    if (!isNearTrusted(nowMillis) && !isVouchedFor(nowMillis, isPrimary)) {
      if (mayFollowShutdown(nowMillis) && !hasCoordinatorTime()) {
        return "the node was off, and waits for a coordinator's clock";
      }
      if (state != State.RESTARTED || !rebooted) {
        // The coordinator's clock may have arrived only after the last accepted reading.
        confirmed |= state == State.TRUSTED && agreesWith(Source.COORDINATOR, getTrustedMillis());
        enterState(State.JUMPED);
      }
      return "the clock moved by %d days, and no running clock vouches for that; correct it, or an administrator must confirm it with POST clock/confirm"
          .formatted(roundToDays(nowMillis - getTrustedMillis()));
    }
    // The two copies may share a wrong time server, so the replica confirms no first reading.
    boolean peerConfirms =
        confirmed
            && (agreesWith(Source.REPLICA, nowMillis)
                || agreesWith(Source.PEER_TRUSTED, nowMillis));
    trustReading(nowMillis, peerConfirms || agreesWith(Source.COORDINATOR, nowMillis));
    long skewMillis =
        Math.abs(clocks.estimateTime(Source.COORDINATOR).orElse(nowMillis) - nowMillis);
    return skewMillis > MAX_JUMP_MILLIS
        ? "the site's clock and the coordinator's differ by %d days"
            .formatted(roundToDays(skewMillis))
        : "";
  }

  /** A primary that has kept running has better evidence than the other copy's reading. */
  private boolean isVouchedFor(long nowMillis, boolean isPrimary) {
    return (anchor.uptimeId != 0
            && anchor.uptimeId == clocks.getLeaderUptimeId()
            && agreesWith(Source.LEADER_UPTIME, nowMillis - anchor.offsetMillis))
        || ((!isPrimary || state == State.RESTARTED) && agreesWith(Source.PEER_TRUSTED, nowMillis));
  }

  private boolean isNearTrusted(long millis) {
    return Math.abs(millis - getTrustedMillis()) <= MAX_JUMP_MILLIS;
  }

  private boolean mayFollowShutdown(long nowMillis) {
    return state == State.RESTARTED && rebooted && nowMillis > getTrustedMillis();
  }

  private boolean agreesWith(Source source, long millis) {
    return clocks.estimateTime(source).stream()
        .anyMatch(other -> Math.abs(other - millis) <= MAX_JUMP_MILLIS);
  }

  private boolean hasCoordinatorTime() {
    return clocks.estimateTime(Source.COORDINATOR).isPresent();
  }

  /** Returns the earliest of the site's clock, its trusted reading and the coordinator's clock. */
  long getEarliestMillis() {
    long earliest = Math.min(loop.currentTimeMillis(), getTrustedMillis());
    return Math.min(earliest, clocks.estimateTime(Source.COORDINATOR).orElse(earliest));
  }

  /** The current time. The two values differ if nothing tells which clock is right. */
  record Estimate(long minMillis, long maxMillis) {}

  Estimate estimateCurrentTime() {
    long own = loop.currentTimeMillis();
    long replica = clocks.estimateTime(Source.REPLICA).orElse(own);
    OptionalLong coordinator = clocks.estimateTime(Source.COORDINATOR);
    OptionalLong agreed = clocks.estimateTime(Source.AGREED);
    long millis;
    if (coordinator.isPresent()) {
      if (!canSelectAmongThreeClocks(own, replica)) {
        return new Estimate(
            Math.min(coordinator.getAsLong(), Math.min(own, replica)),
            Math.max(coordinator.getAsLong(), Math.max(own, replica)));
      }
      millis = selectAmongThreeClocks(own, replica, coordinator.getAsLong());
    } else if (clocks.agreesWithReplica()) {
      millis = own;
    } else if (agreed.isPresent()) {
      millis = selectNearer(agreed.getAsLong(), own, replica);
    } else if (confirmed && isSetBack(Math.min(own, replica))) {
      millis = Math.max(own, replica);
    } else {
      return new Estimate(Math.min(own, replica), Math.max(own, replica));
    }
    // An early date would expire the batch as soon as the clocks are corrected.
    if (confirmed && isSetBack(millis) && (coordinator.isEmpty() || isSetBack(own))) {
      millis = getTrustedMillis();
    }
    return new Estimate(millis, millis);
  }

  /** If no two clocks agree, the coordinator's reading may predate a correction of its clock. */
  private boolean canSelectAmongThreeClocks(long own, long replica) {
    return confirmed
        || followsCoordinator
        || Math.abs(own - replica) <= MAX_JUMP_MILLIS
        || agreesWith(Source.COORDINATOR, own)
        || agreesWith(Source.COORDINATOR, replica);
  }

  private boolean isSetBack(long millis) {
    return millis < getTrustedMillis() - MAX_JUMP_MILLIS;
  }

  /**
   * Returns the median, which one wrong clock cannot move. The trusted reading decides where the
   * site's two clocks contradict the coordinator's, because they may share a fault. It also decides
   * if all three differ, because a reading may be from before the correction of its clock.
   */
  private long selectAmongThreeClocks(long own, long replica, long coordinator) {
    long median = clocks.computeMedianMillis();
    if (!confirmed && !followsCoordinator) {
      return median;
    }
    long trusted = getTrustedMillis();
    if (!agreesWith(Source.REPLICA, own)
        && !agreesWith(Source.COORDINATOR, own)
        && !agreesWith(Source.COORDINATOR, replica)) {
      return selectNearer(trusted, selectNearer(trusted, own, replica), coordinator);
    }
    return agreesWith(Source.COORDINATOR, median) || (predatesRestart && median > trusted)
        ? median
        : selectNearer(trusted, median, coordinator);
  }

  private static long selectNearer(long targetMillis, long firstMillis, long secondMillis) {
    return Math.abs(firstMillis - targetMillis) <= Math.abs(secondMillis - targetMillis)
        ? firstMillis
        : secondMillis;
  }

  private void enterState(State next) {
    state = next;
    publishReading();
    if (confirmed) {
      storeReading(next);
    }
  }

  private void storeReading(State next) {
    long trustedMillis = getTrustedMillis();
    if (next != persistedState
        || !anchor.isNear(persistedAnchor)
        || Math.abs(trustedMillis - persistedMillis) >= PERSIST_INTERVAL.toMillis()) {
      persistedState = next;
      persistedMillis = trustedMillis;
      persistedAnchor = anchor;
      ByteBuffer content = ByteBuffer.allocate(CONTENT_BYTES).putLong(trustedMillis);
      content.put((byte) (next == State.JUMPED ? 1 : 0)).put(FORMAT_VERSION);
      content.putLong(anchor.uptimeId).putLong(anchor.offsetMillis);
      long bootMillis = trustedMillis - loop.getUptimeMillis();
      queue.submitAction(
          () -> {
            try {
              file.writeContent(content.array());
            } finally {
              if (memoryFile != null) {
                memoryFile.overwriteContent(
                    ByteBuffer.allocate(Long.BYTES).putLong(bootMillis).array());
              }
            }
          },
          () -> {},
          error -> LOGGER.warn("cannot store the clock reading: {}", error));
    }
  }

  private void publishReading() {
    if (confirmed) {
      clocks.recordTime(Source.TRUSTED, getTrustedMillis());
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
