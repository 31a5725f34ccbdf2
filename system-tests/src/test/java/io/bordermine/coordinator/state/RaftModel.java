package io.bordermine.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.state.log.LogPositions;
import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.coordinator.state.wire.RaftPosition;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.SimulatedNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;

/**
 * Three coordinators' Raft group in a simulation, which cannot run the threads of Ratis. Log
 * entries and messages are objects, and the simulated disks and connections carry references to
 * them.
 */
public final class RaftModel {
  private final Map<String, RaftModelNode> nodes = new LinkedHashMap<>();
  private final List<DurableState> durableStates = new ArrayList<>();

  @SuppressWarnings("ArrayAsKeyOfSetOrMap") // The network delivers the array that was sent.
  private final Map<byte[], Delivery> messages = new WeakHashMap<>();

  /** What each host measures as the duration of a sync. It delays no write of the model. */
  public final Map<String, Duration> syncDurationsByHost = new HashMap<>();

  /** An entry, with the result of applying the whole log up to it. */
  record RaftEntry(RaftPosition position, ClusterState state, RaftPosition lastVerified) {
    static final RaftEntry NONE =
        new RaftEntry(
            RaftPosition.getDefaultInstance(),
            ClusterState.EMPTY,
            RaftPosition.getDefaultInstance());

    RaftEntry createSuccessor(StateChange change) {
      RaftPosition next =
          LogPositions.createPosition(0, change.getTerm(), position.getLastEntryIndex() + 1);
      return new RaftEntry(
          next, state.applyChange(change), change.getVerified() ? next : lastVerified);
    }

    boolean isAfter(RaftEntry other) {
      return LogPositions.LAST_ENTRY_ORDER.compare(position, other.position) > 0;
    }

    RaftPosition getPositionInTerm(long term) {
      return position.toBuilder().setTerm(term).build();
    }
  }

  record DurableState(long term, String votedFor, RaftEntry lastEntry) {}

  /** What a message does at its receiver. */
  interface Delivery {
    void deliverTo(RaftModelNode receiver, Connection connection);
  }

  /** Starts the member that runs in the new process of {@code machine}. */
  public CoordinatorStore openStore(
      SimulatedNode machine,
      NodeRuntime runtime,
      List<NodeEndpoint> peers,
      List<SiteNodes> initialSites)
      throws IOException {
    var node = new RaftModelNode(this, machine, runtime, peers, initialSites);
    nodes.put(machine.getHost(), node);
    return node.store;
  }

  /** Returns the running coordinator that leads in the highest term. */
  public Optional<String> findLeader() {
    return nodes.entrySet().stream()
        .filter(entry -> entry.getValue().getLeadingTerm() > 0)
        .max(Comparator.comparingLong(entry -> entry.getValue().getLeadingTerm()))
        .map(Map.Entry::getKey);
  }

  /** Makes {@code id} a candidate without a pre-vote, as a transfer of leadership does. */
  public void startElection(String id) {
    requireNonNull(nodes.get(id)).scheduleElection();
  }

  List<RaftModelNode> listPeers(String id) {
    return nodes.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(id))
        .map(Map.Entry::getValue)
        .toList();
  }

  byte[] encodeState(DurableState state) {
    durableStates.add(state);
    return ByteBuffer.allocate(Integer.BYTES).putInt(durableStates.size() - 1).array();
  }

  DurableState decodeState(byte[] reference) {
    return durableStates.get(ByteBuffer.wrap(reference).getInt());
  }

  byte[] encodeMessage(Delivery delivery) {
    byte[] reference = new byte[0];
    messages.put(reference, delivery);
    return reference;
  }

  Delivery decodeMessage(byte[] reference) {
    return requireNonNull(messages.get(reference));
  }
}
