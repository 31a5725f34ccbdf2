package io.bordermine.coordinator.state.leadership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.state.log.StateLog;
import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.wire.LogProof;
import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.SitePair;
import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.Position;
import io.bordermine.runtime.EventLoop;
import io.bordermine.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CutCertaintyTest {
  /** Release 0.2.0 had the witness, but logged no leadership ids. */
  private ClusterState state =
      ClusterState.EMPTY.applyChange(
          StateChange.newBuilder()
              .addEvents(MembershipEvent.newBuilder().setVersion(1).setSite("north"))
              .addSites(SiteRecord.newBuilder().setPair(SitePair.newBuilder().setSite("north")))
              .build());

  private int remainingFailureCount;

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void runningSitesFenceAWitnessedLogWithoutLeadershipIds(int failedAppendCount) {
    remainingFailureCount = failedAppendCount;
    var simulation = new Simulation(1);
    EventLoop loop = simulation.addNode("coordinator").start().loop();
    var term =
        new LeaderTerm(
            loop,
            new MemoryLog(),
            1,
            7,
            () -> 0,
            LogProof.WITNESSED,
            new CopyReports(List.of()),
            () -> {});
    var echo =
        CopyStatus.newBuilder()
            .setSite("north")
            .setLastLeadershipId(7)
            .setCommitted(Position.getDefaultInstance())
            .build();
    List<Runnable> steps =
        List.of(
            term::start, term::abandonEchoes, () -> term.recordEvidence(List.of(echo), Set.of()));
    for (Runnable step : steps) {
      loop.execute(step);
      simulation.runFor(Duration.ofSeconds(5));
    }
    assertTrue(term.getLeaderState().formerDisksFenced());
    assertEquals(List.of(7L), state.getLeaderships().ids());
  }

  @Test
  void witnessAloneDoesNotProveALogWithoutLeadershipIds() {
    var certainty = new CutCertainty(LogProof.WITNESSED, state, 1, () -> 0);
    assertEquals(Set.of("north"), certainty.listUncertainMembers(state));

    certainty.recordEchoes(
        state, List.of(CopyStatus.newBuilder().setSite("north").setLastLeadershipId(3).build()));
    assertEquals(LogProof.POSSIBLY_STALE, certainty.getProof());
    assertFalse(certainty.isFenced(state));
  }

  private final class MemoryLog implements StateLog {
    @Override
    public void start(RoleListener listener) {}

    @Override
    public ClusterState getState() {
      return state;
    }

    @Override
    public CompletableFuture<Void> appendChange(StateChange change) {
      if (remainingFailureCount-- > 0) {
        return CompletableFuture.failedFuture(new IOException("disk error"));
      }
      state = state.applyChange(change);
      return CompletableFuture.allOf();
    }

    @Override
    public Optional<String> getLeaderId() {
      return Optional.empty();
    }

    @Override
    public Optional<String> findProblem() {
      return Optional.empty();
    }

    @Override
    public void close() {}
  }
}
