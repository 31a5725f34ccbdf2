package io.bordermine.coordinator.state.leadership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.protocol.wire.ChangeMark;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SharedSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeWitnessesTest {
  private static final SharedSettings FIRST_SETTINGS =
      SharedSettings.newBuilder().setVersion(1).build();

  private final ChangeWitnesses witnesses = new ChangeWitnesses(7, new CopyReports(List.of()));

  @ParameterizedTest
  @CsvSource({"add, 1", "create, 0"})
  void firstMarkCoversTheChangesOfAnEarlierRelease(String eventType, int expectedRequiredCount) {
    StateChange.Builder change = StateChange.newBuilder().setSettings(FIRST_SETTINGS);
    witnesses.markChange(createState(eventType), change);
    assertEquals(expectedRequiredCount, change.getChangeMarks(0).getRequired().getChangesCount());
  }

  @Test
  void unknownMarkOfRelease040StopsAnswers() {
    ClusterState state = createState("create");
    var mark = ChangeMark.newBuilder().setLeadershipId(3).setNumber(1);
    witnesses.recordEchoes(state, List.of(CopyStatus.newBuilder().setLastChange(mark).build()));
    assertTrue(witnesses.isOutdated(state));
  }

  @ParameterizedTest
  @CsvSource({"0, false", "30, true"})
  void unknownMarkWithOtherFirstSettingsStopsAnswers(int windowDays, boolean expected) {
    ClusterState state = createState("create");
    StateChange.Builder change = StateChange.newBuilder().setSettings(FIRST_SETTINGS);
    witnesses.markChange(state, change);
    state = state.applyChange(change.build());
    var mark =
        change.getChangeMarks(0).toBuilder()
            .setLeadershipId(3)
            .setSettings(FIRST_SETTINGS.toBuilder().setWindowDays(windowDays));
    witnesses.recordEchoes(state, List.of(CopyStatus.newBuilder().setLastChange(mark).build()));
    assertEquals(expected, witnesses.isOutdated(state));
  }

  private static ClusterState createState(String eventType) {
    return ClusterState.EMPTY.applyChange(
        StateChange.newBuilder()
            .addEvents(MembershipEvent.newBuilder().setVersion(1).setType(eventType))
            .build());
  }
}
