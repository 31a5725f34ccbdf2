package io.bordermine.coordinator.engine.contributions;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.context.EngineMetrics;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.runtime.MemoryAccount;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeferredExcessesRateTest {
  private static final int SITE_COUNT = 600;

  private final Simulation simulation = new Simulation(1);

  /** Each addition takes a second. */
  private DeferredExcesses createDeferredExcesses(int workerCount) {
    SimulatedNode leader = simulation.addNode("leader");
    leader.setParallelism(workerCount);
    NodeRuntime runtime = leader.start();
    return new DeferredExcesses(
        new EngineContext(
            runtime,
            EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA),
            EngineMetrics.register(new SimpleMeterRegistry()),
            new MemoryAccount(4L << 30),
            () -> {}),
        _ -> {
          var addition = new CompletableFuture<Void>();
          runtime.loop().schedule(Duration.ofSeconds(1), () -> addition.complete(null));
          return addition;
        });
  }

  @Test
  void expiryIsAddedInHalfAMinuteWhenEachRoundWaitsASecond() {
    DeferredExcesses deferred = createDeferredExcesses(1);
    assertEquals(SITE_COUNT, deferExpiry(deferred, 8, 0));
    assertEquals(8 * SITE_COUNT, deferred.getMaxIncrease());
    simulation.runFor(Duration.ofSeconds(15));
    assertTrue(deferred.getReplyCount() > SITE_COUNT / 2);
    simulation.runFor(Duration.ofSeconds(21));
    assertEquals(0, deferred.getMaxIncrease());
  }

  @Test
  void repliesBeyondTheIncreaseLimitAreNotDeferred() {
    DeferredExcesses deferred = createDeferredExcesses(1);
    deferred.setIncreaseLimit(100);
    assertEquals(12, deferExpiry(deferred, 8, 0));
    assertEquals(96, deferred.getMaxIncrease());
  }

  @Test
  void roundHasAReplyForEachWorkerOfADeepTier() {
    DeferredExcesses deferred = createDeferredExcesses(8);
    assertEquals(SITE_COUNT, deferExpiry(deferred, 8, 0));
    simulation.runFor(Duration.ofMillis(3500));
    assertEquals(SITE_COUNT - 6, deferred.getReplyCount());
  }

  @Test
  void increaseOfTwoRoundingStepsIsDeferredOnlyIfTheQuotaHasFallen() {
    DeferredExcesses deferred = createDeferredExcesses(1);
    assertEquals(0, deferExpiry(deferred, 16, 0));
    assertEquals(SITE_COUNT, deferExpiry(deferred, 16, 15));
    assertEquals(16 * SITE_COUNT, deferred.getMaxIncrease());
  }

  /** Offers a reply of each site, and returns how many were deferred. */
  private static long deferExpiry(DeferredExcesses deferred, long increase, long quotaDecrease) {
    long[] changes = LongStream.generate(() -> increase).limit(30_000).toArray();
    Reply reply =
        Reply.newBuilder()
            .setExcesses(VectorCodec.encode(SparseVector.fromDense(changes, 0)))
            .setMaxExcessIncrease(increase)
            .build();
    return LongStream.range(0, SITE_COUNT)
        .filter(
            _ -> deferred.deferExcesses(reply, 87, quotaDecrease, false).getExcesses().isEmpty())
        .count();
  }
}
