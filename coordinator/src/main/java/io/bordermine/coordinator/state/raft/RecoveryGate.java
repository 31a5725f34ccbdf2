package io.bordermine.coordinator.state.raft;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.state.log.LogPositions;
import io.bordermine.coordinator.state.wire.PeerStatus;
import io.bordermine.coordinator.state.wire.PeerStatusRequest;
import io.bordermine.coordinator.state.wire.RaftPosition;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps Raft safe although any start may be from an old or empty disk. Thread-safe, without I/O.
 *
 * <p>A starting coordinator is <em>recovering</em>: it exchanges no Raft message until it has a
 * <em>fence</em>, a term and a log entry at or above all that its earlier processes acknowledged.
 * From then on it follows no leader below the fence's term, and supports only candidates, itself
 * included, that are above that term and hold that entry.
 *
 * <p>The fence is the maximum over all three coordinators, so recovery needs both peers. To keep
 * restarts possible while one coordinator is dead, the other two <em>promise</em> each other to
 * ignore it. The holder of a promise has seen all that the promiser acknowledged since, and alone
 * supplies its fence. A promise is held only in memory, where it cannot be outdated, and binds
 * until its holder releases it. See journal/decisions/coordinator-recovery.md.
 */
public final class RecoveryGate {

  // A stopped peer must recover anyway, so ignoring it costs nothing. A silent peer may return
  // with its memory, and a promise would then keep it from replacing a failed holder.
  private static final int DEAD_REFUSAL_COUNT = 3;
  private static final int DEAD_FAILURE_COUNT = 15;

  private final String id;
  private final RandomGenerator random;
  private final Map<String, PeerState> peers = new TreeMap<>();
  private @Nullable RaftPosition fence;
  private @Nullable Promise givenPromise;
  private boolean awaitingPromise;

  private record Promise(String holder, long id) {}

  private static final class PeerState {
    @Nullable PeerStatus status;
    // The last reply, in place of `status`, if the peer's log has another history.
    @Nullable PeerStatus conflictingStatus;
    int refusalCount;
    int failureCount;
    boolean hasPolled;
    long requestedPromise;
    // The peer's position when it gave the requested promise; null while none is held.
    @Nullable RaftPosition promisedPosition;
  }

  public RecoveryGate(String id, Collection<String> peerIds, RandomGenerator random) {
    this.id = id;
    this.random = random;
    peerIds.forEach(peerId -> peers.put(peerId, new PeerState()));
  }

  /** Starts a poll. At most one poll of each peer is in flight. */
  public synchronized PeerStatusRequest createStatusRequest(String peerId) {
    PeerState peer = getPeer(peerId);
    if (fence == null || !isOtherPeerDead(peerId)) {
      peer.requestedPromise = 0;
      peer.promisedPosition = null;
    } else if (peer.requestedPromise == 0) {
      peer.requestedPromise = random.nextLong(1, Long.MAX_VALUE);
    }
    long reported = peer.status == null ? 0 : peer.status.getGivenPromise();
    return PeerStatusRequest.newBuilder()
        .setSender(id)
        .setRecovering(fence == null)
        .setRequestedPromise(peer.requestedPromise)
        .setReleasedPromise(reported == peer.requestedPromise ? 0 : reported)
        .build();
  }

  /** Answers a poll. The position is read after a new promise takes effect. */
  public PeerStatus.Builder answerStatusRequest(
      PeerStatusRequest request, Supplier<RaftPosition> readPosition) {
    long promiseId = updateGivenPromise(request);
    return createStatus(request, readPosition.get()).setGivenPromise(promiseId);
  }

  private synchronized long updateGivenPromise(PeerStatusRequest request) {
    String sender = request.getSender();
    if (new Promise(sender, request.getReleasedPromise()).equals(givenPromise)) {
      givenPromise = null;
    }
    if (request.getRequestedPromise() != 0
        && givenPromise == null
        && fence != null
        && isOtherPeerDead(sender)) {
      givenPromise = new Promise(sender, request.getRequestedPromise());
    }
    return givenPromise != null && givenPromise.holder.equals(sender) ? givenPromise.id : 0;
  }

  private synchronized PeerStatus.Builder createStatus(
      PeerStatusRequest request, RaftPosition position) {
    RaftPosition fenced = fence == null ? position : mergePositions(position, fence);
    PeerStatus.Builder status =
        PeerStatus.newBuilder()
            .setPosition(position.toBuilder().setTerm(fenced.getTerm()))
            .setRecovering(fence == null);
    PeerState peer = getPeer(request.getSender());
    peer.hasPolled = true;
    if (peer.promisedPosition != null) {
      status
          .setHeldPromise(peer.requestedPromise)
          .setPromisedFence(mergePositions(fenced, peer.promisedPosition));
    } else if (request.getRecovering()) {
      // A promise of the sender's earlier process may be in flight. It binds nobody now.
      peer.requestedPromise = 0;
    }
    return status;
  }

  public synchronized void recordStatus(
      String peerId, PeerStatus status, RaftPosition ownPosition) {
    PeerState peer = getPeer(peerId);
    peer.status = status;
    peer.conflictingStatus = null;
    peer.refusalCount = 0;
    peer.failureCount = 0;
    if (peer.requestedPromise != 0
        && status.getGivenPromise() == peer.requestedPromise
        && peer.promisedPosition == null) {
      peer.promisedPosition = status.getPosition();
    }
    if (fence == null && status.getHeldPromise() != 0) {
      givenPromise = new Promise(peerId, status.getHeldPromise());
      fence = mergePositions(ownPosition, status.getPromisedFence());
      // The holder has found the third peer dead, and needs a promise before its own restart.
      awaitingPromise = true;
      peers.values().stream()
          .filter(other -> other.status == null)
          .forEach(other -> other.failureCount = DEAD_FAILURE_COUNT);
    }
    awaitingPromise &= peer.promisedPosition == null && isOtherPeerDead(peerId);
    updateFence(ownPosition);
  }

  /** Records the reply of a peer whose log has another history. It supplies no fence. */
  synchronized void recordConflict(String peerId, PeerStatus status) {
    PeerState peer = getPeer(peerId);
    peer.status = null;
    peer.conflictingStatus = status;
    peer.refusalCount = 0;
    peer.failureCount = 0;
  }

  synchronized List<String> listConflictingPeers() {
    return peers.keySet().stream()
        .filter(peerId -> getPeer(peerId).conflictingStatus != null)
        .toList();
  }

  /** Returns whether the peers that could supply the fence share another history than this log. */
  synchronized boolean isHistoryAbandoned() {
    List<PeerStatus> conflicts =
        peers.values().stream().flatMap(peer -> Stream.ofNullable(peer.conflictingStatus)).toList();
    return fence == null
        && (conflicts.stream().anyMatch(status -> status.getHeldPromise() != 0)
            || (conflicts.size() == 2
                && !LogHistories.areConflicting(
                    conflicts.getFirst().getHistory(), conflicts.getLast().getHistory())));
  }

  /** Records a failed poll. {@code refused} is false for a timeout. */
  public synchronized void recordFailure(String peerId, boolean refused) {
    PeerState peer = getPeer(peerId);
    peer.status = null;
    peer.conflictingStatus = null;
    peer.refusalCount = refused ? peer.refusalCount + 1 : 0;
    peer.failureCount++;
  }

  public synchronized boolean hasFailedPoll(String peerId) {
    return getPeer(peerId).failureCount > 0;
  }

  /** Returns the peers that answer polls but have sent none, as if they had another address. */
  synchronized List<String> listOneWayPeers() {
    return peers.keySet().stream()
        .filter(peerId -> getPeer(peerId).status != null && !getPeer(peerId).hasPolled)
        .toList();
  }

  private void updateFence(RaftPosition ownPosition) {
    RaftPosition highest = ownPosition;
    for (PeerState peer : peers.values()) {
      if (peer.status == null) {
        return;
      }
      highest = mergePositions(highest, peer.status.getPosition());
    }
    if (fence == null) {
      fence = highest;
    } else if (LogPositions.LAST_ENTRY_ORDER.compare(highest, fence) < 0) {
      // The fence's entry is on no disk any more, so no candidate could ever pass it.
      fence = highest.toBuilder().setTerm(fence.getTerm()).build();
    }
  }

  /**
   * Returns whether the peers have every committed entry of a damaged log.
   *
   * @param logEnd the last entry of that log; empty if it is unknown
   * @param statuses the replies of the peers that run with readable logs
   */
  static boolean isLogReplaceable(Optional<RaftPosition> logEnd, List<PeerStatus> statuses) {
    for (PeerStatus status : statuses) {
      Stream<RaftPosition> upperBounds =
          Stream.concat(
              logEnd.stream(),
              status.getHeldPromise() == 0 ? Stream.empty() : Stream.of(status.getPromisedFence()));
      if (upperBounds.anyMatch(
          bound -> LogPositions.LAST_ENTRY_ORDER.compare(status.getPosition(), bound) >= 0)) {
        return true;
      }
    }
    // Each committed entry is on a second disk.
    return statuses.size() == 2 && statuses.stream().noneMatch(PeerStatus::getLogLost);
  }

  /** Returns whether Raft messages may pass to and from {@code peerId}. */
  public synchronized boolean allowsPeer(String peerId) {
    return fence != null && (givenPromise == null || givenPromise.holder.equals(peerId));
  }

  public synchronized boolean allowsLeader(long term) {
    return fence != null && term >= fence.getTerm();
  }

  /** Returns whether a candidate for {@code candidate.term} may get this coordinator's vote. */
  public synchronized boolean allowsCandidate(RaftPosition candidate) {
    return fence != null
        && candidate.getTerm() > fence.getTerm()
        && LogPositions.LAST_ENTRY_ORDER.compare(candidate, fence) >= 0;
  }

  /** Returns whether the last entry of {@code position} was logged after this process recovered. */
  public synchronized boolean isAboveFence(RaftPosition position) {
    return fence != null && LogPositions.LAST_ENTRY_ORDER.compare(position, fence) > 0;
  }

  public synchronized boolean isRecovering() {
    return fence == null;
  }

  /**
   * Returns whether this coordinator recovered from one peer that could not yet recover from it.
   */
  public synchronized boolean isAwaitingPromise() {
    return awaitingPromise;
  }

  public synchronized long getFenceTerm() {
    return fence == null ? 0 : fence.getTerm();
  }

  /** Returns the result of the last poll of {@code peerId}; empty if it failed. */
  synchronized Optional<PeerStatus> findStatus(String peerId) {
    return Optional.ofNullable(getPeer(peerId).status);
  }

  private boolean isOtherPeerDead(String peerId) {
    return peers.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(peerId))
        .map(Map.Entry::getValue)
        .allMatch(other ->
            other.refusalCount >= DEAD_REFUSAL_COUNT || other.failureCount >= DEAD_FAILURE_COUNT);
  }

  private PeerState getPeer(String peerId) {
    return requireNonNull(peers.get(peerId), () -> "unknown coordinator " + peerId);
  }

  private static RaftPosition mergePositions(RaftPosition first, RaftPosition second) {
    return (LogPositions.LAST_ENTRY_ORDER.compare(first, second) >= 0 ? first : second)
        .toBuilder().setTerm(Math.max(first.getTerm(), second.getTerm())).build();
  }
}
