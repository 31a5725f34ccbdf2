package io.bordermine.systemtests.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.state.io.Frames;
import io.bordermine.core.Threshold;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.systemtests.simulation.SimulatedCluster.Coordinator;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The size of the reply log, and what it preserves while coordinators fail. */
@Tag("slow")
class ReplyLogSimulationTest extends SimulatedClusterTest {
  private static final int SITE_COUNT = 20;
  private static final int SEGMENT_BYTES = 2048;

  /** The least size at which segments have parts. */
  private static final int SPLIT_SEGMENT_BYTES = 8192;

  private static final Duration MAX_COMMIT_TIME = Duration.ofMillis(50);
  private static final String BASKETS = "40x tea jam / 30x tea rye / 20x a b c d e f g / 10x oat";
  private static final String READ_BYTES = "bordermine.reply.log.read.bytes";

  enum FollowerFault {
    NONE,
    KILLED,
    PAUSED,
    CUT_OFF,
    OLD_DISK,
    EMPTY_DISK,
    FULL_DISK,
    CORRUPT_DISK
  }

  private void startWithSmallSegments(Shape shape) {
    startWithSegments(shape, SEGMENT_BYTES);
  }

  private void startWithSegments(Shape shape, int segmentBytes) {
    startCluster(
        shape.withEngine(
            EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA)
                .withTuning(SimulatedTuning.createEngineTuning(200_000, segmentBytes))));
    insertAtEverySite(BASKETS);
    client.queryCounts("10%");
  }

  /** Site 0 commits nothing, so that it can be absent. */
  private void commitBatches(int batchCount) {
    for (int batch = 0; batch < batchCount; batch++) {
      client.insertBatch(
          1 + batch % (SITE_COUNT - 1), "4x tea jam / 3x tea rye / 2x a b c d e f g");
      if (batch % 10 == 9) {
        client.runQuery("10%", AllowLag.UNREACHABLE);
        runSeconds(1);
      }
    }
  }

  private static Map<String, byte[]> readSegments(Coordinator coordinator) {
    Map<String, byte[]> files = new TreeMap<>(coordinator.machine.getDisk().takeSnapshot().files());
    files.keySet().removeIf(name -> !name.startsWith("replies-"));
    return files;
  }

  private static long countStoredBytes(Coordinator coordinator) {
    return readSegments(coordinator).values().stream().mapToLong(bytes -> bytes.length).sum();
  }

  @Test
  void filesAndBytesLevelOffOnEveryCoordinator() {
    startWithSmallSegments(Shape.createFlat(SITE_COUNT).withThreeCoordinators());
    LongSummaryStatistics bytes = new LongSummaryStatistics();
    long maxFileCount = 0;
    for (int period = 0; period < 60; period++) {
      commitBatches(30);
      for (Coordinator coordinator : cluster.coordinators) {
        bytes.accept(countStoredBytes(coordinator));
        maxFileCount = Math.max(maxFileCount, readSegments(coordinator).size());
      }
    }
    long writtenBytes = cluster.getLeader().machine.getDisk().getWrittenBytes();
    assertTrue(writtenBytes > 200 * SEGMENT_BYTES, writtenBytes + " bytes were written");
    assertTrue(bytes.getMax() <= 12 * SEGMENT_BYTES, bytes::toString);
    assertTrue(maxFileCount <= 12, maxFileCount + " files");
  }

  @Test
  void idleLeaderStopsWriting() {
    startWithSmallSegments(Shape.createFlat(SITE_COUNT));
    commitBatches(200);
    runSeconds(60);
    var names = readSegments(cluster.getLeader()).keySet();
    long storedBytes = countStoredBytes(cluster.getLeader());
    runSeconds(600);
    assertEquals(names, readSegments(cluster.getLeader()).keySet());
    assertEquals(storedBytes, countStoredBytes(cluster.getLeader()));
  }

  @ParameterizedTest
  @ValueSource(ints = {SEGMENT_BYTES, SPLIT_SEGMENT_BYTES})
  void absentVectorSurvivesTheReplacementOfEachDiskAfterReadiness(int segmentBytes) {
    startWithSegments(Shape.createFlat(SITE_COUNT).withThreeCoordinators(), segmentBytes);
    stopFirstSite();
    commitBatches(200);
    Map<String, Long> expected = client.runQuery("10%", AllowLag.UNREACHABLE).getCounts();
    for (Coordinator coordinator : cluster.coordinators) {
      coordinator.machine.losePower();
      coordinator.machine.getDisk().wipe();
      dropLogMessagesTo(coordinator);
      cluster.startIfStopped(coordinator.machine);
      cluster.simulation.waitUntil(coordinator::isCaughtUp, Duration.ofSeconds(60));
      runSeconds(3);
      assertFalse(coordinator.isReady(), "ready without the reply log");
      cluster.simulation.getNetwork().setDropFilter(_ -> false);
      cluster.simulation.waitUntil(coordinator::isReady, Duration.ofSeconds(60));
    }
    runSeconds(3);
    assertEquals(expected, client.runQuery("10%", AllowLag.UNREACHABLE).getCounts());
    assertFirstSiteCanBeSubtracted();
  }

  static Stream<Arguments> listFollowerFaults() {
    return Stream.of(FollowerFault.values())
        .flatMap(fault ->
            Stream.of(
                Arguments.of(fault, SEGMENT_BYTES), Arguments.of(fault, SPLIT_SEGMENT_BYTES)));
  }

  @ParameterizedTest
  @MethodSource("listFollowerFaults")
  void electedFollowerHasEveryTierAndAsksNoSiteAgain(FollowerFault fault, int segmentBytes) {
    startWithSegments(Shape.createFlat(SITE_COUNT).withThreeCoordinators(), segmentBytes);
    stopFirstSite();
    Coordinator follower = findFollower();
    SimulatedDisk disk = follower.machine.getDisk();
    SimulatedDisk.Snapshot oldDisk = disk.takeSnapshot();
    commitBatches(100);
    switch (fault) {
      case NONE -> {}
      case PAUSED -> follower.machine.pause();
      case CUT_OFF -> cluster.simulation.getNetwork().isolateHost(follower.machine.getHost());
      case FULL_DISK -> disk.setFull(true);
      default -> follower.machine.losePower();
    }
    switch (fault) {
      case OLD_DISK -> disk.restoreSnapshot(oldDisk);
      case EMPTY_DISK -> disk.wipe();
      case CORRUPT_DISK ->
          readSegments(follower).forEach((name, bytes) -> disk.corruptFile(name, bytes.length / 2));
      default -> {}
    }
    commitBatches(fault == FollowerFault.CORRUPT_DISK ? 0 : 200);
    cluster.simulation.getNetwork().clearFaults();
    new FaultInjector(cluster).healMachine(follower.machine);
    runSeconds(30);
    commitBatches(20);
    Map<String, Long> expected = client.runQuery("10%", AllowLag.UNREACHABLE).getCounts();
    runSeconds(2);

    long replyCount = countAdvances();
    long readBytes = cluster.sumCounter(READ_BYTES, "host", follower.machine.getHost());
    electLeader(follower);
    assertEquals(expected, client.runQuery("10%", AllowLag.UNREACHABLE).getCounts());
    assertEquals(replyCount, countAdvances());
    assertEquals(readBytes, cluster.sumCounter(READ_BYTES, "host", follower.machine.getHost()));
    assertFirstSiteCanBeSubtracted();
  }

  /** With these seeds, the first commit of the term can take more than 10 ms. */
  @ParameterizedTest
  @CsvSource({"8100000, KILLED, 2048", "8100002, CUT_OFF, 8192"})
  void electedFollowerAnswersAfterItsFirstCommit(
      long failingSeed, FollowerFault fault, int segmentBytes) {
    seed = failingSeed;
    electedFollowerHasEveryTierAndAsksNoSiteAgain(fault, segmentBytes);
  }

  /** In a burst, replies arrive faster than the followers can copy them. */
  @Test
  void laggingFollowerDoesNotWaitForTheFrozenLeader() {
    startWithSegments(Shape.createFlat(SITE_COUNT).withThreeCoordinators(), SPLIT_SEGMENT_BYTES);
    Coordinator leader = cluster.getLeader();
    runSeconds(2);
    for (Coordinator follower : cluster.coordinators) {
      cluster
          .simulation
          .getNetwork()
          .limitBandwidth(leader.machine.getHost(), follower.machine.getHost(), 8000);
    }
    for (int batch = 0; batch < 300; batch++) {
      client.insertBatch(batch % SITE_COUNT, "4x tea jam / 3x tea rye / 2x a b c d e f g");
    }
    runSeconds(4);
    leader.machine.pause();
    cluster.simulation.waitUntil(() -> cluster.getLeader() != leader, Duration.ofSeconds(10));
    runSeconds(1);
    assertEquals(1, client.getStatus().tiers().size());
  }

  @Test
  void electedFollowerDecodesNoVectorOfASiteThatHasMissedAStep() {
    startWithSmallSegments(Shape.createFlat(SITE_COUNT).withThreeCoordinators());
    stopFirstSite();
    client.insertBatch(1, "1000x launch");
    Threshold threshold = Threshold.parseSupport("10%");
    client.runUntilConverged(threshold, QueryEngine.Scope.ALL, Duration.ofSeconds(5));
    runSeconds(10);
    long decodedCount = cluster.sumCounter("bordermine.decoded.vectors");
    assertTrue(decodedCount > 0);
    electLeader(findFollower());
    var query = client.runUntilConverged(threshold, QueryEngine.Scope.ALL, Duration.ofSeconds(5));
    assertTrue(query.answers.getLast().converged());
    assertEquals(decodedCount, cluster.sumCounter("bordermine.decoded.vectors"));
  }

  @ParameterizedTest
  @ValueSource(ints = {SEGMENT_BYTES, SPLIT_SEGMENT_BYTES})
  void leaderWithoutTheLogFetchesItBeforeItWrites(int segmentBytes) {
    startWithSegments(Shape.createFlat(SITE_COUNT).withThreeCoordinators(), segmentBytes);
    stopFirstSite();
    Coordinator follower = findFollower();
    dropLogMessagesTo(follower);
    commitBatches(200);
    Map<String, Long> expected = client.runQuery("10%", AllowLag.UNREACHABLE).getCounts();
    runSeconds(1); // Raft elects only a follower that has the last publication.
    long replyCount = countAdvances();
    cluster.simulation.getNetwork().setDropFilter(_ -> false);
    electLeader(follower);
    assertEquals(expected, client.runQuery("10%", AllowLag.UNREACHABLE).getCounts());
    assertEquals(replyCount, countAdvances());
    assertFirstSiteCanBeSubtracted();
  }

  @ParameterizedTest
  @ValueSource(ints = {SEGMENT_BYTES, SPLIT_SEGMENT_BYTES})
  void singleCoordinatorRestoresItsTierAfterPowerLoss(int segmentBytes) {
    startWithSegments(Shape.createFlat(SITE_COUNT), segmentBytes);
    for (int restart = 0; restart < 5; restart++) {
      commitBatches(70);
      runSeconds(2);
      long replyCount = countAdvances();
      cluster.getLeader().machine.losePower();
      cluster.startIfStopped(cluster.getLeader().machine);
      runSeconds(1);
      client.queryCounts("10%");
      assertEquals(replyCount, countAdvances());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {SEGMENT_BYTES, SPLIT_SEGMENT_BYTES})
  void vectorsThatAFullDiskHasLostAreFetchedAgain(int segmentBytes) {
    startWithSegments(Shape.createFlat(SITE_COUNT), segmentBytes);
    Coordinator leader = cluster.getLeader();
    leader.machine.getDisk().setAlmostFull(true);
    client.insertBatch(0, BASKETS);
    commitBatches(100);
    leader.machine.getDisk().setAlmostFull(false);
    cluster.simulation.runFor(Duration.ofMinutes(11));
    stopFirstSite();
    assertFirstSiteCanBeSubtracted();
  }

  /** Two records name the site: its reply and the manifest of the tier. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void lowerThresholdConvergesAlthoughAnAbsentSitesRecordIsCorrupt(int recordIndex) {
    startWithSmallSegments(Shape.createFlat(SITE_COUNT));
    commitBatches(30);
    stopFirstSite();
    Coordinator leader = cluster.getLeader();
    List<Runnable> corruptions = new ArrayList<>();
    readSegments(leader)
        .forEach((name, bytes) ->
            Pattern.compile(cluster.sites.getFirst().id())
                .matcher(new String(bytes, ISO_8859_1))
                .results()
                .forEach(match ->
                    corruptions.add(
                        () -> leader.machine.getDisk().corruptFile(name, match.start()))));
    leader.machine.crash();
    corruptions.get(recordIndex).run();
    assertLowerThresholdConvergesAfterRestart(leader);
  }

  /** The restored sums include the site, so the loss shows only when a fork reads its vector. */
  @Test
  void lowerThresholdConvergesAlthoughAnAbsentSitesPayloadIsCorrupt() {
    startWithSegments(Shape.createFlat(SITE_COUNT), 1 << 20);
    Coordinator leader = cluster.getLeader();
    runSeconds(12);
    // A term starts a new segment. A restart would cut the last one at its first corrupt record.
    leader.machine.crash();
    cluster.startIfStopped(leader.machine);
    runSeconds(5);
    stopFirstSite();
    Map<String, Long> expected = client.runQuery("10%", AllowLag.UNREACHABLE).getCounts();
    leader.machine.crash();
    assertTrue(corruptPayloads(leader, cluster.sites.getFirst().id()) > 0);
    cluster.startIfStopped(leader.machine);
    runSeconds(15);
    assertEquals(expected, client.runQuery("10%", AllowLag.UNREACHABLE).getCounts());
    assertEquals(1, cluster.sumCounter("bordermine.tier.constructions"));
    assertLowerThresholdConvergesAfterRestart(leader);
  }

  /** Flips a bit in each payload whose header names {@code site}, and returns their number. */
  private static int corruptPayloads(Coordinator coordinator, String site) {
    int count = 0;
    for (Map.Entry<String, byte[]> file : readSegments(coordinator).entrySet()) {
      ByteBuffer bytes = ByteBuffer.wrap(file.getValue());
      for (int start = 0, end; start < bytes.limit(); start = end) {
        int headerLength = Frames.HEADER_BYTES + bytes.getInt(start + 8);
        int payloadLength = bytes.getInt(start + Frames.HEADER_BYTES);
        end = start + headerLength + Frames.HEADER_BYTES + payloadLength;
        if (payloadLength > 0
            && new String(file.getValue(), start, headerLength, ISO_8859_1).contains(site)) {
          coordinator.machine.getDisk().corruptFile(file.getKey(), end - 1);
          count++;
        }
      }
    }
    return count;
  }

  private void assertLowerThresholdConvergesAfterRestart(Coordinator leader) {
    cluster.startIfStopped(leader.machine);
    runSeconds(15);
    long constructionCount = cluster.sumCounter("bordermine.tier.constructions");
    var query =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            Threshold.parseSupport("1%"),
            AllowLag.SLOW,
            SimulatedCluster.TIMEOUT);
    cluster.simulation.waitUntil(
        () -> !query.answers.isEmpty() && query.answers.getLast().converged(),
        Duration.ofSeconds(5));
    assertTrue(cluster.sumCounter("bordermine.tier.constructions") - constructionCount <= 2);
  }

  private Coordinator findFollower() {
    return cluster.coordinators.get((cluster.coordinators.indexOf(cluster.getLeader()) + 1) % 3);
  }

  private void electLeader(Coordinator follower) {
    requireNonNull(cluster.raft).startElection(follower.machine.getHost());
    cluster.simulation.waitUntil(() -> cluster.getLeader() == follower, Duration.ofSeconds(10));
    // The engine leads once the first entry of the term is committed.
    long deadlineNanos = cluster.simulation.getNanoTime() + MAX_COMMIT_TIME.toNanos();
    CompletableFuture<?> status;
    do {
      cluster.simulation.runFor(Duration.ofMillis(10));
      status = follower.getEngine().getStatus();
      cluster.simulation.waitUntil(status::isDone, MAX_COMMIT_TIME);
      assertTrue(cluster.simulation.getNanoTime() < deadlineNanos, "the engine does not lead");
    } while (status.isCompletedExceptionally());
  }

  private void dropLogMessagesTo(Coordinator coordinator) {
    String host = coordinator.machine.getHost();
    cluster
        .simulation
        .getNetwork()
        .setDropFilter(message ->
            message.service().equals("coordinator-replies") && message.target().equals(host));
  }

  private void stopFirstSite() {
    cluster.sites.getFirst().nodes().forEach(node -> node.machine.losePower());
    runSeconds(12);
  }

  /** Only the stored vector lets the tier drop an absent site without counting again. */
  private void assertFirstSiteCanBeSubtracted() {
    client.history.startAbsence(cluster.sites.getFirst());
    cluster.simulation.waitFor(
        cluster.getLeader().getMembership().retireSite(cluster.sites.getFirst().id()),
        SimulatedCluster.TIMEOUT);
    runSeconds(1);
    client.queryCounts("10%");
    assertEquals(1, cluster.sumCounter("bordermine.tier.constructions"));
    cluster.simulation.waitFor(
        cluster.getLeader().getMembership().addSite(cluster.sites.getFirst().toSiteNodes()),
        SimulatedCluster.TIMEOUT);
  }

  private long countAdvances() {
    return cluster.sumCounter("bordermine.cross.site.replies", "task", "advance");
  }
}
