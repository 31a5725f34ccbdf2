package io.bordermine.coordinator.state.log;

import io.bordermine.coordinator.state.wire.RaftPosition;
import java.util.Comparator;

/** Creates and orders positions in a state log. */
public final class LogPositions {
  public static final Comparator<RaftPosition> LAST_ENTRY_ORDER =
      Comparator.comparingLong(RaftPosition::getLastEntryTerm)
          .thenComparingLong(RaftPosition::getLastEntryIndex);

  private LogPositions() {}

  /** Creates a position. An empty log has entry term 0, with index 0 or -1. */
  public static RaftPosition createPosition(long term, long lastEntryTerm, long lastEntryIndex) {
    return RaftPosition.newBuilder()
        .setTerm(Math.max(term, lastEntryTerm))
        .setLastEntryTerm(lastEntryTerm)
        .setLastEntryIndex(Math.max(0, lastEntryIndex))
        .build();
  }
}
