package io.bordermine.systemtests.simulation;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.client.LogEntry;
import io.bordermine.core.Membership;
import io.bordermine.site.replication.ReplicatedLog;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import io.bordermine.workload.history.CheckReport;
import io.bordermine.workload.history.History;
import io.bordermine.workload.history.HistoryChecker;
import io.bordermine.workload.history.Query;
import io.bordermine.workload.history.ReceivedAnswer;
import io.bordermine.workload.history.Write;
import io.bordermine.workload.oracle.RecordedBatches;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What the clients of a simulated cluster have sent and received. A restore divides it into two
 * histories, each of which is checked against its own log of the restored site.
 */
final class SimulatedHistory {
  final RecordedBatches batches = new RecordedBatches();
  final List<Write> writes = new ArrayList<>();
  final List<Query> queries = new ArrayList<>();
  private final SimulatedCluster cluster;
  private final List<Consumer<History>> declarations = new ArrayList<>();
  private final Map<String, Long> absenceStartNanos = new HashMap<>();
  private final Set<String> resultIdsAfterRestore = new HashSet<>();
  private @Nullable Restore restore;
  private long restoreAcceptedNanos = Long.MAX_VALUE;

  private record Restore(
      String site,
      List<LogEntry> lostLog,
      long backupSequence,
      int writeCount,
      long membershipVersion) {}

  SimulatedHistory(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Declares that answers may omit {@code site} from now on. */
  void startAbsence(Site site) {
    absenceStartNanos.putIfAbsent(site.id(), cluster.simulation.getNanoTime());
  }

  void endAbsence(Site site) {
    Long startNanos = absenceStartNanos.remove(site.id());
    long endNanos = cluster.simulation.getNanoTime();
    if (startNanos != null) {
      declarations.add(history -> history.allowAbsence(site.id(), startNanos, endNanos));
    }
  }

  /** Declares that a healthy site is about to lose its operations after {@code backupSequence}. */
  void recordRestore(Site site, long backupSequence, long membershipVersion) {
    restore =
        new Restore(site.id(), readLog(site), backupSequence, writes.size(), membershipVersion);
  }

  /** Declares that {@code restore-site} has succeeded. */
  void recordRestoreAcceptance() {
    restoreAcceptedNanos = cluster.simulation.getNanoTime();
  }

  /** Records the membership of a result, which shows whether it includes the restored site. */
  void recordMembership(String resultId, long sentNanos, Membership membership) {
    Restore current = restore;
    if (current != null
        && (sentNanos >= restoreAcceptedNanos
            || membership.members().stream()
                .anyMatch(member ->
                    member.site().equals(current.site())
                        && member.joinedVersion() > current.membershipVersion()))) {
      resultIdsAfterRestore.add(resultId);
    }
  }

  /** Checks every write and answer so far. All sites must be healthy. */
  CheckReport.Totals checkPromises() {
    Map<String, List<LogEntry>> logs = readLogs();
    if (restore == null) {
      return checkPart(logs, writes, _ -> true);
    }
    List<Write> earlierWrites = new ArrayList<>();
    List<Write> laterWrites = new ArrayList<>();
    for (int index = 0; index < writes.size(); index++) {
      Write write = writes.get(index);
      boolean otherSite = !write.site().equals(restore.site());
      if (otherSite || index < restore.writeCount()) {
        earlierWrites.add(write);
      }
      if (otherSite
          || index >= restore.writeCount()
          || write.reply() == null
          || write.reply().sequence() <= restore.backupSequence()) {
        laterWrites.add(write);
      }
    }
    checkPart(logs, laterWrites, resultIdsAfterRestore::contains);
    logs.put(restore.site(), restore.lostLog());
    return checkPart(logs, earlierWrites, resultId -> !resultIdsAfterRestore.contains(resultId));
  }

  private CheckReport.Totals checkPart(
      Map<String, List<LogEntry>> logs, List<Write> partWrites, Predicate<String> includesResult) {
    var history = new History();
    declarations.forEach(declaration -> declaration.accept(history));
    absenceStartNanos.forEach(
        (site, startNanos) -> history.allowAbsence(site, startNanos, Long.MAX_VALUE));
    partWrites.forEach(history::addWrite);
    for (Query query : queries) {
      List<ReceivedAnswer> answers =
          query.answers().stream()
              .filter(answer -> includesResult.test(answer.line().resultId()))
              .toList();
      history.addQuery(
          new Query(
              query.threshold(),
              query.allowLag(),
              query.sentNanos(),
              answers,
              query.scope(),
              query.restriction(),
              query.refining()));
    }
    CheckReport report = HistoryChecker.checkHistory(history, logs, batches);
    assertEquals(List.of(), report.getViolations());
    return report.getTotals();
  }

  Map<String, List<LogEntry>> readLogs() {
    return cluster.sites.stream().collect(Collectors.toMap(Site::id, SimulatedHistory::readLog));
  }

  private static List<LogEntry> readLog(Site site) {
    ReplicatedLog log = site.replica().getIngestion().getLog();
    return LongStream.rangeClosed(1, requireNonNull(log.getState().committed()).sequence())
        .mapToObj(log.getIndex()::getHeader)
        .map(header ->
            new LogEntry(
                header.getSequence(),
                header.isInsert() ? "insert" : "expire",
                header.batchId(),
                log.getOperation(header.getSequence()).basketCount()))
        .toList();
  }
}
