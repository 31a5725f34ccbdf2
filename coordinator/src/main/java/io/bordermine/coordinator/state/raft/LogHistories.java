package io.bordermine.coordinator.state.raft;

import io.bordermine.coordinator.state.wire.LogHistory;
import io.bordermine.coordinator.state.wire.StateChange;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Detects logs that have committed different entries. A group that has lost its disks reuses terms,
 * so Raft cannot compare its log with a former disk's. Two logs of one history never conflict,
 * however old one is. See journal/decisions/coordinator-recovery.md.
 */
final class LogHistories {
  private static final int MAX_TERM_COUNT = 1024;

  private LogHistories() {}

  static LogHistory describeSnapshot(StateChange snapshot, TermIndex lastEntry) {
    // A snapshot may end with the configuration entry that starts a term, which has no id.
    long term = lastEntry.getTerm();
    return extendHistory(LogHistory.getDefaultInstance(), snapshot, lastEntry)
        .setLastDecidedTerm(snapshot.containsTermIds(term) ? term : term - 1)
        .putAllTermIds(snapshot.getTermIdsMap())
        .build();
  }

  /** Returns {@code history} with the committed {@code entry}, which contains {@code change}. */
  static LogHistory appendEntry(LogHistory history, LogEntryProto entry, StateChange change) {
    LogHistory.Builder next =
        extendHistory(
            history,
            change.getTerm() == entry.getTerm() ? change : StateChange.getDefaultInstance(),
            TermIndex.valueOf(entry));
    if (!history.containsTermIds(entry.getTerm())) {
      // Only the leader's server submits entries, and each server draws a random client id.
      ClientId clientId = ClientId.valueOf(entry.getStateMachineLogEntry().getClientId());
      next.putTermIds(entry.getTerm(), clientId.getUuid().getLeastSignificantBits());
      if (next.getTermIdsCount() > MAX_TERM_COUNT) {
        next.removeTermIds(getFirstTerm(history));
      }
    }
    return next.build();
  }

  private static LogHistory.Builder extendHistory(
      LogHistory history, StateChange change, TermIndex entry) {
    LogHistory.Builder next = history.toBuilder();
    if (history.getFirstEventMillis() == 0 && change.getEventsCount() > 0) {
      next.setFirstEventMillis(change.getEvents(0).getTimeMillis());
    }
    return next.setCommittedTerm(entry.getTerm())
        .setCommittedIndex(entry.getIndex())
        .setLastDecidedTerm(entry.getTerm());
  }

  /**
   * Returns {@code snapshot} with the entries of {@code log} that are provably committed. Ratis
   * stores no commit index. But a leader submits no entry before all earlier terms are committed,
   * and no change before its previous one is. Only catch-up entries are submitted concurrently.
   */
  static LogHistory readHistory(RaftLog log, LogHistory snapshot) throws IOException {
    LogHistory committed = snapshot;
    LogHistory logged = snapshot;
    LogHistory atLastChange = snapshot;
    long firstIndex = Math.max(log.getStartIndex(), snapshot.getCommittedIndex() + 1);
    for (long index = firstIndex; index < log.getNextIndex(); index++) {
      LogEntryProto entry = log.get(index);
      if (!entry.hasStateMachineLogEntry()) {
        continue;
      }
      if (entry.getTerm() > logged.getCommittedTerm()) {
        committed = logged.toBuilder().setLastDecidedTerm(entry.getTerm() - 1).build();
        atLastChange = committed;
      }
      StateChange change = RaftStateMachine.parseChange(entry);
      logged = appendEntry(logged, entry, change);
      if (change.getTerm() == entry.getTerm() && !isCatchUpEntry(change)) {
        committed = atLastChange;
        atLastChange = logged;
      }
    }
    return committed;
  }

  private static boolean isCatchUpEntry(StateChange change) {
    return change.toBuilder().clearTerm().clearVerified().build().getSerializedSize() == 0;
  }

  static boolean areConflicting(LogHistory first, LogHistory second) {
    boolean differentOrigins =
        first.getFirstEventMillis() != 0
            && second.getFirstEventMillis() != 0
            && first.getFirstEventMillis() != second.getFirstEventMillis();
    // In one log, a later term has higher indexes.
    int termOrder = Long.compare(first.getCommittedTerm(), second.getCommittedTerm());
    int indexOrder = Long.compare(first.getCommittedIndex(), second.getCommittedIndex());
    return differentOrigins
        || termOrder * indexOrder < 0
        || !getSharedTermIds(first, second).equals(getSharedTermIds(second, first));
  }

  /** Returns the ids that {@code history} has for the terms that both histories cover. */
  private static Map<Long, Long> getSharedTermIds(LogHistory history, LogHistory other) {
    long firstTerm = Math.max(getFirstTerm(history), getFirstTerm(other));
    long lastTerm = Math.min(history.getLastDecidedTerm(), other.getLastDecidedTerm());
    return firstTerm > lastTerm
        ? Map.of()
        : new TreeMap<>(history.getTermIdsMap()).subMap(firstTerm, lastTerm + 1);
  }

  private static long getFirstTerm(LogHistory history) {
    return history.getTermIdsCount() == 0
        ? Long.MAX_VALUE
        : Collections.min(history.getTermIdsMap().keySet());
  }
}
