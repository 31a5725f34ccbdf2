package io.bordermine.coordinator.engine.storage;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The cleaner's wait for a follower that lags by several fetches. */
class CleanerPacingTest extends LaggingFollowerTest {
  @Test
  void followerWithAFullDiskIsNotAwaited() throws IOException {
    LogReplicator leader = startLaggingFollower(30 << 20);
    follower.getDisk().setAlmostFull(true);
    CompletableFuture<Void> wait = leader.awaitFollowers(() -> false);
    simulation.runFor(Duration.ofSeconds(6));
    assertTrue(wait.isDone());
  }

  @Test
  void slowFollowerIsAwaitedUnlessCleaningIsUrgent() throws IOException {
    LogReplicator leader = startLaggingFollower(4 << 20);
    CompletableFuture<Void> wait = leader.awaitFollowers(() -> false);
    CompletableFuture<Void> urgentWait = leader.awaitFollowers(() -> true);
    simulation.runFor(Duration.ofMillis(300));
    assertFalse(wait.isDone());
    assertTrue(urgentWait.isDone());
  }
}
