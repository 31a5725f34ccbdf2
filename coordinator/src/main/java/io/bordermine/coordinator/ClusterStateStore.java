package io.bordermine.coordinator;

import io.bordermine.core.Cut;
import io.bordermine.core.Membership;
import io.bordermine.protocol.wire.ChangeMark;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SharedSettings;
import io.bordermine.protocol.wire.SiteAssignment;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The coordinators' irreplaceable state (membership and published cut) and leadership. Methods are
 * thread-safe and do not block. Futures complete on any thread.
 */
public interface ClusterStateStore {
  /**
   * The end of each message that names an {@linkplain LeaderState#uncertainSites uncertain site}.
   */
  String UNCERTAIN_SITE_REMEDY =
      "The coordinators cannot prove that their disks hold the last published cut. Start the site,"
          + " or run `bordermine cluster confirm-cut` if no coordinator's disk was lost or restored";

  /** Starts delivering events, in order, on {@code executor}. */
  void subscribe(Executor executor, Listener listener);

  /**
   * Merges {@code cut} into the published cut, and confirms the uncertain sites that it names. The
   * future completes when the result is durable and this coordinator is confirmed to have led, at
   * some time after the call, without interruption since the {@code onLeading} event that carried
   * {@code term}. It fails if that is not so or if the membership version differs. Concurrent calls
   * share writes.
   */
  CompletableFuture<Void> publish(long term, long membershipVersion, Cut cut);

  /**
   * Reports the last heartbeat of each copy that this coordinator can reach. The leader and the
   * followers call it about once a second. It lets a follower that reaches more sites take over.
   */
  void reportCopies(List<CopyStatus> copies);

  /** Reports as often whether this coordinator still loads its tiers. It then avoids the lead. */
  void reportLoadingTiers(boolean loading);

  /** Offers the last commits of the sites that do not serve to the peers, and returns theirs. */
  List<CopyStatus> exchangeCommitReports(List<CopyStatus> reports);

  /**
   * Reports the same heartbeats while sites are uncertain. They may show that no publication was
   * lost, so that a new or restarted cluster answers before every site has started.
   */
  void reportEvidence(List<CopyStatus> copies);

  /** Reports the heartbeats of the connected copies of {@code site}, after one has changed. */
  void reportSiteCopies(String site, List<CopyStatus> copies);

  /**
   * Adds the last change to {@code assignment}, and those of {@code echoes} that it may replace.
   * The mark tells a retired site of its retirement.
   */
  SiteAssignment describeLastChange(SiteAssignment assignment, List<ChangeMark> echoes);

  /** Returns the settings, or empty ones unless this leader knows that they are the last. */
  SharedSettings getCurrentSettings();

  /**
   * Sets the listener that runs, on any thread, when an assignment has changed without a new
   * membership.
   */
  void setChangeListener(Runnable listener);

  /** Reports that every member has given its position, so no further echo is awaited. */
  void abandonEchoes();

  /** Returns what the store holds for the nodes of {@code site}; empty if it is not a member. */
  Optional<SiteAssignment> findAssignment(String site);

  /** Receives changes of leadership and membership. */
  interface Listener {
    /**
     * Called when this coordinator leads and has caught up, and after each change of the membership
     * or the uncertain sites other than by a publication.
     */
    void onLeading(LeaderState state);

    void onFollowing();
  }

  /**
   * The state at the start of a term or after a membership change.
   *
   * @param uncertainSites the members that a lost disk may have published above {@code published}.
   *     No answer names one of them until it has reported its position.
   * @param unreportedSites the uncertain sites that may hold the only mark of a lost change, so
   *     that every answer waits for them
   * @param formerDisksFenced whether no disk on a former host can be taken for the current one.
   *     Until then all members are uncertain, and none may be confirmed.
   */
  record LeaderState(
      long term,
      Membership membership,
      Cut published,
      Set<String> uncertainSites,
      Set<String> unreportedSites,
      boolean formerDisksFenced) {
    public boolean possiblyStale() {
      return !uncertainSites.isEmpty();
    }
  }
}
