package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;

/**
 * Makes cuts durable before clients see them, and knows the lowest cut that a new query may get.
 */
final class CutPublisher {
  private final SiteDirectory sites;
  private final Prober prober;
  private final ClusterStateStore store;
  private final long term;

  /** Sites that may have been published at a higher sequence than the stored cut says. */
  private final BitSet uncertainSites = new BitSet();

  private SitePosition[] published;
  private long cutTimeMillis;

  CutPublisher(
      SiteDirectory sites,
      Prober prober,
      ClusterStateStore store,
      ClusterStateStore.LeaderState state) {
    this.sites = sites;
    this.prober = prober;
    this.store = store;
    this.term = state.term();
    this.published = sites.toPositions(state.published());
    state.uncertainSites().forEach(site -> uncertainSites.set(sites.findIndex(site)));
  }

  /** Returns a cut that includes every cut that a client has seen. Valid once it is certain. */
  SitePosition[] getPublished() {
    return published.clone();
  }

  long getCutTimeMillis() {
    return cutTimeMillis;
  }

  boolean isCertain() {
    return uncertainSites.isEmpty();
  }

  boolean isUncertain(int site) {
    return uncertainSites.get(site);
  }

  /** Raises the published cut at each uncertain site that has been verified far enough. */
  void resolveUncertainSites() {
    for (int site : uncertainSites.stream().toArray()) {
      if (prober.hasVerifiedLogEnd(site)) {
        published[site] = prober.getVerified(site);
        uncertainSites.clear(site);
      } else {
        prober.preferNewestCopy(site);
        prober.markChanged(site);
      }
    }
  }

  /** Publishes a cut that was current at {@code timeMillis}. */
  CompletableFuture<Cut> publish(SitePosition[] positions, long timeMillis) {
    published = Cuts.merge(published, positions);
    cutTimeMillis = Math.max(cutTimeMillis, timeMillis);
    Cut cut = sites.toCut(positions);
    return store
        .publish(term, sites.getMembership().version(), cut)
        .handle((_, failure) -> {
          if (failure != null) {
            throw new BordermineException(
                ErrorCode.UNAVAILABLE,
                "the cut could not be made durable: " + failure.getMessage());
          }
          return cut;
        });
  }
}
