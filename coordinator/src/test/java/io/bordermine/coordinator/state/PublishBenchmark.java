package io.bordermine.coordinator.state;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.state.RaftGroupFixture.Member;
import io.bordermine.core.Cut;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.runtime.system.ProcessExecutors;
import io.bordermine.runtime.transport.TcpNetwork;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints publication latencies. Run it with {@code -Dtest=PublishBenchmark}. */
class PublishBenchmark {
  private static final int SAMPLE_COUNT = 2000;

  @TempDir Path directory;
  private long sequence;

  @Test
  void measureLatency() throws Exception {
    for (int siteCount : new int[] {600, 6000}) {
      try (var executors = new ProcessExecutors(1, 1);
          var network = new TcpNetwork("test", null, 1)) {
        NodeRuntime runtime =
            executors.createRuntime(
                network, new FileDisk(directory.resolve("single-" + siteCount)));
        CoordinatorStore store =
            CoordinatorStore.openSingle(
                runtime, "single", StoreFixtures.createSites(siteCount), null);
        RaftGroupFixture.waitUntil(() -> store.findProblem().isEmpty());
        printLatencies("1 coordinator", siteCount, cut -> store.publish(1, 1, cut).join());
      }
      try (var group = new RaftGroupFixture(directory.resolve("raft-" + siteCount), siteCount)) {
        group.waitUntilReady();
        Member leader = group.waitForLeader();
        printLatencies("3 of 3", siteCount, cut -> assertTrue(leader.tryPublish(cut)));
        group.getOthers(leader).getFirst().stop();
        printLatencies("2 of 3", siteCount, cut -> assertTrue(leader.tryPublish(cut)));
      }
    }
  }

  private void printLatencies(String label, int siteCount, Consumer<Cut> publishCut) {
    Cut base = StoreFixtures.createCut(siteCount, 0);
    for (int changedCount : new int[] {0, 10, 600}) {
      long[] nanos = new long[SAMPLE_COUNT];
      for (int i = 0; i < SAMPLE_COUNT; i++) {
        Cut cut = base.merge(StoreFixtures.createCut(changedCount, ++sequence));
        long start = System.nanoTime();
        publishCut.accept(cut);
        nanos[i] = System.nanoTime() - start;
      }
      Arrays.sort(nanos);
      System.out.printf(
          "%s, %d sites, %d changed: p50 %.2f ms, p99 %.2f ms, max %.2f ms%n",
          label,
          siteCount,
          changedCount,
          nanos[SAMPLE_COUNT / 2] / 1e6,
          nanos[SAMPLE_COUNT * 99 / 100] / 1e6,
          nanos[SAMPLE_COUNT - 1] / 1e6);
    }
  }
}
