package io.bordermine.systemtests.simulation;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.LogEntry;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.Membership;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.replication.ReplicatedLog;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import io.bordermine.workload.history.CheckReport;
import io.bordermine.workload.history.History;
import io.bordermine.workload.history.HistoryChecker;
import io.bordermine.workload.history.Lookup;
import io.bordermine.workload.history.Query;
import io.bordermine.workload.history.ReceivedAnswer;
import io.bordermine.workload.history.Write;
import io.bordermine.workload.oracle.RecordedBatches;
import io.bordermine.workload.oracle.Scope;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the clients of a simulated cluster have sent and received. A restore divides it into two
 * histories, each of which is checked against its own log of the restored site.
 */
final class SimulatedHistory {
  /** Only a stream that lowers its threshold may have a bound equal to its {@code minCount}. */
  boolean hasContinuedStreams;

  static final LocalDate START_DATE = LocalDate.ofInstant(SimulatedNode.START_TIME, ZoneOffset.UTC);

  final RecordedBatches batches = new RecordedBatches();
  final List<Write> writes = new ArrayList<>();
  final List<Query> queries = new ArrayList<>();

  /** The dates that clients send. A site dates the other batches by its clock. */
  final Map<String, LocalDate> datesByBatchId = new HashMap<>();

  private final SimulatedCluster cluster;
  private final List<Lookup> lookups = new ArrayList<>();
  private final List<Lookup> lookupsAfterRestore = new ArrayList<>();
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

  /** Allows the absence of a site that was created after the first answers. */
  void startAbsenceAtOrigin(Site site) {
    absenceStartNanos.put(site.id(), 0L);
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

  void recordCatalog(QueryEngine.Scope scope) {
    ItemMapping mapping = scope.baskets().mapping();
    if (mapping != null) {
      declarations.add(history ->
          history.addCatalogLevel(
              HistoryForms.getCatalogVersion(scope),
              HistoryForms.LEVEL,
              HistoryForms.convertMapping(mapping)));
    }
  }

  void addAnswer(Query query, ReceivedAnswer answer, Membership membership) {
    query.answers().add(answer);
    if (followsRestore(query.sentNanos(), membership)) {
      resultIdsAfterRestore.add(answer.line().resultId());
    }
  }

  void addLookup(Lookup lookup, Membership membership) {
    (followsRestore(lookup.sentNanos(), membership) ? lookupsAfterRestore : lookups).add(lookup);
  }

  /** Adds counts at the cut of an earlier result, which belong to the history of that result. */
  void addLookupOfResult(Lookup lookup, String resultId) {
    (resultIdsAfterRestore.contains(resultId) ? lookupsAfterRestore : lookups).add(lookup);
  }

  private boolean followsRestore(long sentNanos, Membership membership) {
    Restore current = restore;
    return current != null
        && (sentNanos >= restoreAcceptedNanos
            || membership.members().stream()
                .anyMatch(member ->
                    member.site().equals(current.site())
                        && member.joinedVersion() > current.membershipVersion()));
  }

  /** Checks every write and answer so far. All sites must be healthy. */
  CheckReport.Totals checkPromises() {
    Map<String, List<LogEntry>> logs = readLogs(cluster.sites);
    if (restore == null) {
      return checkPart(logs, writes, false);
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
    checkPart(logs, laterWrites, true);
    logs.put(restore.site(), restore.lostLog());
    return checkPart(logs, earlierWrites, false);
  }

  private CheckReport.Totals checkPart(
      Map<String, List<LogEntry>> logs, List<Write> partWrites, boolean afterRestore) {
    var history = new History();
    declarations.forEach(declaration -> declaration.accept(history));
    absenceStartNanos.forEach(
        (site, startNanos) -> history.allowAbsence(site, startNanos, Long.MAX_VALUE));
    partWrites.forEach(history::addWrite);
    (afterRestore ? lookupsAfterRestore : lookups).forEach(history::addLookup);
    for (Query query : queries) {
      List<ReceivedAnswer> answers =
          query.answers().stream()
              .filter(answer ->
                  resultIdsAfterRestore.contains(answer.line().resultId()) == afterRestore)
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
    for (Query query : history.getQueries()) {
      for (ReceivedAnswer answer : query.answers()) {
        long expected = countBaskets(logs, answer.line().cut(), query.scope());
        long unlistedBound = answer.line().unlistedUpperBound();
        assertTrue(
            unlistedBound > answer.line().minCount()
                || (hasContinuedStreams && unlistedBound == answer.line().minCount())
                || unlistedBound < query.threshold().getMinCount(expected),
            () ->
                "%s appears complete, but its scope has %d baskets"
                    .formatted(answer.line(), expected));
      }
    }
    return report.getTotals();
  }

  long countBaskets(Map<String, List<LogEntry>> logs, Map<String, Long> cut, Scope scope) {
    return cut.entrySet().stream()
        .flatMapToLong(position ->
            requireNonNull(logs.get(position.getKey())).stream()
                .limit(position.getValue())
                .mapToLong(entry ->
                    (entry.isInsert() ? 1 : -1)
                        * scope.countBaskets(
                            batches, position.getKey(), entry.batchId(), entry.basketCount())))
        .sum();
  }

  Map<String, List<LogEntry>> readLogs(List<Site> sites) {
    return sites.stream().collect(Collectors.toMap(Site::id, this::readLog));
  }

  private List<LogEntry> readLog(Site site) {
    ReplicatedLog log = site.replica().getIngestion().getLog();
    List<LogEntry> entries = new ArrayList<>();
    for (long sequence = 1;
        sequence <= requireNonNull(log.getState().committed()).sequence();
        sequence++) {
      RecordHeader header = log.getIndex().getHeader(sequence);
      recordDate(site, header.batchId(), LocalDate.ofEpochDay(header.epochDay()));
      entries.add(
          new LogEntry(
              sequence,
              header.isInsert() ? "insert" : "expire",
              header.batchId(),
              log.getOperation(sequence).basketCount()));
    }
    return entries;
  }

  /**
   * A run starts at midnight, where a clock within the tolerance may still show the previous day.
   */
  private void recordDate(Site site, String batchId, LocalDate date) {
    long dayCount = date.toEpochDay() - START_DATE.toEpochDay();
    assertTrue(
        datesByBatchId.containsKey(batchId)
            ? date.equals(datesByBatchId.get(batchId))
            : dayCount >= -1
                && dayCount <= 1 + Duration.ofNanos(cluster.simulation.getNanoTime()).toDays(),
        () -> batchId + " has the date " + date);
    batches.setDate(site.id(), batchId, date);
  }
}
