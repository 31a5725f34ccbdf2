package io.bordermine.site.replication;

import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.log.index.LogIndex;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The committed records that spares hold and this copy lacks. Each is an acknowledged write, so the
 * copy must not serve until it has them or an operator has accepted their loss. Thread-safe.
 */
final class SpareRecords {
  private final LogIndex index;
  private final Map<String, SpareLog> logsByNode = new TreeMap<>();
  private @Nullable SpareLog ownFormerLog;
  private volatile boolean requested;

  /**
   * The log of one spare.
   *
   * @param historyEpoch the last epoch in which it was part of the site's history
   */
  record SpareLog(String node, RecordId committed, long historyEpoch) {}

  SpareRecords(LogIndex index) {
    this.index = index;
  }

  static boolean isAbandoned(long historyEpoch, SiteEpoch epoch) {
    return historyEpoch < epoch.getAcceptedLossEpoch();
  }

  /**
   * Records {@code log}, and returns whether this copy must have its last record but lacks it. A
   * shorter log does not replace a longer one, because a spare that is wiped undoes no loss.
   */
  synchronized boolean addLog(SpareLog log, SiteEpoch epoch) {
    removeResolvedLogs(epoch);
    if (isResolved(log, epoch)) {
      return false;
    }
    logsByNode.merge(
        log.node,
        log,
        BinaryOperator.maxBy(Comparator.comparingLong(known -> known.committed.sequence())));
    return true;
  }

  /** Records the log that this node had before its restart; see {@link CommitWitness}. */
  synchronized void setOwnFormerLog(@Nullable SpareLog log) {
    ownFormerLog = log;
  }

  /** Returns the last commit of this node's former log if its log lacks that, or the origin. */
  synchronized RecordId findMissingFormerRecord(SiteEpoch epoch) {
    return ownFormerLog != null
            && ownFormerLog.historyEpoch >= epoch.getHistoryEpoch()
            && !index.containsRecord(ownFormerLog.committed)
        ? ownFormerLog.committed
        : RecordId.ORIGIN;
  }

  /** Throws unless this copy has every committed record that it, a spare or a coordinator knows. */
  synchronized void requireRecords(SiteEpoch epoch, RecordId known, String site)
      throws IOException {
    removeResolvedLogs(epoch);
    if (!logsByNode.isEmpty()) {
      SpareLog log = logsByNode.values().iterator().next();
      throw new IOException(
          ("node %s has reported committed sequence %d, which the copies lack; they fetch it if"
                  + " their log is a prefix of that node's. Otherwise restore a backup that has it, or"
                  + " move any conflicting log of that node away and accept the loss with `cluster restore-site %s`")
              .formatted(log.node, log.committed.sequence(), site));
    }
    for (RecordId required : List.of(findMissingFormerRecord(epoch), known)) {
      if (!index.containsRecord(required)) {
        throw new IOException(describeLoss(site, required));
      }
    }
  }

  private String describeLoss(String site, RecordId lost) {
    return ("the log ends at sequence %d and lacks published sequence %d with chain hash %016x;"
            + " restore a later backup, or accept the loss with `cluster restore-site %s`")
        .formatted(index.getTail().sequence(), lost.sequence(), lost.chainHash(), site);
  }

  /** Returns whether this primary accepts records from spares, because both copies lack some. */
  boolean isRequested() {
    return requested;
  }

  void setRequested(boolean requested) {
    this.requested = requested;
  }

  private void removeResolvedLogs(SiteEpoch epoch) {
    logsByNode.values().removeIf(log -> isResolved(log, epoch));
  }

  private boolean isResolved(SpareLog log, SiteEpoch epoch) {
    return index.containsRecord(log.committed) || isAbandoned(log.historyEpoch, epoch);
  }
}
