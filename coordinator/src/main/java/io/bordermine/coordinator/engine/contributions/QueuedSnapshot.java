package io.bordermine.coordinator.engine.contributions;

import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.core.Cut;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;

/** A snapshot whose contributions are fixed, although it may still wait for their addition. */
public final class QueuedSnapshot {
  private final TierCounts counts;
  private final CompletableFuture<TierSnapshot> result;
  private final PlanVersion settled;
  private final Cut cut;
  private final long revision;
  private final long structureRevision;

  /** In the order of the tier's sites, which only a new structure changes. */
  private final List<Contribution> contributions;

  /** {@code result} must have exactly the current contributions of {@code counts}. */
  QueuedSnapshot(TierCounts counts, CompletableFuture<TierSnapshot> result) {
    this.counts = counts;
    this.result = result;
    settled = counts.getSettled();
    cut = counts.getCut();
    revision = counts.getRevision();
    structureRevision = counts.getStructureRevision();
    contributions = List.copyOf(counts.getContributions().values());
  }

  public CompletableFuture<TierSnapshot> getResult() {
    return result;
  }

  public Cut getCut() {
    return cut;
  }

  public long getRevision() {
    return revision;
  }

  /** Returns the sites that it has only at a position before {@code probeRound}, or as bounds. */
  public List<Site> listOutdatedSites(long probeRound) {
    Iterator<Contribution> earlierContributions = contributions.iterator();
    List<Site> outdated = new ArrayList<>();
    for (Site site : counts.getContributions().keySet()) {
      Contribution earlier = earlierContributions.next();
      if (!earlier.position().isFresh(probeRound) || earlier.lacks(settled)) {
        outdated.add(site);
      }
    }
    return outdated;
  }

  /**
   * Returns whether it differs from a new snapshot only at sites whose earlier contribution {@code
   * isSufficient}, and has the same plan version at those.
   */
  public boolean canReplaceNewSnapshot(BiPredicate<Site, Contribution> isSufficient) {
    if (structureRevision != counts.getStructureRevision()
        || !settled.equals(counts.getSettled())
        || result.isCompletedExceptionally()) {
      return false;
    }
    Iterator<Contribution> earlierContributions = contributions.iterator();
    for (Map.Entry<Site, Contribution> entry : counts.getContributions().entrySet()) {
      Contribution earlier = earlierContributions.next();
      SiteState current = entry.getValue().getSummedState();
      if (!earlier.getSummedState().equals(current)
          && !(earlier.getSummedState().version().equals(current.version())
              && isSufficient.test(entry.getKey(), earlier))) {
        return false;
      }
    }
    return true;
  }
}
