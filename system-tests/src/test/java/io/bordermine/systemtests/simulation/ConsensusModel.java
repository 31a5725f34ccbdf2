package io.bordermine.systemtests.simulation;

import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.core.Cut;
import io.bordermine.core.Membership;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The contract of the Raft store, whose own threads cannot be simulated. A deposed leader learns of
 * that late, and a new leader may get any earlier checkpoint.
 */
final class ConsensusModel {
  private final Simulation simulation;
  private final Membership membership;
  private final Map<String, Store> stores = new LinkedHashMap<>();
  private final List<byte[]> checkpoints = new ArrayList<>();
  private Cut published = Cut.EMPTY;
  private @Nullable Store leader;
  private long currentTerm;

  ConsensusModel(Simulation simulation, Membership membership) {
    this.simulation = simulation;
    this.membership = membership;
    monitorLeader();
  }

  ClusterStateStore openStore(SimulatedNode machine) {
    Store store = new Store(machine);
    stores.put(machine.getHost(), store);
    return store;
  }

  boolean isLeader(SimulatedNode machine) {
    return leader != null && leader.machine == machine;
  }

  void electLeader() {
    List<Store> running =
        stores.values().stream().filter(store -> store.machine.isRunning()).toList();
    Store deposed = leader;
    leader = running.isEmpty() ? null : running.get(simulation.getRandom().nextInt(running.size()));
    var state = new ClusterStateStore.LeaderState(++currentTerm, membership, published, false);
    if (leader != null) {
      leader.notifier.accept(listener -> listener.onLeading(state));
    }
    simulation.schedule(
        Duration.ofMillis(simulation.getRandom().nextInt(3000)),
        () -> {
          if (deposed != null && deposed != leader) {
            deposed.notifier.accept(ClusterStateStore.Listener::onFollowing);
          }
        });
  }

  private void monitorLeader() {
    if (leader == null || !leader.machine.isRunning() || !stores.containsValue(leader)) {
      electLeader();
    }
    simulation.schedule(Duration.ofSeconds(1), this::monitorLeader);
  }

  private final class Store implements ClusterStateStore {
    private final SimulatedNode machine;
    private Consumer<Consumer<Listener>> notifier = _ -> {};

    Store(SimulatedNode machine) {
      this.machine = machine;
    }

    @Override
    public void subscribe(Executor executor, Listener listener) {
      notifier = event -> executor.execute(() -> event.accept(listener));
    }

    @Override
    public CompletableFuture<Void> publish(long term, long membershipVersion, Cut cut) {
      return CompletableFuture.runAsync(
          () -> {
            if (term != currentTerm) {
              throw new IllegalStateException("term " + term + " has ended");
            }
            published = published.merge(cut);
          },
          task -> simulation.schedule(Duration.ofMillis(simulation.getRandom().nextInt(20)), task));
    }

    @Override
    public Optional<SiteAssignment> findAssignment(String site) {
      return leader == this
          ? Optional.of(SimulatedCluster.createInitialAssignment(site))
          : Optional.empty();
    }

    @Override
    public CompletableFuture<Void> saveCheckpoint(byte[] checkpoint) {
      checkpoints.add(checkpoint);
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> loadCheckpoint() {
      return CompletableFuture.completedFuture(
          checkpoints.stream()
              .skip(simulation.getRandom().nextInt(checkpoints.size() + 1))
              .findFirst());
    }
  }
}
