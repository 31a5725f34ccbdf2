package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.state.io.Frames;
import io.bordermine.core.Threshold;
import io.bordermine.node.NodeTuning;
import io.bordermine.protocol.wire.LogRecord;
import io.bordermine.protocol.wire.LogReply;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.border.resources.BorderTuning;
import io.bordermine.systemtests.simulation.SimulatedCluster.Coordinator;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The coordinators' disks in a busy day, with vectors that are much longer than a refresh. */
@Tag("slow")
class ReplyLogSizeTest extends SimulatedClusterTest {
  private static final int ITEM_COUNT = 12;
  private static final int ABSENT_SITE_COUNT = 2;
  private static final int NIGHT_COUNT = 2;
  private static final String REFRESHES = "bordermine.site.refreshes";
  private static final String READ_BYTES = "bordermine.reply.log.read.bytes";
  private static final String HIGH_SUPPORT = "45%";
  private static final String LOW_SUPPORT = "3%";

  private final SplittableRandom random = new SplittableRandom(1);
  private List<Site> runningSites = List.of();

  /** For each night, the batch that each running site expires. */
  private final List<List<String>> oldBatchIds = new ArrayList<>();

  /** The bytes on the leader's disk after the tiers were built, which are nearly all live. */
  private long initialBytes;

  private void startDay(Shape shape, int segmentBytes) {
    Duration period = Duration.ofSeconds(30);
    BorderTuning border =
        new BorderTuning(
            250_000,
            period,
            50_000,
            5_000_000,
            32_000_000,
            period,
            period,
            period,
            period,
            2000,
            1,
            80_000,
            BorderTuning.DEFAULT.fastLinkGoal());
    EngineSettings engine =
        EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA)
            .withTuning(SimulatedTuning.createEngineTuning(100, segmentBytes));
    startCluster(
        new Shape(
            shape.siteCount(),
            0,
            shape.coordinatorCount(),
            null,
            new NodeTuning(engine, shape.tuning().log(), border, 256 << 20)));
    runningSites = cluster.sites.subList(ABSENT_SITE_COUNT, cluster.sites.size());
    writeAtEach(cluster.sites, site -> client.sendWrite(site, createBatch(site, 200), true));
    for (int night = 0; night < NIGHT_COUNT; night++) {
      int age = NIGHT_COUNT - night + 10;
      List<String> batchIds = new ArrayList<>();
      writeAtEach(
          runningSites,
          site -> {
            batchIds.add(createBatch(site, 8));
            client.history.datesByBatchId.put(
                batchIds.getLast(), SimulatedHistory.START_DATE.minusDays(age));
            return client.sendWrite(site, batchIds.getLast(), true);
          });
      oldBatchIds.add(batchIds);
    }
    runQuery(HIGH_SUPPORT);
    runQuery(LOW_SUPPORT);
    cluster.sites.subList(0, ABSENT_SITE_COUNT).stream()
        .flatMap(site -> site.nodes().stream())
        .forEach(node -> node.machine.losePower());
    runSeconds(12);
    initialBytes = getLeaderDisk().countStoredBytes();
  }

  private void writeAtEach(List<Site> sites, Function<Site, CompletableFuture<Void>> writer) {
    sites.stream()
        .map(writer)
        .toList()
        .forEach(write -> cluster.simulation.waitFor(write, SimulatedCluster.TIMEOUT));
  }

  private String createBatch(Site site, int basketCount) {
    return client.createBatch(site, Stream.generate(this::drawBasket).limit(basketCount).toList());
  }

  private List<String> drawBasket() {
    return IntStream.range(0, ITEM_COUNT)
        .filter(_ -> random.nextInt(5) > 0)
        .mapToObj(item -> "item-" + item)
        .toList();
  }

  private void runQuery(String support) {
    client.runUntilConverged(
        Threshold.parseSupport(support), QueryEngine.Scope.ALL, Duration.ofSeconds(20));
  }

  /**
   * Each running site commits once in 4 s, as in the real day. Returns the most bytes on a
   * coordinator's disk, as a multiple of the initial ones.
   */
  private double runCommits(int roundCount) {
    long maxBytes = 0;
    for (int round = 0; round < roundCount; round++) {
      for (Site site : runningSites) {
        var _ = client.sendWrite(site, createBatch(site, 1), true);
        cluster.simulation.runFor(Duration.ofSeconds(4).dividedBy(runningSites.size()));
        for (Coordinator coordinator : cluster.coordinators) {
          maxBytes = Math.max(maxBytes, coordinator.machine.getDisk().countStoredBytes());
        }
      }
    }
    return (double) maxBytes / initialBytes;
  }

  private void expireOldestDay() {
    var batchIds = oldBatchIds.removeFirst().iterator();
    writeAtEach(runningSites, site -> client.sendWrite(site, batchIds.next(), false));
  }

  private SimulatedDisk getLeaderDisk() {
    return cluster.getLeader().machine.getDisk();
  }

  /** Only the stored vector lets the tiers drop an absent site without counting again. */
  private void assertAbsentVectorsAreIntact() {
    long constructionCount = cluster.sumCounter("bordermine.tier.constructions");
    List<Site> absent = cluster.sites.subList(0, ABSENT_SITE_COUNT);
    for (Site site : absent) {
      client.history.startAbsence(site);
      cluster.simulation.waitFor(
          cluster.getLeader().getMembership().retireSite(site.id()), SimulatedCluster.TIMEOUT);
    }
    runSeconds(1);
    client.queryCounts(LOW_SUPPORT);
    assertEquals(constructionCount, cluster.sumCounter("bordermine.tier.constructions"));
    for (Site site : absent) {
      cluster.simulation.waitFor(
          cluster.getLeader().getMembership().addSite(site.toSiteNodes()),
          SimulatedCluster.TIMEOUT);
    }
  }

  @Test
  void storedBytesLevelOff() {
    startDay(Shape.createFlat(200).withThreeCoordinators(), 32 << 10);
    long stepCount = cluster.sumCounter("bordermine.expansion.steps");
    for (int night = 0; night < NIGHT_COUNT; night++) {
      expireOldestDay();
      double peakRatio = runCommits(4);
      client.insertBatch(ABSENT_SITE_COUNT, "3000x new-" + night);
      runQuery(LOW_SUPPORT);
      double levelRatio = runCommits(4);
      assertTrue(peakRatio < 2, "peak ratio " + peakRatio);
      // Headers are a third of these short replies, and stay for a whole cycle.
      assertTrue(levelRatio < 1.7, "level ratio " + levelRatio);
    }
    assertTrue(cluster.sumCounter("bordermine.expansion.steps") >= stepCount + NIGHT_COUNT);
    assertAbsentVectorsAreIntact();
  }

  @Test
  void nextForecastIsFetchedOnceTheUsedOneIsMerged() {
    startDay(Shape.createFlat(50), 8 << 10);
    runCommits(2);
    long initialForecastBytes = countForecastBytes();
    expireOldestDay();
    long maxBytes = 0;
    for (int round = 0; round < 8; round++) {
      runCommits(1);
      maxBytes = Math.max(maxBytes, countForecastBytes());
    }
    assertTrue(maxBytes < 1.15 * initialForecastBytes, maxBytes + " of " + initialForecastBytes);
    assertTrue(countForecastBytes() > 0.9 * initialForecastBytes);
  }

  /** The cleaner finds the forecast corrupt after an open long poll has offered it. */
  @Test
  void replyThatUsesALostForecastIsRequestedAgain() throws InvalidProtocolBufferException {
    startDay(Shape.createFlat(4), 2048);
    runCommits(1);
    corruptForecasts(runningSites.getFirst());
    for (int batch = 0; batch < 40; batch++) {
      client.insertBatch(ABSENT_SITE_COUNT + 1, List.of(drawBasket()));
      runSeconds(1);
    }
    expireOldestDay();
    runQuery(LOW_SUPPORT);
    assertEquals(0, cluster.sumCounter("bordermine.tier.evictions"));
  }

  /** Flips the last bit of each forecast of {@code site}, in a log without parts. */
  private void corruptForecasts(Site site) throws InvalidProtocolBufferException {
    for (Map.Entry<String, byte[]> file : getLeaderDisk().takeSnapshot().files().entrySet()) {
      ByteBuffer bytes = ByteBuffer.wrap(file.getValue());
      while (file.getKey().startsWith("replies-") && bytes.hasRemaining()) {
        int headerStart = bytes.position() + Frames.HEADER_BYTES + Integer.BYTES;
        int headerLength = bytes.getInt(bytes.position() + 8) - Integer.BYTES;
        int end =
            headerStart
                + headerLength
                + Frames.HEADER_BYTES
                + bytes.getInt(headerStart - Integer.BYTES);
        if (LogRecord.parseFrom(bytes.slice(headerStart, headerLength))
            .getForecast()
            .getSite()
            .equals(site.id())) {
          getLeaderDisk().corruptFile(file.getKey(), end - 1);
        }
        bytes.position(end);
      }
    }
  }

  /** The parts 33 to 64 of a segment hold the forecasts. */
  private long countForecastBytes() {
    return getLeaderDisk().takeSnapshot().files().entrySet().stream()
        .filter(file -> file.getKey().matches("replies-.*-(3[3-9]|[45][0-9]|6[0-4])"))
        .mapToLong(file -> file.getValue().length)
        .sum();
  }

  /** Adding up the vectors instead takes minutes at full scale. */
  @Test
  void restartDuringCleaningReadsOnlyTheCheckpointAndRecentReplies() {
    startDay(Shape.createFlat(50), 8 << 10);
    for (int restart = 0; restart < 4; restart++) {
      runCommits(3);
      runSeconds(2);
      Coordinator leader = cluster.getLeader();
      leader.machine.crash();
      long readBytes = cluster.sumCounter(READ_BYTES);
      cluster.startIfStopped(leader.machine);
      cluster.simulation.waitUntil(
          () -> cluster.sumCounter(READ_BYTES) > readBytes, Duration.ofSeconds(10));
      // Adding up all vectors would take about 2 s.
      runSeconds(3);
      double readRatio = (double) (cluster.sumCounter(READ_BYTES) - readBytes) / initialBytes;
      assertTrue(readRatio < 0.35, "read ratio " + readRatio);
      runSeconds(12);
      runQuery(LOW_SUPPORT);
    }
  }

  /** The link between two coordinators limits the cleaner. */
  @Test
  void followerFetchesNoVectorThatItHasMerged() {
    startDay(Shape.createFlat(50).withThreeCoordinators(), 24 << 10);
    String leader = cluster.getLeader().machine.getHost();
    LongAdder sentBytes = new LongAdder();
    long initialWrittenBytes = getLeaderDisk().getWrittenBytes();
    cluster
        .simulation
        .getNetwork()
        .addTap(message -> {
          if (message.service().equals("coordinator-replies") && message.source().equals(leader)) {
            try {
              LogReply.parseFrom(message.payload())
                  .getRangesList()
                  .forEach(range -> sentBytes.add(range.getContent().size()));
            } catch (InvalidProtocolBufferException e) {
              // The leader also sends requests.
            }
          }
        });
    runCommits(6);
    double sentRatio =
        sentBytes.doubleValue() / 2 / (getLeaderDisk().getWrittenBytes() - initialWrittenBytes);
    assertTrue(sentRatio < 0.85, "sent ratio " + sentRatio);
    runSeconds(3);
    for (Coordinator coordinator : cluster.coordinators) {
      Map<String, byte[]> files = coordinator.machine.getDisk().takeSnapshot().files();
      getLeaderDisk()
          .takeSnapshot()
          .files()
          .forEach((name, bytes) -> {
            if (name.startsWith("replies-")) {
              assertArrayEquals(bytes, files.get(name), name);
            }
          });
    }
  }

  /** Its disk holds one copy of the log, but not also the records that it had. */
  @Test
  void returningFollowerWithAShortDiskCatchesUp() {
    startDay(Shape.createFlat(50).withThreeCoordinators(), 24 << 10);
    expireOldestDay();
    runCommits(3);
    Coordinator follower =
        cluster.coordinators.stream()
            .filter(other -> other != cluster.getLeader())
            .findFirst()
            .orElseThrow();
    follower.machine.crash();
    runCommits(5);
    SimulatedDisk disk = follower.machine.getDisk();
    disk.setCapacityBytes(
        (long) (1.25 * Math.max(disk.countStoredBytes(), getLeaderDisk().countStoredBytes())));
    cluster.startIfStopped(follower.machine);
    cluster.simulation.waitUntil(follower::isReady, Duration.ofSeconds(60));
    disk.setCapacityBytes(100 * initialBytes);
    cluster.getLeader().machine.losePower();
    runSeconds(5);
    assertAbsentVectorsAreIntact();
  }

  /** Each merge takes a round trip, so the cleaner cannot keep up with both tiers. */
  @Test
  void unusedDeepTierIsRefreshedOnlyAsFastAsTheLogIsCleaned() {
    startDay(Shape.createFlat(50).withThreeCoordinators(), 24 << 10);
    // Two segments and a round add a fifth to so small a log.
    assertPeakRatioBelow(1.65, Duration.ofMillis(240), 20, () -> {});
  }

  @Test
  void largeLogIsCleanedWithMoreMergesAtOnce() {
    startDay(Shape.createFlat(200).withThreeCoordinators(), 32 << 10);
    assertPeakRatioBelow(1.65, Duration.ofMillis(40), 10, () -> runQuery(LOW_SUPPORT));
  }

  /** Checks the leader's bytes after each round of commits, as a multiple of the initial ones. */
  private void assertPeakRatioBelow(
      double maxRatio, Duration networkDelay, int roundCount, Runnable afterRound) {
    cluster.simulation.getNetwork().setDelay(networkDelay, networkDelay.plusMillis(10));
    for (int round = 0; round < roundCount; round++) {
      runCommits(1);
      afterRound.run();
      double ratio = (double) getLeaderDisk().countStoredBytes() / initialBytes;
      assertTrue(ratio < maxRatio, "ratio " + ratio + " in round " + round);
    }
    cluster.simulation.getNetwork().setDelay(Duration.ofMillis(1), Duration.ofMillis(2));
    runQuery(LOW_SUPPORT);
    assertAbsentVectorsAreIntact();
  }

  /** The manual asks for about 3.7 times the live bytes. */
  @Test
  void diskOfTheDocumentedSizePausesNoRefresh() {
    startDay(Shape.createFlat(50), 8 << 10);
    getLeaderDisk().setCapacityBytes((long) (3.7 * initialBytes));
    expireOldestDay();
    runCommits(1);
    long refreshCount = cluster.sumCounter(REFRESHES);
    runCommits(10);
    assertEquals(countTierCommits(10), cluster.sumCounter(REFRESHES) - refreshCount);
  }

  /** Returns the refreshes of two tiers that follow every commit. */
  private long countTierCommits(int roundCount) {
    return 2L * roundCount * runningSites.size();
  }

  @Test
  void almostFullDiskDelaysRefreshesAndLosesNoVector() {
    startDay(Shape.createFlat(50).withThreeCoordinators(), 24 << 10);
    getLeaderDisk().setCapacityBytes((long) (1.9 * initialBytes));
    // Each merge takes a round trip, so the cleaner cannot keep up.
    cluster.simulation.getNetwork().setDelay(Duration.ofMillis(240), Duration.ofMillis(250));
    long refreshCount = cluster.sumCounter(REFRESHES);
    for (int period = 0; period < 5; period++) {
      runCommits(2);
      runQuery(HIGH_SUPPORT);
    }
    assertTrue(cluster.sumCounter(REFRESHES) - refreshCount < 0.8 * countTierCommits(10));
    cluster.simulation.getNetwork().setDelay(Duration.ofMillis(1), Duration.ofMillis(2));
    runQuery(LOW_SUPPORT);
    assertEquals(0, cluster.sumCounter("bordermine.reply.log.write.failures"));
    assertAbsentVectorsAreIntact();
  }

  @Test
  void almostFullDiskDelaysRefreshesAfterAFailedWrite() {
    startDay(Shape.createFlat(50).withThreeCoordinators(), 24 << 10);
    getLeaderDisk().setCapacityBytes(getLeaderDisk().countStoredBytes());
    client.insertBatch(ABSENT_SITE_COUNT, "item-0 item-1");
    runSeconds(2);
    getLeaderDisk().setCapacityBytes((long) (1.9 * initialBytes));
    runSeconds(5);
    long failureCount = cluster.sumCounter("bordermine.reply.log.write.failures");
    assertTrue(failureCount > 0);
    cluster.simulation.getNetwork().setDelay(Duration.ofMillis(240), Duration.ofMillis(250));
    runCommits(10);
    assertEquals(failureCount, cluster.sumCounter("bordermine.reply.log.write.failures"));
    getLeaderDisk().setCapacityBytes(100 * initialBytes);
  }
}
