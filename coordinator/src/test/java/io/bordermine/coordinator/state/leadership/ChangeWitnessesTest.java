package io.bordermine.coordinator.state.leadership;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.simulation.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeWitnessesTest {
  @ParameterizedTest
  @CsvSource({"add, 1", "create, 0"})
  void changeOfAnEarlierReleaseIsMarkedOnce(String eventType, int expectedMarkCount) {
    var witnesses =
        new ChangeWitnesses(new Simulation(1).addNode("leader").start().loop(), 7, true);
    ClusterState state =
        ClusterState.EMPTY.applyChange(
            StateChange.newBuilder()
                .addEvents(MembershipEvent.newBuilder().setVersion(1).setType(eventType))
                .build());
    for (int expected : new int[] {expectedMarkCount, 0}) {
      StateChange.Builder publication = StateChange.newBuilder();
      witnesses.markChange(state, publication, true);
      assertEquals(expected, publication.getChangeMarksCount());
      state = state.applyChange(publication.build());
    }
  }
}
