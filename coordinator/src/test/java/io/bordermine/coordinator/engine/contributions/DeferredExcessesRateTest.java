package io.bordermine.coordinator.engine.contributions;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.context.EngineMetrics;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeferredExcessesRateTest {
  private static final int SITE_COUNT = 600;

  @Test
  void expiryIsAddedInHalfAMinuteWhenEachRoundWaitsASecond() {
    var simulation = new Simulation(1);
    NodeRuntime runtime = simulation.addNode("leader").start();
    var context =
        new EngineContext(
            runtime,
            EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA),
            EngineMetrics.register(new SimpleMeterRegistry()),
            () -> {});
    var deferred =
        new DeferredExcesses(
            context,
            _ -> {
              var addition = new CompletableFuture<Void>();
              runtime.loop().schedule(Duration.ofSeconds(1), () -> addition.complete(null));
              return addition;
            });
    long[] changes = LongStream.generate(() -> 8).limit(30_000).toArray();
    Reply reply =
        Reply.newBuilder()
            .setExcesses(VectorCodec.encode(SparseVector.fromDense(changes, 0)))
            .setMaxExcessIncrease(8)
            .build();
    for (int site = 0; site < SITE_COUNT; site++) {
      assertTrue(deferred.deferExcesses(reply, 87).getExcesses().isEmpty());
    }
    assertEquals(8 * SITE_COUNT, deferred.getMaxIncrease());
    simulation.runFor(Duration.ofSeconds(15));
    assertTrue(deferred.getReplyCount() > SITE_COUNT / 2);
    simulation.runFor(Duration.ofSeconds(21));
    assertEquals(0, deferred.getMaxIncrease());
  }
}
