package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.Threshold;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Queries that wait for an absent site get their bounds, and retain no snapshot of their own. */
@Tag("slow")
class WaitingQueryMemoryTest extends SimulatedClusterTest {
  private static final int QUERY_COUNT = 12;
  private static final Threshold THRESHOLD = new Threshold.MinCount(20);

  private final List<AnswerStream> streams = new ArrayList<>();

  private void startOutage() {
    startCluster(
        Shape.createFlat(3)
            .withEngine(
                EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA)
                    .withTuning(
                        SimulatedTuning.createEngineTuning(1 << 20, 1000, 20_000, 1 << 24))));
    insertAtEverySite("30x " + createBundle(11) + " / 5x tea jam");
    AnswerStream first = sendQuery(THRESHOLD);
    runSeconds(10);
    first.getExactAnswer();
    for (int index : List.of(1, 2)) {
      cluster.sites.get(index).nodes().forEach(node -> node.machine.losePower());
    }
    runSeconds(25);
  }

  private void startSite(int index) {
    cluster.sites.get(index).nodes().forEach(node -> cluster.startIfStopped(node.machine));
    runSeconds(25);
  }

  private AnswerStream sendQuery(Threshold threshold) {
    return client.sendQuery(
        cluster.getLeader().getEngine(),
        threshold,
        QueryEngine.AllowLag.SLOW,
        Duration.ofMinutes(10));
  }

  /** Each gets the snapshot of another cut. */
  private void sendWaitingQueries() {
    for (int index = 0; index < QUERY_COUNT; index++) {
      client.insertBatch(0, "tea jam");
      streams.add(sendQuery(THRESHOLD));
      runSeconds(3);
    }
  }

  private void assertConvergedWithout(int siteCount) {
    for (AnswerStream stream : streams) {
      Answer last = stream.answers.getLast();
      assertTrue(last.converged());
      assertEquals(siteCount, last.unreachableSites().size());
    }
  }

  private void assertExactAfterOutage() {
    new FaultInjector(cluster).healAll();
    cluster.waitUntilHealthy();
    runSeconds(20);
    streams.forEach(AnswerStream::getExactAnswer);
  }

  @Test
  void snapshotsOfPassedCutsAreCollectedAndLaterAnswersFollow() {
    startOutage();
    sendWaitingQueries();
    assertConvergedWithout(2);
    List<WeakReference<CountSnapshot>> snapshots =
        streams.stream()
            .map(stream -> new WeakReference<>(stream.answers.getLast().listing().snapshot()))
            .toList();
    streams.forEach(stream -> stream.answers.clear());
    System.gc();
    long retainedCount = snapshots.stream().filter(snapshot -> !snapshot.refersTo(null)).count();
    assertTrue(retainedCount <= 2, retainedCount + " snapshots");

    startSite(1);
    assertConvergedWithout(1);
    assertExactAfterOutage();
  }

  private static QueryEngine.Query createTopKStep(int minCount, boolean stopWhenConverged) {
    return new QueryEngine.Query(
        new Threshold.MinCount(minCount),
        QueryEngine.AllowLag.SLOW,
        Duration.ofMinutes(10),
        false,
        stopWhenConverged,
        QueryEngine.Scope.ALL,
        QueryEngine.Restriction.NONE,
        true,
        false);
  }

  @Test
  void waitingTopKSearchesDoNotRefuseLaterOnes() {
    startOutage();
    cluster.getLeader().getEngine().getMemoryAccount().createBudget(0).setUsedBytes(1L << 30);
    for (int minCount = 20; minCount > 12; minCount -= 2) {
      AnswerStream first =
          client.sendQuery(cluster.getLeader().getEngine(), createTopKStep(minCount, true));
      runSeconds(10);
      assertTrue(first.hasEnded());
      AnswerStream next = client.continueQuery(first, createTopKStep(minCount - 1, false));
      runSeconds(10);
      assertNull(next.error);
      streams.add(next);
    }
    assertConvergedWithout(2);
    startSite(1);
    assertExactAfterOutage();
  }

  /** The check of the history finds an interval that widens at one cut. */
  @Test
  void fullAccountWithholdsNoFirstConvergedAnswer() {
    startOutage();
    cluster.getLeader().getEngine().getMemoryAccount().createBudget(0).setUsedBytes(1L << 30);
    client.insertBatch(0, "tea jam");
    // These lower the tier in steps, each of which has another snapshot at the same cut.
    for (int minCount = 20; minCount > 20 - QUERY_COUNT; minCount--) {
      streams.add(sendQuery(new Threshold.MinCount(minCount)));
      runSeconds(3);
    }
    assertConvergedWithout(2);

    startSite(1);
    client.insertBatch(0, "tea jam");
    runSeconds(10);
    assertConvergedWithout(1);
    assertExactAfterOutage();
  }
}
