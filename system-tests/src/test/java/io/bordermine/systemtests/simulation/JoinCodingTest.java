package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.simulation.SimulatedNetwork;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Refreshes in the encoding for slow links, under random faults. */
class JoinCodingTest {
  @Test
  void everyPromiseHoldsWhenRefreshesAreJoinCoded() {
    List<Integer> counts = SeededRuns.runSeeds(20, JoinCodingTest::runCommits);
    int replyCount = counts.stream().mapToInt(Integer::intValue).sum();
    System.out.printf("%d seeds: %d join-coded replies%n", counts.size(), replyCount);
    assertTrue(replyCount >= 5 * counts.size());
  }

  /** Returns the number of join-coded replies. */
  private static int runCommits(long seed) {
    var random = new SplittableRandom(~seed);
    var cluster = new SimulatedCluster(seed, Shape.drawRandom(random, 3, 100_000));
    int[] replyCount = {0};
    cluster
        .simulation
        .getNetwork()
        .addTap(message -> replyCount[0] += isJoinCoded(message) ? 1 : 0);
    var client = new RecordingClient(cluster);
    var faults = new FaultInjector(cluster);
    var workload = new RandomWorkload(cluster, client, seed % 2 == 1);
    workload.loadWindows(cluster.sites);
    client.queryCounts("0.05");
    for (int round = 0; round < 5; round++) {
      for (int step = 0; step < 12; step++) {
        workload.insertBatch();
        workload.sendQuery();
        cluster.simulation.runFor(Duration.ofMillis(random.nextInt(300)));
        if (step % 6 == 3) {
          faults.injectFault();
        }
      }
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(15_000)));
      faults.healAll();
    }
    cluster.waitUntilRecovered();
    cluster.simulation.runFor(Duration.ofSeconds(30));
    client.queryCounts("0.05");
    workload.checkNoInternalErrors();
    client.checkHistory();
    return replyCount[0];
  }

  private static boolean isJoinCoded(SimulatedNetwork.Message message) {
    try {
      return message.service().equals(Uplink.SERVICE)
          && message.source().startsWith("site")
          && !UpstreamMessage.parseFrom(message.payload())
              .getReply()
              .getJoinCodedCounts()
              .isEmpty();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
