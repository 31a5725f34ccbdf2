package io.bordermine.coordinator.state.model;

import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.protocol.ChangeMarks;
import io.bordermine.protocol.wire.ChangeMark;
import io.bordermine.protocol.wire.SharedSettings;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The changes that a {@link ClusterState} includes or knows to be lost. The components are
 * described at the fields of {@code StateChange}.
 */
public record ChangeHistory(
    SequencedMap<Long, ChangeMark> marksByLeadership, boolean outdated, SharedSettings settings) {
  private static final ChangeMark NO_CHANGE = ChangeMark.getDefaultInstance();
  static final ChangeHistory EMPTY =
      new ChangeHistory(
          Collections.emptyNavigableMap(), false, SharedSettings.getDefaultInstance());

  /** The echo of an older leadership's change is taken for a lost one, which is safe. */
  private static final int MAX_MARK_COUNT = 4096;

  /** Returns a mark with the number 0 if there has been no change. */
  public ChangeMark getLastChange() {
    return marksByLeadership.isEmpty() ? NO_CHANGE : marksByLeadership.sequencedValues().getLast();
  }

  public boolean hasSettings() {
    return settings.getVersion() > 0;
  }

  public boolean containsChange(ChangeMark mark) {
    return mark.getNumber()
            <= marksByLeadership.getOrDefault(mark.getLeadershipId(), NO_CHANGE).getNumber()
        || precedesConfirmedLoss(mark);
  }

  /** A node that was off may return with an ancestor of a lost mark that is already confirmed. */
  private boolean precedesConfirmedLoss(ChangeMark mark) {
    long confirmedNumber = getLastChange().getConfirmedNumber();
    return marksByLeadership.values().stream()
        .anyMatch(logged ->
            logged.getNumber() <= confirmedNumber && ChangeMarks.isSuccessor(logged, mark));
  }

  ChangeHistory applyChange(StateChange change) {
    if (change.getChangeMarksCount() == 0) {
      return this;
    }
    var next = new LinkedHashMap<>(marksByLeadership);
    change.getChangeMarksList().forEach(mark -> next.putLast(mark.getLeadershipId(), mark));
    while (next.size() > MAX_MARK_COUNT) {
      next.pollFirstEntry();
    }
    return new ChangeHistory(
        next,
        change.hasOutdated() ? change.getOutdated() : outdated,
        change.hasSettings() ? change.getSettings() : settings);
  }

  StateChange toSnapshot() {
    return marksByLeadership.isEmpty()
        ? StateChange.getDefaultInstance()
        : StateChange.newBuilder()
            .addAllChangeMarks(marksByLeadership.values())
            .setOutdated(outdated)
            .setSettings(settings)
            .build();
  }
}
