package io.bordermine.site.epoch;

import io.bordermine.site.epoch.wire.NodeState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The last state of each other process, and for how long it has been silent. Only ticks count as
 * time, so a process that was paused does not blame its peers.
 */
final class Peers {
  private static final long SILENCE_TIMEOUT_MILLIS = 2500;

  /** A voter leaves its epoch only for a process that has missed no heartbeat. */
  private static final long MAX_FRESH_MILLIS = 1000;

  private static final long RETENTION_MILLIS = 60_000;

  private final long ownProcessId;
  private final Map<Long, Peer> peersByProcess = new TreeMap<>();

  private static final class Peer {
    NodeState state = NodeState.getDefaultInstance();
    long silentMillis;

    boolean isLive() {
      return silentMillis < SILENCE_TIMEOUT_MILLIS;
    }
  }

  Peers(long ownProcessId) {
    this.ownProcessId = ownProcessId;
  }

  /** Returns whether {@code state} changes more than the duration of a silence. */
  boolean addState(NodeState state) {
    Peer peer = peersByProcess.computeIfAbsent(state.getProcessId(), _ -> new Peer());
    if (state.getVersion() < peer.state.getVersion()) {
      return false;
    }
    boolean changed =
        state.getVersion() > peer.state.getVersion() || peer.silentMillis > MAX_FRESH_MILLIS;
    // A member runs one process at a time.
    for (Peer other : peersByProcess.values()) {
      if (other.state.getMember().getId() == state.getMember().getId()) {
        markSilent(other.state.getProcessId());
      }
    }
    peer.state = state;
    peer.silentMillis = 0;
    return changed;
  }

  /** The process counts as silent until its next message. */
  void markSilent(long processId) {
    Peer peer = peersByProcess.get(processId);
    if (peer != null) {
      peer.silentMillis = Math.max(peer.silentMillis, SILENCE_TIMEOUT_MILLIS);
    }
  }

  void advanceTime(long millis) {
    peersByProcess.values().forEach(peer -> peer.silentMillis += millis);
    peersByProcess.values().removeIf(peer -> peer.silentMillis > RETENTION_MILLIS);
  }

  List<NodeState> listLive() {
    return peersByProcess.values().stream().filter(Peer::isLive).map(peer -> peer.state).toList();
  }

  /** Returns the processes that are live for this one, and that list it as live. */
  List<NodeState> listConnected() {
    return listLive().stream().filter(this::listsThisProcessAsLive).toList();
  }

  Optional<NodeState> findConnected(long processId) {
    Peer peer = peersByProcess.get(processId);
    return peer != null && peer.isLive() && listsThisProcessAsLive(peer.state)
        ? Optional.of(peer.state)
        : Optional.empty();
  }

  Optional<NodeState> findLastState(long processId) {
    return Optional.ofNullable(peersByProcess.get(processId)).map(peer -> peer.state);
  }

  boolean isFresh(NodeState state) {
    Peer peer = peersByProcess.get(state.getProcessId());
    return peer != null && peer.silentMillis <= MAX_FRESH_MILLIS;
  }

  private boolean listsThisProcessAsLive(NodeState state) {
    return state.getLiveProcessesList().contains(ownProcessId);
  }
}
