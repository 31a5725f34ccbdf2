package io.bordermine.coordinator.state.leadership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.wire.LogProof;
import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SiteAssignment;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CutCertaintyTest {
  /** Release 0.2.0 had the witness, but logged no leadership ids. */
  @Test
  void witnessAloneDoesNotProveALogWithoutLeadershipIds() {
    ClusterState state =
        ClusterState.EMPTY.applyChange(
            StateChange.newBuilder()
                .addEvents(MembershipEvent.newBuilder().setVersion(1).setSite("north"))
                .addSites(
                    SiteRecord.newBuilder()
                        .setAssignment(SiteAssignment.newBuilder().setSite("north")))
                .build());
    var certainty = new CutCertainty(LogProof.WITNESSED, state, 1, () -> 0);
    assertEquals(Set.of("north"), certainty.listUncertainMembers(state));

    certainty.recordEchoes(
        state, List.of(CopyStatus.newBuilder().setSite("north").setLastLeadershipId(3).build()));
    assertEquals(LogProof.POSSIBLY_STALE, certainty.getProof());
    assertFalse(certainty.isFenced(state));
  }
}
