package io.bordermine.site.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.ErrorCode;
import io.bordermine.counting.BasketBatchBuilder;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.partitions.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One batch needs about 30 s between the nodes of a site, which exceeds every reply timeout. */
class SlowLinkTest {
  private static final long BYTES_PER_SECOND = 8_000;

  private final SimulatedSite site = new SimulatedSite(1, 90);
  private final List<Node> nodes = List.of(site.primary, site.replica, site.spare);

  @BeforeEach
  void startNodes() {
    site.startNodes();
  }

  @Test
  void writeIsAcknowledgedAndNoCopyLooksSilent() {
    limitBandwidth();
    CompletableFuture<WriteResult> write = insertLargeBatch();
    assertFalse(
        site.simulation.runUntil(
            () -> write.isDone() || isPeerSilent(site.primary) || isPeerSilent(site.replica),
            Duration.ofSeconds(21)));
    assertEquals(1, site.waitFor(write).sequence());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void nodeWithAnEmptyDiskCatchesUp(int nodeIndex) {
    site.waitFor(insertLargeBatch());
    site.runSeconds(2);
    limitBandwidth();
    Node node = nodes.get(nodeIndex);
    node.restartWith(SimulatedDisk::wipe);
    site.waitUntil(() -> node.getLog().getIndex().hasPayload(1));
    site.waitUntilWritable();
    assertEquals(2, site.insertBatch("next").sequence());
  }

  @Test
  void transferThatStallsStillTimesOut() {
    limitBandwidth();
    CompletableFuture<WriteResult> write = insertLargeBatch();
    site.runSeconds(10);
    assertFalse(write.isDone());
    site.replica.machine.pause();
    assertTrue(site.simulation.runUntil(write::isDone, Duration.ofSeconds(6)));
    site.assertRefused(ErrorCode.REPLICA_UNAVAILABLE, write);
  }

  private static boolean isPeerSilent(Node node) {
    return node.getStatus().getHealth() != CopyHealth.REPLICATING;
  }

  private void limitBandwidth() {
    for (Node source : nodes) {
      for (Node target : nodes) {
        site.simulation
            .getNetwork()
            .limitBandwidth(source.machine.getHost(), target.machine.getHost(), BYTES_PER_SECOND);
      }
    }
  }

  private CompletableFuture<WriteResult> insertLargeBatch() {
    SplittableRandom random = new SplittableRandom(1);
    BasketBatchBuilder builder = new BasketBatchBuilder();
    for (int basket = 0; basket < 16_000; basket++) {
      random.ints(10, 0, 1000).forEach(item -> builder.addItem("item" + item));
      builder.endBasket();
    }
    return site.primary.getService().insertBatch("large", null, EncodedBatch.of(builder.build()));
  }
}
