package io.bordermine.coordinator.engine.standby;

import io.bordermine.coordinator.engine.contributions.PreparedBounds;
import io.bordermine.coordinator.engine.contributions.PreparedBounds.Inputs;
import io.bordermine.coordinator.engine.contributions.PreparedBounds.SiteKey;
import io.bordermine.coordinator.engine.counts.AbsentBounds;
import io.bordermine.coordinator.engine.counts.AbsentCohorts;
import io.bordermine.coordinator.engine.counts.AbsentSite;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.SiteReport;
import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.protocol.wire.StoredContribution;
import io.bordermine.runtime.NodeRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A follower's bounds of the sites that lack a large tier's newest version. Its first snapshot as
 * the leader needs them. Confined to the event loop, except for one running update.
 */
final class StandbyBounds {
  /** Inputs that are equal at two checks are not those of a running step. */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(3);

  private final NodeRuntime runtime;
  private final int largePlanSize;
  private long nextCheckNanos;
  private volatile @Nullable Inputs previousInputs;
  private volatile @Nullable PreparedBounds prepared;

  StandbyBounds(NodeRuntime runtime, int largePlanSize) {
    this.runtime = runtime;
    this.largePlanSize = largePlanSize;
    nextCheckNanos = runtime.loop().nanoTime();
  }

  Optional<PreparedBounds> getBounds() {
    return Optional.ofNullable(prepared);
  }

  boolean isCheckDue(ReplayedSums sums) {
    return runtime.loop().nanoTime() >= nextCheckNanos
        && sums.getPlan().getVersion().size() > largePlanSize;
  }

  /** Returns an operation for sums that include exactly the current {@code contributions}. */
  Function<ReplayedSums, CompletableFuture<Void>> createUpdate(
      Collection<LoggedContribution> contributions, Map<SiteVector, SiteReport> reports) {
    nextCheckNanos = runtime.loop().nanoTime() + CHECK_INTERVAL.toNanos();
    List<LoggedContribution> included = List.copyOf(contributions);
    // A takeover waits for this operation, so it must not have a low priority.
    return sums ->
        CompletableFuture.runAsync(() -> updateBounds(sums, included, reports), runtime.workers());
  }

  private void updateBounds(
      ReplayedSums sums,
      List<LoggedContribution> contributions,
      Map<SiteVector, SiteReport> reports) {
    PlanVersion version = sums.getPlan().getVersion();
    Map<SiteKey, @Nullable SiteReport> absent = new LinkedHashMap<>();
    for (LoggedContribution contribution : contributions) {
      StoredContribution stored = contribution.stored();
      boolean borrowed = stored.getOtherChain() != 0;
      if (sums.includes(stored)
          && (borrowed || (contribution.isSummed() && stored.getPlanVersion() != version.id()))) {
        absent.put(
            new SiteKey(stored.getSite(), sums.decodeState(stored), borrowed),
            reports.get(contribution.vector()));
      }
    }
    Inputs inputs = new Inputs(version, absent.keySet());
    boolean isStable = inputs.equals(previousInputs);
    previousInputs = inputs;
    if (absent.isEmpty()) {
      prepared = null;
    } else if (isStable
        && 2 * absent.size() <= contributions.size()
        && getBounds().filter(last -> last.inputs().equals(inputs)).isEmpty()) {
      prepared =
          computeBounds(sums, absent)
              .map(bounds -> new PreparedBounds(inputs, bounds))
              .orElse(null);
    }
  }

  /** Gives the same bounds as the leader, or none while a necessary report is not decoded. */
  private static Optional<AbsentBounds> computeBounds(
      ReplayedSums sums, Map<SiteKey, @Nullable SiteReport> absent) {
    PlanVersion version = sums.getPlan().getVersion();
    AbsentCohorts cohorts = new AbsentCohorts();
    List<AbsentSite> decodedSites = new ArrayList<>();
    int firstIndex = version.size();
    boolean ownsResiduals = true;
    for (SiteKey key : absent.keySet()) {
      PlanVersion summed = key.borrowed() ? PlanVersion.EMPTY : key.state().version();
      firstIndex = Math.min(firstIndex, summed.size());
      SiteReport report = absent.get(key);
      if (!key.borrowed() && AbsentCohorts.canBound(summed, version)) {
        cohorts.addSite(key.state());
      } else if (report == null) {
        return Optional.empty();
      } else {
        decodedSites.add(new AbsentSite(report, key.borrowed()));
        ownsResiduals &= key.borrowed();
      }
    }
    AbsentBounds bounds = new AbsentBounds(sums.getPlan().getPlan(), version, firstIndex);
    if (!cohorts.isEmpty()) {
      cohorts.addTo(bounds, sums.getSums(), ownsResiduals);
    }
    // Each site's own bounds become garbage before the next site's are allocated.
    while (!decodedSites.isEmpty()) {
      bounds.addSite(decodedSites.removeLast());
    }
    return Optional.of(bounds);
  }
}
