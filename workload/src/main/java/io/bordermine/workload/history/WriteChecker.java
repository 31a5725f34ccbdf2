package io.bordermine.workload.history;

import static java.util.stream.Collectors.groupingBy;

import io.bordermine.client.LogEntry;
import io.bordermine.client.WriteReply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares write requests and their acknowledgements with the final logs. */
final class WriteChecker {
  private final Map<Operation, List<Write>> requests;
  private final SequenceTimeline acknowledged;
  private final CheckReport report;

  private record Operation(String site, String batchId, boolean insert) {}

  WriteChecker(List<Write> writes, SequenceTimeline acknowledged, CheckReport report) {
    this.requests =
        writes.stream()
            .collect(
                groupingBy(write -> new Operation(write.site(), write.batchId(), write.insert())));
    this.acknowledged = acknowledged;
    this.report = report;
  }

  void checkLogs(Map<String, List<LogEntry>> logs) {
    Map<Operation, LogEntry> logged = new HashMap<>();
    logs.forEach((site, log) -> checkLog(site, log, logged));
    requests.forEach((operation, writes) -> checkReplies(operation, writes, logged));
  }

  private void checkLog(String site, List<LogEntry> log, Map<Operation, LogEntry> logged) {
    long sequence = 0;
    for (LogEntry entry : log) {
      Operation operation = new Operation(site, entry.batchId(), entry.isInsert());
      String subject = site + " " + entry;
      if (entry.sequence() != ++sequence) {
        report.addViolation(Rule.SEQUENCE_ORDER, subject + " is at position " + sequence);
      }
      if (logged.putIfAbsent(operation, entry) != null) {
        report.addViolation(Rule.EXACTLY_ONCE, subject + " repeats " + logged.get(operation));
      }
      LogEntry insert = logged.get(new Operation(site, entry.batchId(), true));
      if (insert == null || insert.basketCount() != entry.basketCount()) {
        report.addViolation(Rule.SEQUENCE_ORDER, subject + " follows no insert of that size");
      }
      List<Write> writes = requests.getOrDefault(operation, List.of());
      if (writes.stream()
          .noneMatch(write -> !write.insert() || write.basketCount() == entry.basketCount())) {
        report.addViolation(Rule.SEQUENCE_ORDER, subject + " was never requested");
        continue;
      }
      long previous =
          acknowledged.getSequenceBefore(
              site, writes.stream().mapToLong(Write::sentNanos).min().orElseThrow());
      if (entry.sequence() <= previous) {
        report.addViolation(
            Rule.SEQUENCE_ORDER,
            subject + " was first sent after the acknowledgement of sequence " + previous);
      }
    }
  }

  private void checkReplies(
      Operation operation, List<Write> writes, Map<Operation, LogEntry> logged) {
    LogEntry entry = logged.get(operation);
    int originalCount = 0;
    for (Write write : writes) {
      WriteReply reply = write.reply();
      if (reply == null) {
        continue;
      }
      if (entry == null
          || entry.sequence() != reply.sequence()
          || entry.basketCount() != reply.basketCount()) {
        report.addViolation(
            Rule.DURABILITY,
            "%s received %s, but the log has %s".formatted(operation, reply, entry));
      }
      if (!reply.duplicate()
          && (++originalCount > 1
              || reply.sequence()
                  <= acknowledged.getSequenceBefore(write.site(), write.sentNanos()))) {
        report.addViolation(
            Rule.EXACTLY_ONCE,
            "%s received %s for a sequence that was already assigned".formatted(operation, reply));
      }
    }
  }
}
