package io.bordermine.coordinator.engine.standby;

import io.bordermine.coordinator.engine.contributions.AbsentSites;
import io.bordermine.coordinator.engine.counts.SiteReport;
import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.protocol.wire.StoredContribution;
import io.bordermine.runtime.NodeRuntime;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * A follower's decoded vectors of the sites that have missed a step of one tier. Its first answer
 * as the leader needs their bounds. Confined to the event loop.
 */
final class StandbyReports {
  /** A site that is in the same state at two checks is not merely late. */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(3);

  private final NodeRuntime runtime;
  private final long memoryBytes;
  private final Map<StoredContribution, CompletableFuture<SiteReport>> reports = new HashMap<>();
  private Set<StoredContribution> previousStates = Set.of();
  private CompletableFuture<?> lastDecoding = CompletableFuture.completedFuture(true);
  private long nextCheckNanos;

  StandbyReports(NodeRuntime runtime, long memoryBytes) {
    this.runtime = runtime;
    this.memoryBytes = memoryBytes;
    nextCheckNanos = runtime.loop().nanoTime();
  }

  /** Omits the time of the last confirmation, which does not change the report. */
  private static StoredContribution getState(LoggedContribution contribution) {
    return contribution.stored().toBuilder().clearConfirmedMillis().build();
  }

  /** Decodes the new absent sites, one at a time. No operation on {@code sums} may be running. */
  void updateIfDue(ReplayedSums sums, Collection<LoggedContribution> contributions) {
    if (runtime.loop().nanoTime() < nextCheckNanos || !lastDecoding.isDone()) {
      return;
    }
    nextCheckNanos = runtime.loop().nanoTime() + CHECK_INTERVAL.toNanos();
    long newestId = sums.getPlan().getVersion().id();
    Map<StoredContribution, LoggedContribution> absent = new LinkedHashMap<>();
    for (LoggedContribution contribution : contributions) {
      long versionId = contribution.stored().getPlanVersion();
      if (versionId != 0 && versionId != newestId && sums.includes(contribution.stored())) {
        absent.put(getState(contribution), contribution);
      }
    }
    reports.keySet().retainAll(absent.keySet());
    reports.values().removeIf(CompletableFuture::isCompletedExceptionally);
    // A borrowed vector may be far larger than the tier's own plan.
    int maxSize =
        absent.keySet().stream()
            .filter(state -> state.getOtherChain() != 0)
            .mapToInt(state -> sums.getVersion(state.getPlanVersion()).size())
            .reduce(sums.getPlan().getPlan().size(), Math::max);
    long maxCount = AbsentSites.computeMaxDecodedItemsets(memoryBytes) / maxSize;
    // In a step, most sites lack the newest version.
    if (2 * absent.size() <= contributions.size()) {
      absent.forEach((state, contribution) -> {
        if (reports.size() < maxCount
            && previousStates.contains(state)
            && !reports.containsKey(state)) {
          var reader = sums.createReportReader(contribution, runtime.backgroundWorkers());
          var report = lastDecoding.thenCompose(_ -> reader.get());
          reports.put(state, report);
          lastDecoding = report.handle((_, _) -> true);
        }
      });
    }
    previousStates = absent.keySet();
  }

  /** Returns the decoded reports of {@code contributions}, by their vectors. */
  Map<SiteVector, SiteReport> getReports(Collection<LoggedContribution> contributions) {
    Map<SiteVector, SiteReport> decoded = new HashMap<>();
    for (LoggedContribution contribution : contributions) {
      CompletableFuture<SiteReport> report = reports.get(getState(contribution));
      if (report != null && report.state() == Future.State.SUCCESS) {
        decoded.put(contribution.vector(), report.resultNow());
      }
    }
    decoded.remove(SiteVector.UNKNOWN);
    return decoded;
  }
}
