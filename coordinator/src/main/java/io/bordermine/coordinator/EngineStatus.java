package io.bordermine.coordinator;

import io.bordermine.core.Cut;
import io.bordermine.core.Membership;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SiteDirective;
import java.util.List;

/**
 * The leading coordinator's view of the cluster.
 *
 * @param retiredCopies the connected copies of sites that are no members
 */
public record EngineStatus(
    Membership membership,
    Cut published,
    long cutTimeMillis,
    int activeQueryCount,
    List<TierStatus> tiers,
    List<FrequentSetStatus> frequentSets,
    List<SiteStatus> sites,
    List<CopyStatus> retiredCopies) {
  /** Includes the writes that the sites have reported and no answer has published yet. */
  public long countLatestBaskets() {
    return sites.stream().mapToLong(site -> site.countLatestBaskets(published)).sum();
  }

  /**
   * One plan and its totals.
   *
   * @param floorSupport the lowest support that the tier answers without expansion
   * @param ready false while the tier is being expanded
   */
  public record TierStatus(
      double floorSupport, int trackedItemsetCount, int reportedCandidateCount, boolean ready) {}

  /**
   * A frequent set that is kept current without queries.
   *
   * @param base whether {@code threshold} is the one that is monitored even without a watch
   * @param currentAtMillis the set includes every commit that a heartbeat had reported by this time
   */
  public record FrequentSetStatus(
      Threshold threshold, boolean base, int itemsetCount, long currentAtMillis) {}

  /** How a site responds to requests. */
  public enum SiteHealth {
    HEALTHY,
    SLOW,
    UNREACHABLE
  }

  /**
   * One site.
   *
   * @param latest the newest position that either copy has reported
   * @param maxHistoryId the last history with a reported commit, which the nodes may have lost
   * @param blockingReason why the site delays exact answers; empty if it does not
   * @param directive what this coordinator tells the site's nodes
   * @param publishedPositionKnown false if a client may have seen a higher sequence of the site
   *     than that in {@link EngineStatus#published}
   */
  public record SiteStatus(
      String site,
      SiteHealth health,
      SitePosition latest,
      long maxHistoryId,
      String blockingReason,
      SiteDirective directive,
      boolean publishedPositionKnown,
      List<NodeStatus> copies) {
    public long countLatestBaskets(Cut published) {
      return SitePosition.max(latest, published.getPosition(site)).getBasketCount();
    }
  }

  /**
   * One copy of a site that has connected since this coordinator started.
   *
   * @param report its last heartbeat
   * @param serving whether the copy is connected and answers requests
   * @param replaced whether it holds a copy that writes may have bypassed
   * @param silenceMillis the time since its last heartbeat
   */
  public record NodeStatus(
      CopyStatus report, boolean connected, boolean serving, boolean replaced, long silenceMillis) {
    public String node() {
      return report.getNode();
    }

    public long epoch() {
      return report.getEpoch();
    }

    public long sequence() {
      return report.getCommitted().getSequence();
    }

    /** Returns, for display, why the copy cannot serve or cannot accept writes, or "". */
    public String problem() {
      if (!connected) {
        return "not connected";
      }
      if (replaced) {
        return "its copy has been replaced, so its answers are ignored; stop the former machine unless it is to be a spare";
      }
      return serving
              || !report.getProblem().isEmpty()
              || report.getHealth() != CopyHealth.REPLICATING
          ? report.getProblem()
          : "not serving: epoch %d, last heartbeat %d ms ago".formatted(epoch(), silenceMillis);
    }
  }
}
