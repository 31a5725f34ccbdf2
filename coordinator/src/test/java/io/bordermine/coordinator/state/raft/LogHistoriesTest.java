package io.bordermine.coordinator.state.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.coordinator.state.wire.LogHistory;
import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.StateChange;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class LogHistoriesTest {
  private static final StateChange CATCH_UP = StateChange.newBuilder().setVerified(true).build();
  private static final StateChange CHANGE = StateChange.newBuilder().addConfirmedSites("a").build();

  private final List<LogEntryProto> prefix = appendTerm(List.of(), 1, createOrigin(7), CHANGE);

  private static StateChange createOrigin(long timeMillis) {
    return StateChange.newBuilder()
        .addEvents(MembershipEvent.newBuilder().setTimeMillis(timeMillis))
        .build();
  }

  /** Returns {@code log} with the configuration entry and the {@code changes} of a new leader. */
  private static List<LogEntryProto> appendTerm(
      List<LogEntryProto> log, long term, StateChange... changes) {
    List<LogEntryProto> entries = new ArrayList<>(log);
    entries.add(LogEntryProto.newBuilder().setTerm(term).setIndex(entries.size()).build());
    ClientId clientId = ClientId.randomId();
    for (StateChange change : changes) {
      byte[] payload = change.toBuilder().setTerm(term).build().toByteArray();
      entries.add(
          LogEntryProto.newBuilder()
              .setTerm(term)
              .setIndex(entries.size())
              .setStateMachineLogEntry(
                  StateMachineLogEntryProto.newBuilder()
                      .setClientId(clientId.toByteString())
                      .setLogData(ByteString.copyFrom(payload)))
              .build());
    }
    return entries;
  }

  private static LogHistory readHistory(List<LogEntryProto> entries, LogHistory snapshot)
      throws IOException {
    var log =
        (RaftLog)
            Proxy.newProxyInstance(
                RaftLog.class.getClassLoader(),
                new Class<?>[] {RaftLog.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "getStartIndex" -> 0L;
                      case "getNextIndex" -> (long) entries.size();
                      default -> entries.get(Math.toIntExact((long) arguments[0]));
                    });
    return LogHistories.readHistory(log, snapshot);
  }

  private static LogHistory readHistory(List<LogEntryProto> entries) throws IOException {
    return readHistory(entries, LogHistory.getDefaultInstance());
  }

  private static void assertConflict(boolean expected, LogHistory first, LogHistory second) {
    assertEquals(expected, LogHistories.areConflicting(first, second), () -> first + "/" + second);
    assertEquals(expected, LogHistories.areConflicting(second, first), () -> second + "/" + first);
  }

  @Test
  void prefixesOfOneLogNeverConflict() throws IOException {
    List<LogEntryProto> log = prefix;
    for (int term = 3; term < 2200; term += 2) {
      log = appendTerm(log, term, CHANGE, CATCH_UP, CHANGE);
    }
    List<LogHistory> histories = new ArrayList<>();
    for (int size : List.of(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 400, 4095, 4100, 4105, log.size())) {
      histories.add(readHistory(log.subList(0, size)));
    }
    // An earlier release's snapshot has no term ids.
    for (int index : List.of(3, 5, 6, 4101)) {
      TermIndex lastEntry = TermIndex.valueOf(log.get(index));
      histories.add(readHistory(log, LogHistories.describeSnapshot(createOrigin(7), lastEntry)));
    }
    StateChange snapshot =
        createOrigin(7).toBuilder().putAllTermIds(readHistory(prefix).getTermIdsMap()).build();
    histories.add(LogHistories.describeSnapshot(snapshot, TermIndex.valueOf(log.get(3))));
    histories.forEach(first -> histories.forEach(other -> assertConflict(false, first, other)));
  }

  @Test
  void uncommittedEntriesOfAFormerLeaderAreNoConflict() throws IOException {
    assertConflict(
        false,
        readHistory(appendTerm(prefix, 2, CATCH_UP, CHANGE, CATCH_UP)),
        readHistory(appendTerm(prefix, 3, CHANGE, CHANGE)));
  }

  @Test
  void eachDifferenceOfCommittedEntriesIsAConflict() throws IOException {
    LogHistory current = readHistory(appendTerm(prefix, 3, CHANGE, CHANGE));
    assertConflict(true, current, readHistory(appendTerm(prefix, 2, CHANGE, CHANGE)));
    assertConflict(true, current, readHistory(appendTerm(prefix, 3, CHANGE, CHANGE)));
    assertConflict(true, current, readHistory(appendTerm(prefix, 9, CATCH_UP)));
    assertConflict(
        true, current, LogHistories.describeSnapshot(createOrigin(8), TermIndex.valueOf(9, 1024)));
    assertConflict(
        true, current, LogHistories.describeSnapshot(createOrigin(7), TermIndex.valueOf(1, 1024)));
  }
}
