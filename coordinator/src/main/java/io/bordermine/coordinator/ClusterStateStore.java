package io.bordermine.coordinator;

import io.bordermine.core.Cut;
import io.bordermine.core.Membership;
import io.bordermine.protocol.wire.SiteAssignment;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The coordinators' irreplaceable state (membership and published cut), leadership, and checkpoints
 * of recomputable state. Methods are thread-safe and do not block. Futures complete on any thread.
 */
public interface ClusterStateStore {
  /** Starts delivering events, in order, on {@code executor}. */
  void subscribe(Executor executor, Listener listener);

  /**
   * Merges {@code cut} into the published cut. The future completes when the result is durable and
   * this coordinator is confirmed to have led, at some time after the call, without interruption
   * since the {@code onLeading} event that carried {@code term}. It fails if that is not so or if
   * the membership version differs. Concurrent calls share writes.
   */
  CompletableFuture<Void> publish(long term, long membershipVersion, Cut cut);

  /** Replaces the checkpoint on this coordinator and, with best effort, on the followers. */
  CompletableFuture<Void> saveCheckpoint(byte[] checkpoint);

  /** Returns this coordinator's checkpoint, which may be old; empty if it is absent or corrupt. */
  CompletableFuture<Optional<byte[]>> loadCheckpoint();

  /** Returns which nodes hold the copies of {@code site}; empty if it is not a member. */
  Optional<SiteAssignment> findAssignment(String site);

  /** Receives changes of leadership and membership. */
  interface Listener {
    /** Called when this coordinator leads and has caught up, and after each membership change. */
    void onLeading(LeaderState state);

    void onFollowing();
  }

  /**
   * The state at the start of a term or after a membership change.
   *
   * @param possiblyStale whether {@code published} may come from an old disk, in which case no
   *     answer may be given until every site has reported its position
   */
  record LeaderState(long term, Membership membership, Cut published, boolean possiblyStale) {}
}
