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

  private final Simulation simulation = new Simulation(1);
  private final NodeRuntime runtime = simulation.addNode("leader").start();
  private final DeferredExcesses deferred =
      new DeferredExcesses(
          new EngineContext(
              runtime,
              EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA),
              EngineMetrics.register(new SimpleMeterRegistry()),
              () -> {}),
          _ -> {
            var addition = new CompletableFuture<Void>();
            runtime.loop().schedule(Duration.ofSeconds(1), () -> addition.complete(null));
            return addition;
          });

  @Test
  void expiryIsAddedInHalfAMinuteWhenEachRoundWaitsASecond() {
    assertEquals(SITE_COUNT, deferExpiry());
    assertEquals(8 * SITE_COUNT, deferred.getMaxIncrease());
    simulation.runFor(Duration.ofSeconds(15));
    assertTrue(deferred.getReplyCount() > SITE_COUNT / 2);
    simulation.runFor(Duration.ofSeconds(21));
    assertEquals(0, deferred.getMaxIncrease());
  }

  @Test
  void repliesBeyondTheIncreaseLimitAreNotDeferred() {
    deferred.setIncreaseLimit(100);
    assertEquals(12, deferExpiry());
    assertEquals(96, deferred.getMaxIncrease());
  }

  /** Offers a reply of each site, and returns how many were deferred. */
  private long deferExpiry() {
    long[] changes = LongStream.generate(() -> 8).limit(30_000).toArray();
    Reply reply =
        Reply.newBuilder()
            .setExcesses(VectorCodec.encode(SparseVector.fromDense(changes, 0)))
            .setMaxExcessIncrease(8)
            .build();
    return LongStream.range(0, SITE_COUNT)
        .filter(_ -> deferred.deferExcesses(reply, 87, false).getExcesses().isEmpty())
        .count();
  }
}
