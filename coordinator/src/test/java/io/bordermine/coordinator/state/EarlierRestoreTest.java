package io.bordermine.coordinator.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.coordinator.state.wire.StateChange;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EarlierRestoreTest {
  /** The log lines are those of releases 0.1.0 and 0.2.0, whose records have no loss epoch. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          restored as a new member, discarding published sequence 5 | 1
          replaced lost node a by b at http://b:1                   | 1
          replaced node a by a at http://a:1                        | 0
          """)
  void lossThatAnEarlierReleaseAcceptedStaysAccepted(String summary, long expectedEpoch)
      throws IOException {
    var fixture = new SingleStoreFixture(1, 2);
    fixture.waitFor(
        fixture.store.changeMembership(editor -> {
          StateChange.Builder change = editor.restoreSite(editor.state().getSite("site-0"), 1);
          change.getSitesBuilder(0).getAssignmentBuilder().clearAcceptedLossEpoch();
          change
              .getEventsBuilder(0)
              .setDescription("site-0: " + summary + " (epoch 1, primary p, replica r)");
          return change;
        }));
    fixture.restartStore();
    assertEquals(
        expectedEpoch, fixture.store.findAssignment("site-0").orElseThrow().getAcceptedLossEpoch());
    assertEquals(0, fixture.store.findAssignment("site-1").orElseThrow().getAcceptedLossEpoch());
  }
}
