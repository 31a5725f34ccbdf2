package io.bordermine.coordinator.state;

import io.bordermine.coordinator.state.leadership.LeaderTerm;
import io.bordermine.coordinator.state.model.ChangeHistory;
import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.protocol.wire.SharedSettings;
import io.bordermine.runtime.Release;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The settings that the coordinators store for all processes. The configuration only supplies their
 * first values. Methods are thread-safe and do not block.
 */
public final class SettingsService {
  private final CoordinatorStore store;
  private final SharedSettings configured;

  /** Outlasts a restart of the Raft server, whose state is empty meanwhile. */
  private volatile SharedSettings lastKnown;

  public SettingsService(CoordinatorStore store, SharedSettings configured) {
    this.store = store;
    this.configured = configured;
    lastKnown = configured;
  }

  /** Lets a leader store the first values. */
  public void start() {
    store.initializeSettings(configured);
  }

  /** Returns this coordinator's values, which are current after {@link #confirmSettings}. */
  public SharedSettings getSettings() {
    ChangeHistory changes = store.getState().getChanges();
    if (changes.hasSettings()) {
      lastKnown = changes.settings();
    }
    return lastKnown;
  }

  /** Returns the last finalized version that this coordinator knows. */
  public int getClusterVersion() {
    return Math.max(Release.MIN_VERSION, getSettings().getClusterVersion());
  }

  /** Fails with {@code UNAVAILABLE} on a follower, or while a site may hold later values. */
  public CompletableFuture<SharedSettings> confirmSettings() {
    return store.composeAsLeader(LeaderTerm::confirmSettings).thenApply(_ -> getSettings());
  }

  /**
   * Like {@link #confirmSettings}, but fails on a replaced leader, and waits for no site after a
   * known loss.
   */
  public CompletableFuture<SharedSettings> readSettings() {
    return store
        .getDocuments()
        .confirmLeadership()
        .thenCompose(_ -> store.composeAsLeader(LeaderTerm::confirmSettingsOrLoss))
        .thenApply(_ -> getSettings());
  }

  /** Returns the new values once a site has stored them. */
  public CompletableFuture<SharedSettings> changeSettings(Consumer<SharedSettings.Builder> edit) {
    Function<ClusterState, StateChange.Builder> createChange =
        state -> {
          SharedSettings.Builder next = state.getChanges().settings().toBuilder();
          edit.accept(next);
          return next.build().equals(state.getChanges().settings()) && next.getVersion() > 1
              ? StateChange.newBuilder()
              : StateChange.newBuilder().setSettings(next.setVersion(next.getVersion() + 1));
        };
    return store
        .composeAsLeader(term ->
            term.confirmSettings()
                .thenCompose(_ ->
                    term.getConfirmations().runChange("", () -> store.submitCommand(createChange))))
        .thenApply(_ -> getSettings());
  }

  /** Warns of a differing configuration until an administrator has stated any value. */
  public Optional<String> findWarning() {
    SharedSettings stored = getSettings();
    return stored.getVersion() == 1
            && !stored.toBuilder().clearVersion().clearClusterVersion().build().equals(configured)
        ? Optional.of(
            "the stored settings (%s) apply, not those in the leader's cluster.json (%s). `bordermine cluster settings` with the intended values ends this warning"
                .formatted(describeSettings(stored), describeSettings(configured)))
        : Optional.empty();
  }

  public Optional<String> findUpgradeWarning() {
    return getSettings().getVersion() > 0 && getClusterVersion() < Release.CURRENT.version()
        ? Optional.of(
            "the upgrade to release %s can be rolled back until `bordermine cluster finalize-upgrade`"
                .formatted(Release.CURRENT.name()))
        : Optional.empty();
  }

  private static String describeSettings(SharedSettings settings) {
    return "windowDays %s, timeZone %s, minDisclosedCount %d"
        .formatted(
            settings.getWindowDays() == 0 ? "none" : settings.getWindowDays(),
            settings.getTimeZone(),
            settings.getMinDisclosedCount());
  }
}
