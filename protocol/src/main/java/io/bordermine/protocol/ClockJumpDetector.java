package io.bordermine.protocol;

import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.protocol.wire.ClockJump;
import io.bordermine.protocol.wire.ClockReport;
import io.bordermine.protocol.wire.Heartbeat;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the leaders' wall clocks with this machine's uptime, and shares their forward jumps with
 * the other nodes. A site that has rebooted would take one for its shutdown. Confined to the event
 * loop. See journal/bug-l50-jump-known-to-another-node.md.
 *
 * <p>An <em>offset</em> is a wall-clock reading minus the uptime.
 */
public final class ClockJumpDetector {
  private static final long MAX_JUMP_MILLIS = Duration.ofDays(1).toMillis();

  /** A site accepts no shutdown that began before so old a jump. */
  private static final long MAX_JUMP_AGE_MILLIS = Duration.ofDays(32).toMillis();

  private static final int MAX_JUMP_COUNT = 32;

  /** Covers a reconnection, and a report's round trip through an aggregator and the leader. */
  private static final long REPORT_TIMEOUT_MILLIS = Duration.ofSeconds(30).toMillis();

  /** A leader announces its time every 5 s, so a longer gap was an outage. */
  private static final long MAX_READING_GAP_MILLIS = Duration.ofSeconds(6).toMillis();

  private static final long STORE_INTERVAL_MILLIS = Duration.ofMinutes(1).toMillis();
  private static final String FILE_NAME = "leader-clock";
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockJumpDetector.class);

  private final EventLoop loop;
  private final @Nullable Disk memory;
  private final List<Jump> jumps = new ArrayList<>();
  private @Nullable Long leaderOffsetMillis;

  /** The leaders' offset. Only this node's own wall clock sets it, or moves it by over a day. */
  private @Nullable Long agreedOffsetMillis;

  /** Some node has seen the clock with the agreed offset run without a jump since this reading. */
  private long steadySinceMillis = Long.MAX_VALUE;

  private long readingUptimeMillis;
  private long disagreementMillis;
  private long reportWaitMillis;
  private boolean jumpReceived;
  private ClockReport announcedReport = ClockReport.getDefaultInstance();
  private ClockReport storedReport = ClockReport.getDefaultInstance();

  /** The offset and the reading that the leader's clock had before a jump. */
  private record Jump(long offsetMillis, long timeMillis) {}

  /** Reads what an earlier process has left in {@code memory}, whose files end with a reboot. */
  public ClockJumpDetector(EventLoop loop, @Nullable Disk memory) {
    this.loop = loop;
    this.memory = memory;
    loadReport();
  }

  /** Records the leader's time and the report in {@code plans}. */
  public void recordPlans(ActivePlans plans) {
    announcedReport = plans.getClockReport();
    recordLeaderReport(announcedReport.toBuilder().setTimeMillis(plans.getTimeMillis()).build());
  }

  /** Records {@code plans}, and returns them with this node's report if a child needs that. */
  public ActivePlans relayPlans(ActivePlans plans) {
    recordPlans(plans);
    ActivePlans.Builder relayed = plans.toBuilder();
    if (jumpReceived || plans.hasClockReport() || !jumps.isEmpty()) {
      createReport().ifPresent(relayed::setClockReport);
    }
    jumpReceived = false;
    return relayed.build();
  }

  /** Adds this node's report to {@code heartbeat} if it adds or refutes a jump at the parent. */
  public Heartbeat.Builder describeClock(Heartbeat.Builder heartbeat) {
    createReport()
        .filter(report ->
            report.getJumpsCount() > announcedReport.getJumpsCount()
                || announcedReport.getJumpsList().stream()
                    .anyMatch(jump -> refutesJump(report, jump.getTimeBeforeMillis())))
        .ifPresent(heartbeat::setClockReport);
    return heartbeat;
  }

  /** Returns what this node knows of the leader's clock; empty before its first reading. */
  public Optional<ClockReport> createReport() {
    return Optional.ofNullable(leaderOffsetMillis)
        .map(offset -> encodeReport(offset, loop.getUptimeMillis()).build());
  }

  /** Takes {@code report.time_millis} as a reading of the leader's clock, and merges the rest. */
  public void recordLeaderReport(ClockReport report) {
    long uptimeMillis = loop.getUptimeMillis();
    long offsetMillis = report.getTimeMillis() - uptimeMillis;
    long elapsedMillis = Math.min(uptimeMillis - readingUptimeMillis, MAX_READING_GAP_MILLIS);
    reportWaitMillis =
        isNear(leaderOffsetMillis, offsetMillis) ? reportWaitMillis + elapsedMillis : 0;
    readingUptimeMillis = uptimeMillis;
    leaderOffsetMillis = offsetMillis;
    if (agreedOffsetMillis != null && offsetMillis - agreedOffsetMillis > MAX_JUMP_MILLIS) {
      addJump(new Jump(agreedOffsetMillis, agreedOffsetMillis + uptimeMillis));
    }
    boolean steady = isNear(agreedOffsetMillis, offsetMillis);
    if (steady || isNear(loop.currentTimeMillis(), report.getTimeMillis())) {
      steadySinceMillis =
          Math.min(steady ? steadySinceMillis : Long.MAX_VALUE, report.getTimeMillis());
      agreedOffsetMillis = offsetMillis;
      disagreementMillis = 0;
      jumps.removeIf(jump -> offsetMillis - jump.offsetMillis <= MAX_JUMP_MILLIS);
    } else {
      disagreementMillis += elapsedMillis;
      if (disagreementMillis > MAX_JUMP_MILLIS) {
        // A clock that missed the correction of a jump must not refute the repetition of that jump.
        steadySinceMillis = Long.MAX_VALUE;
      }
    }
    mergeReport(report);
  }

  /** Merges the report of another node, unless it describes another clock than the leader's. */
  public void mergeReport(ClockReport report) {
    long uptimeMillis = loop.getUptimeMillis();
    long offsetMillis = report.getTimeMillis() - uptimeMillis;
    if (!isNear(leaderOffsetMillis, offsetMillis)) {
      return;
    }
    for (ClockJump jump : report.getJumpsList()) {
      jumpReceived = true;
      addJump(new Jump(offsetMillis - jump.getLengthMillis(), jump.getTimeBeforeMillis()));
    }
    if (report.hasSteadySinceMillis() && isNear(agreedOffsetMillis, offsetMillis)) {
      steadySinceMillis = Math.min(steadySinceMillis, report.getSteadySinceMillis());
    }
    jumps.removeIf(jump ->
        refutesJump(report, jump.timeMillis)
            || isRefuted(jump)
            || jump.offsetMillis + uptimeMillis - jump.timeMillis > MAX_JUMP_AGE_MILLIS);
    storeReport(uptimeMillis);
  }

  /** Returns whether another node may yet report or refute a jump of the leader's clock. */
  public boolean isAwaitingReports() {
    return leaderOffsetMillis != null && reportWaitMillis < REPORT_TIMEOUT_MILLIS;
  }

  /** Returns whether a clock that has shown {@code readingMillis} has jumped to the leader's. */
  public boolean hasJumpedSince(long readingMillis) {
    return createReport().stream()
        .anyMatch(report ->
            report.getJumpsList().stream()
                .anyMatch(jump -> precedesJump(readingMillis, jump, report.getTimeMillis())));
  }

  /** A site's clock may follow the leader's days later, so its reading may be a skipped one. */
  private static boolean precedesJump(long readingMillis, ClockJump jump, long nowMillis) {
    return readingMillis <= jump.getTimeBeforeMillis() + MAX_JUMP_MILLIS
        || (readingMillis <= nowMillis - jump.getLengthMillis() + MAX_JUMP_MILLIS
            && readingMillis
                < jump.getTimeBeforeMillis() + jump.getLengthMillis() - MAX_JUMP_MILLIS);
  }

  private void addJump(Jump jump) {
    if (jumps.size() < MAX_JUMP_COUNT
        && !isRefuted(jump)
        && jumps.stream().noneMatch(known -> isNear(known.offsetMillis, jump.offsetMillis))) {
      jumps.add(jump);
      reportWaitMillis = 0;
    }
  }

  private boolean isRefuted(Jump jump) {
    return leaderOffsetMillis != null
        && isNear(agreedOffsetMillis, leaderOffsetMillis)
        && jump.timeMillis >= steadySinceMillis;
  }

  private static boolean refutesJump(ClockReport report, long timeBeforeMillis) {
    return report.hasSteadySinceMillis() && timeBeforeMillis >= report.getSteadySinceMillis();
  }

  private static boolean isNear(@Nullable Long firstMillis, long secondMillis) {
    return firstMillis != null && Math.abs(firstMillis - secondMillis) <= MAX_JUMP_MILLIS;
  }

  private ClockReport.Builder encodeReport(long offsetMillis, long uptimeMillis) {
    ClockReport.Builder report =
        ClockReport.newBuilder().setTimeMillis(offsetMillis + uptimeMillis);
    for (Jump jump : jumps) {
      long lengthMillis = offsetMillis - jump.offsetMillis;
      if (lengthMillis > MAX_JUMP_MILLIS) {
        report.addJumps(
            ClockJump.newBuilder()
                .setTimeBeforeMillis(jump.timeMillis)
                .setLengthMillis(lengthMillis));
      }
    }
    return isNear(agreedOffsetMillis, offsetMillis)
        ? report.setSteadySinceMillis(steadySinceMillis)
        : report;
  }

  private void loadReport() {
    try {
      if (memory == null || !memory.listFiles().contains(FILE_NAME)) {
        return;
      }
      try (Disk.File file = memory.open(FILE_NAME)) {
        byte[] content = new byte[Math.toIntExact(file.size())];
        file.read(0, ByteBuffer.wrap(content));
        storedReport = ClockReport.parseFrom(content);
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot read {} from shared memory: {}", FILE_NAME, e.toString());
    }
    if (storedReport.hasUptimeMillis()) {
      long offsetMillis = storedReport.getTimeMillis() - storedReport.getUptimeMillis();
      agreedOffsetMillis = offsetMillis;
      steadySinceMillis = storedReport.getSteadySinceMillis();
      for (ClockJump jump : storedReport.getJumpsList()) {
        addJump(new Jump(offsetMillis - jump.getLengthMillis(), jump.getTimeBeforeMillis()));
      }
    }
  }

  /** Runs on the event loop, because a write to shared memory does not block. */
  private void storeReport(long uptimeMillis) {
    if (memory == null || agreedOffsetMillis == null) {
      return;
    }
    ClockReport.Builder report = encodeReport(agreedOffsetMillis, uptimeMillis);
    if (Math.abs(report.getTimeMillis() - storedReport.getTimeMillis()) < STORE_INTERVAL_MILLIS
        && report.getJumpsCount() == storedReport.getJumpsCount()) {
      return;
    }
    storedReport = report.setUptimeMillis(uptimeMillis).build();
    try {
      try (Disk.File file = memory.open(FILE_NAME + ".tmp")) {
        file.write(0, ByteBuffer.wrap(storedReport.toByteArray()));
        file.truncate(storedReport.getSerializedSize());
      }
      memory.rename(FILE_NAME + ".tmp", FILE_NAME);
    } catch (IOException e) {
      LOGGER.warn("Cannot write {} to shared memory: {}", FILE_NAME, e.toString());
    }
  }
}
