package io.bordermine.coordinator.state.log;

import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.model.DocumentSet;
import io.bordermine.coordinator.state.wire.LogProof;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SharedSettings;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A durable log of state changes with at most one leader in each term. Thread-safe. */
public interface StateLog {
  /** Starts to report leadership on the event loop. */
  void start(RoleListener listener);

  /** Returns the result of all changes that this coordinator has applied. */
  ClusterState getState();

  /** Unlike the state, these outlast a stop of the log, so a running request sees no deletion. */
  default DocumentSet getDocuments() {
    return getState().getDocuments();
  }

  /**
   * Completes when {@code change} is durable and applied, which confirms leadership in its term.
   * The caller waits for completion before the next call in that term.
   */
  CompletableFuture<Void> appendChange(StateChange change);

  /**
   * Returns whether a change that has failed may still take effect after a restart. Otherwise a
   * completed {@link #appendChange} decides all earlier changes.
   */
  default boolean hasUndecidedChange() {
    return false;
  }

  /** Returns whether two of three coordinators have started with empty logs and not caught up. */
  default boolean hasLostMajority() {
    return false;
  }

  /** Records how many sites this coordinator reaches. A leader yields to one that reaches more. */
  default void setReachableSiteCount(int siteCount) {}

  /** Records whether this coordinator lacks its tiers. If so, an equal follower is elected. */
  default void setLoadingTiers(boolean loading) {}

  /** Offers {@code reports} to the other coordinators, and returns theirs. */
  default List<CopyStatus> exchangeCommitReports(List<CopyStatus> reports) {
    return List.of();
  }

  /** Offers the {@code configured} settings to the other coordinators, and returns theirs. */
  default List<SharedSettings> exchangeConfiguredSettings(SharedSettings configured) {
    return List.of();
  }

  /** Returns whether the last poll of {@code peerId} has failed. */
  default boolean isPeerSilent(String peerId) {
    return false;
  }

  Optional<String> getLeaderId();

  /** Returns why this coordinator has not caught up; empty once it has. */
  Optional<String> findProblem();

  void close();

  /** Receives changes of leadership. */
  interface RoleListener {
    void onLeading(long term, LogProof proof);

    void onFollowing();
  }
}
