package io.bordermine.site.replication;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.simulation.Simulation;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Restarts the nodes of a site with a spare in turn, as docs/operations.md does in an upgrade. */
class RollingRestartTest {
  private static final Duration MAX_WRITE_PAUSE = Duration.ofSeconds(1);
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);
  private static final int RESTART_COUNT = 6;

  /** O380: a node may return just when the pair would drop it, after 10 s. */
  @Test
  void writesContinueWhateverTheDurationOfARestart() {
    long firstSeed = Long.getLong("bordermine.seed", 1);
    long seedCount = Long.getLong("bordermine.seeds", 40);
    for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      Duration pause = new Scenario(seed).measureLongestPause();
      assertTrue(pause.compareTo(MAX_WRITE_PAUSE) < 0, "seed " + seed + " paused for " + pause);
    }
  }

  private static final class Scenario {
    private final SimulatedSite site;
    private final Simulation simulation;
    private final List<Node> nodes;
    private int acknowledgedCount;
    private long acknowledgementNanos;
    private long longestPauseNanos;

    Scenario(long seed) {
      site = new SimulatedSite(seed, 0);
      simulation = site.simulation;
      nodes = List.of(site.primary, site.replica, site.spare);
    }

    Duration measureLongestPause() {
      RandomGenerator random = simulation.getRandom();
      site.startNodes();
      acknowledgementNanos = simulation.getNanoTime();
      repeatWrites();
      for (int restart = 0; restart < RESTART_COUNT; restart++) {
        Node node = nodes.get(random.nextInt(nodes.size()));
        node.machine.crash();
        simulation.runFor(Duration.ofMillis(random.nextInt(8000, 12_000)));
        node.start();
        site.waitUntil(
            () -> nodes.stream().allMatch(each -> each.isServing() || each.getLog().isSpare()));
        simulation.runFor(Duration.ofMillis(random.nextInt(100)));
      }
      int earlierCount = acknowledgedCount;
      site.waitUntil(() -> acknowledgedCount > earlierCount);
      return Duration.ofNanos(longestPauseNanos);
    }

    private void repeatWrites() {
      int batchIndex = acknowledgedCount;
      for (Node node : nodes) {
        if (node.machine.isRunning() && node.getLog().isPrimary()) {
          var _ =
              node.insertBatch("batch-" + batchIndex)
                  .thenRun(() -> recordAcknowledgement(batchIndex));
        }
      }
      simulation.schedule(WRITE_INTERVAL, this::repeatWrites);
    }

    private void recordAcknowledgement(int batchIndex) {
      acknowledgedCount = Math.max(acknowledgedCount, batchIndex + 1);
      long nowNanos = simulation.getNanoTime();
      longestPauseNanos = Math.max(longestPauseNanos, nowNanos - acknowledgementNanos);
      acknowledgementNanos = nowNanos;
    }
  }
}
