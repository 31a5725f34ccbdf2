package io.bordermine.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The contract of the Raft log, whose own threads cannot be simulated. A deposed leader learns of
 * that late, and a new leader may get any earlier checkpoint.
 */
public final class ConsensusModel {
  private final Simulation simulation;
  private final Map<String, Log> logs = new LinkedHashMap<>();
  private final List<byte[]> checkpoints = new ArrayList<>();
  private ClusterState state = ClusterState.EMPTY;
  private @Nullable Log leader;
  private long currentTerm;

  public ConsensusModel(Simulation simulation) {
    this.simulation = simulation;
    monitorLeader();
  }

  public CoordinatorStore openStore(
      SimulatedNode machine, NodeRuntime runtime, List<SiteNodes> initialSites) {
    Log log = new Log(machine, runtime, initialSites);
    logs.put(machine.getHost(), log);
    return log.store;
  }

  public boolean isLeader(SimulatedNode machine) {
    return leader != null && leader.machine == machine;
  }

  public void electLeader() {
    List<Log> running = logs.values().stream().filter(log -> log.machine.isRunning()).toList();
    Log deposed = leader;
    long deposedTerm = currentTerm++;
    leader = running.isEmpty() ? null : running.get(simulation.getRandom().nextInt(running.size()));
    if (leader != null) {
      leader.startTerm(currentTerm);
    }
    if (deposed != null) {
      deposed.loop.schedule(
          Duration.ofMillis(simulation.getRandom().nextInt(3000)),
          () -> deposed.endTerm(deposedTerm));
    }
  }

  private void monitorLeader() {
    if (leader == null || !leader.machine.isRunning() || !logs.containsValue(leader)) {
      electLeader();
    } else {
      var _ =
          leader
              .store
              .loadCheckpoint()
              .thenAccept(checkpoint -> checkpoint.ifPresent(checkpoints::add));
    }
    simulation.schedule(Duration.ofSeconds(1), this::monitorLeader);
  }

  private final class Log implements StateLog {
    private final SimulatedNode machine;
    private final EventLoop loop;
    private final CoordinatorStore store;
    private @Nullable RoleListener listener;
    private long leadingTerm;

    Log(SimulatedNode machine, NodeRuntime runtime, List<SiteNodes> initialSites) {
      this.machine = machine;
      loop = runtime.loop();
      try {
        store = new CoordinatorStore(runtime, machine.getHost(), List.of(), this, initialSites);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void startTerm(long term) {
      loop.execute(() -> {
        endTerm(term);
        leadingTerm = term;
        requireNonNull(listener).onLeading(term, false);
        checkpoints.stream()
            .skip(simulation.getRandom().nextInt(checkpoints.size() + 1))
            .findFirst()
            .ifPresent(checkpoint -> {
              var _ = store.saveCheckpoint(checkpoint);
            });
      });
    }

    void endTerm(long term) {
      if (leadingTerm != 0 && leadingTerm <= term) {
        leadingTerm = 0;
        requireNonNull(listener).onFollowing();
      }
    }

    @Override
    public void start(RoleListener roleListener) {
      listener = roleListener;
    }

    @Override
    public ClusterState getState() {
      return state;
    }

    @Override
    public CompletableFuture<Void> appendChange(StateChange change) {
      return CompletableFuture.runAsync(
          () -> {
            if (change.getTerm() != currentTerm) {
              throw new IllegalStateException("term " + change.getTerm() + " has ended");
            }
            state = state.applyChange(change);
          },
          task -> simulation.schedule(Duration.ofMillis(simulation.getRandom().nextInt(20)), task));
    }

    @Override
    public Optional<String> getLeaderId() {
      return Optional.ofNullable(leader).map(log -> log.machine.getHost());
    }

    @Override
    public Optional<String> findProblem() {
      return Optional.empty();
    }

    @Override
    public void close() {}
  }
}
