package io.bordermine.site.replication;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.Network;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.epoch.Epochs;
import io.bordermine.site.log.HistoryFile;
import io.bordermine.site.log.LogBackup;
import io.bordermine.site.log.LogBackup.Defect;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.replication.wire.NodeReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Backs up one node's log, and refuses an outdated one. A disk does not show that its node has been
 * replaced, so the site's running nodes are asked what they have committed. Methods block.
 */
public final class SiteBackup {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final EventLoop loop;
  private final SiteSettings settings;
  private final NodeSurvey survey;

  /**
   * A finished backup.
   *
   * @param confirmed whether the running nodes showed that it holds every acknowledged operation
   */
  public record Result(SitePosition tail, boolean confirmed) {}

  /** {@code settings} are those of the node whose log is copied. */
  public SiteBackup(Network network, EventLoop loop, SiteSettings settings) {
    this.loop = loop;
    this.settings = settings;
    survey = new NodeSurvey(network, loop, settings.getSite());
  }

  public Result copyLog(Path source, Path target, Set<Defect> accepted)
      throws IOException, InterruptedException {
    LogBackup.checkDirectories(source, target);
    List<NodeReport> reports = collectReports(settings.configuredNodes());
    SiteEpoch stored = new EpochFiles(new FileDisk(source)).readEpoch(settings, 0);
    SiteEpoch latest =
        reports.stream()
            .map(NodeReport::getEpoch)
            .reduce(stored, BinaryOperator.maxBy(Epochs.ORDER));
    Optional<NodeReport> servingCopy =
        reports.stream()
            .filter(report -> isServingCopy(report, latest))
            .max(Comparator.comparingLong(NodeReport::getCommittedSequence));
    if (servingCopy.isEmpty() && isSpareIn(latest)) {
      throw createOutdatedError("is a spare, and no running copy confirms its log", latest);
    }
    List<RecordId> required = listCommittedRecords(reports, latest);
    if (servingCopy.isPresent()) {
      waitUntilCommitted(required.getFirst().sequence());
    }
    boolean allAnswered = reports.size() == settings.configuredNodes().size();
    boolean confirmed = isConfirmed(reports, latest, allAnswered);
    var history = new HistoryFile(new FileDisk(source));
    history.readFile(/* hasNeverReconciled= */ false);
    boolean abandoned =
        Epochs.precedesAcceptedLoss(stored, latest) && !history.isCurrentIn(latest, 0);
    SitePosition tail =
        LogBackup.copyLog(
            settings.getSite(),
            source,
            target,
            accepted,
            index -> {
              requireRecords(index, required, latest);
              long lastSequence = required.isEmpty() ? 0 : required.getFirst().sequence();
              if (abandoned && index.getCommitted().sequence() > lastSequence) {
                throw createOutdatedError("has records whose loss the site has accepted", latest);
              }
              if (!confirmed && !accepted.contains(Defect.UNCONFIRMED_LOG)) {
                throw createUnconfirmedError(index);
              }
              return confirmed;
            });
    return new Result(tail, confirmed);
  }

  /** A copy that was paused may report itself as replicating, although the others have gone on. */
  static boolean isConfirmed(List<NodeReport> reports, SiteEpoch epoch, boolean allAnswered) {
    return reports.stream().filter(report -> isServingCopy(report, epoch)).count()
        >= (allAnswered ? 1 : 2);
  }

  /** Returns the records that any node knows to be committed, serving or not, the latest first. */
  private static List<RecordId> listCommittedRecords(List<NodeReport> reports, SiteEpoch epoch) {
    Stream<RecordId> reported =
        reports.stream()
            .filter(report ->
                isServingCopy(report, epoch)
                    || !SpareRecords.isAbandoned(report.getHistoryEpoch(), epoch))
            .map(report -> new RecordId(report.getCommittedSequence(), report.getCommittedHash()));
    return reported.sorted(Comparator.comparingLong(RecordId::sequence).reversed()).toList();
  }

  private boolean isSpareIn(SiteEpoch epoch) {
    return epoch.getMembersCount() > 0
        && Stream.of(Epochs.getPrimary(epoch), Epochs.getReplica(epoch))
            .noneMatch(member -> member.getNode().getId().equals(settings.node().getId()));
  }

  private static boolean isServingCopy(NodeReport report, SiteEpoch epoch) {
    return report.getServing() && report.getEpoch().getId() == epoch.getId();
  }

  private void requireRecords(LogIndex index, List<RecordId> required, SiteEpoch epoch) {
    for (RecordId record : required) {
      if (!index.containsRecord(record)) {
        throw createOutdatedError(
            "lacks committed sequence %d; its log ends at sequence %d"
                .formatted(record.sequence(), index.getTail().sequence()),
            epoch);
      }
      index.advanceCommitted(record);
    }
  }

  /** Gives a running node, such as a spare, time to copy the log up to {@code sequence}. */
  private void waitUntilCommitted(long sequence) throws InterruptedException {
    long startNanos = loop.nanoTime();
    while (loop.nanoTime() - startNanos < CATCH_UP_TIMEOUT.toNanos()
        && collectReports(List.of(settings.node())).stream()
            .anyMatch(report -> report.getCommittedSequence() < sequence)) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private List<NodeReport> collectReports(List<NodeEndpoint> nodes) {
    return CompletableFuture.completedFuture(nodes)
        .thenComposeAsync(survey::collectReports, loop)
        .join();
  }

  private BordermineException createUnconfirmedError(LogIndex index) {
    return new BordermineException(
        ErrorCode.REPLICA_UNAVAILABLE,
        ("the running nodes of site %s cannot confirm that the log of node %s is current, so it may"
                + " lack operations after sequence %d; start the site, or pass --accept-unconfirmed")
            .formatted(
                settings.getSite(), settings.node().getId(), index.getCommitted().sequence()));
  }

  private BordermineException createOutdatedError(String cause, SiteEpoch epoch) {
    return new BordermineException(
        ErrorCode.REPLICA_UNAVAILABLE,
        "node %s %s; the copies of site %s are on nodes %s and %s, so back up one of them that is ready"
            .formatted(
                settings.node().getId(),
                cause,
                settings.getSite(),
                Epochs.getPrimary(epoch).getNode().getId(),
                Epochs.getReplica(epoch).getNode().getId()));
  }
}
