package io.bordermine.coordinator.state.raft;

import static io.bordermine.coordinator.state.log.LogPositions.createPosition;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.state.wire.PeerStatus;
import io.bordermine.coordinator.state.wire.PeerStatusRequest;
import io.bordermine.coordinator.state.wire.RaftPosition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecoveryGateTest {
  private static final List<String> IDS = List.of("a", "b", "c");
  private static final RaftPosition EMPTY = createPosition(0, 0, -1);

  private final Map<String, RecoveryGate> gates = new HashMap<>();
  private final Map<String, RaftPosition> positions = new HashMap<>();
  private final Random random = new Random(1);

  private RecoveryGate restartNode(String id, RaftPosition position) {
    RecoveryGate gate =
        new RecoveryGate(id, IDS.stream().filter(peer -> !peer.equals(id)).toList(), random);
    gates.put(id, gate);
    positions.put(id, position);
    return gate;
  }

  private RecoveryGate getGate(String id) {
    return requireNonNull(gates.get(id));
  }

  private RaftPosition getPosition(String id) {
    return requireNonNull(positions.get(id));
  }

  private PeerStatus answerRequest(String target, PeerStatusRequest request) {
    return getGate(target).answerStatusRequest(request, () -> getPosition(target)).build();
  }

  private void pollPeers(String source, String... targets) {
    for (String target : targets) {
      PeerStatus status = answerRequest(target, getGate(source).createStatusRequest(target));
      getGate(source).recordStatus(target, status, getPosition(source));
    }
  }

  private void refusePolls(String source, String target) {
    IntStream.range(0, 3).forEach(_ -> getGate(source).recordFailure(target, true));
  }

  @BeforeEach
  void startGroup() {
    IDS.forEach(id -> restartNode(id, EMPTY));
    pollPeers("a", "b", "c");
    pollPeers("b", "a", "c");
    pollPeers("c", "a", "b");
  }

  @Test
  void movedCoordinatorNamesThePeersThatPollItsFormerAddress() {
    RecoveryGate moved = restartNode("c", EMPTY);
    pollPeers("c", "a", "b");
    assertEquals(List.of("a", "b"), moved.listOneWayPeers());
    pollPeers("a", "c");
    assertEquals(List.of("b"), moved.listOneWayPeers());
  }

  @Test
  void fenceCoversTheHighestTermAndEntryOfBothPeers() {
    positions.put("a", createPosition(5, 5, 100));
    positions.put("c", createPosition(6, 4, 200));
    RecoveryGate gate = restartNode("b", EMPTY);
    pollPeers("b", "c");
    assertFalse(gate.allowsPeer("c"));
    pollPeers("b", "a");
    assertTrue(gate.allowsPeer("c"));
    assertFalse(gate.allowsLeader(5));
    assertTrue(gate.allowsLeader(6));
    assertFalse(gate.allowsCandidate(createPosition(6, 5, 100)), "it may have voted in term 6");
    assertFalse(gate.allowsCandidate(createPosition(7, 4, 200)));
    assertTrue(gate.allowsCandidate(createPosition(7, 5, 100)));

    restartNode("a", EMPTY);
    pollPeers("b", "a");
    assertTrue(gate.allowsCandidate(createPosition(7, 4, 200)), "no disk holds a higher entry");
  }

  @Test
  void promiseHolderSuppliesAnEntryThatItNeverReceived() {
    positions.put("b", createPosition(5, 5, 100));
    positions.put("c", createPosition(5, 5, 99));
    refusePolls("b", "a");
    refusePolls("c", "a");
    pollPeers("c", "b");
    RecoveryGate gate = restartNode("b", EMPTY);
    pollPeers("b", "c");
    assertTrue(gate.allowsPeer("c"));
    assertFalse(gate.allowsPeer("a"));
    assertFalse(gate.allowsCandidate(createPosition(6, 5, 99)));

    pollPeers("c", "a", "b", "b");
    assertTrue(gate.allowsPeer("a"));
  }

  @Test
  void survivorsRestartInTurnBesideASilentPeer() {
    for (int poll = 0; poll < 15; poll++) {
      List.of("a", "b").forEach(id -> getGate(id).recordFailure("c", false));
    }
    pollPeers("b", "a");
    for (List<String> order : List.of(List.of("a", "b"), List.of("b", "a"))) {
      RecoveryGate gate = restartNode(order.getFirst(), EMPTY);
      pollPeers(order.getFirst(), order.getLast());
      assertTrue(gate.allowsPeer(order.getLast()));
      assertTrue(gate.isAwaitingPromise());
      pollPeers(order.getFirst(), order.getLast());
      assertFalse(gate.isAwaitingPromise());
    }
  }

  @Test
  void heldPromiseAlwaysBindsDespiteRestartsAndDelayedOrRepeatedPolls() {
    List<Runnable> deliveries = new ArrayList<>();
    Map<String, Object> pollsInFlight = new HashMap<>();
    int heldCount = 0;
    for (int step = 0; step < 300_000; step++) {
      List<String> order = new ArrayList<>(IDS);
      Collections.shuffle(order, random);
      String source = order.get(0);
      String target = order.get(1);
      int action = random.nextInt(100);
      if (action == 0) {
        restartNode(source, EMPTY);
      } else if (action < 8) {
        pollsInFlight.remove(source + target);
        refusePolls(source, target);
      } else if (action < 33) {
        RecoveryGate sender = getGate(source);
        PeerStatusRequest request = sender.createStatusRequest(target);
        Object poll = new Object();
        pollsInFlight.put(source + target, poll);
        deliveries.add(() -> {
          PeerStatus status = answerRequest(target, request);
          deliveries.add(() -> {
            if (pollsInFlight.remove(source + target, poll)) {
              sender.recordStatus(target, status, EMPTY);
            }
          });
        });
      } else if (!deliveries.isEmpty()) {
        int index = random.nextInt(deliveries.size());
        (action < 40 ? deliveries.get(index) : deliveries.remove(index)).run();
      }
      if (answerRequest(target, PeerStatusRequest.newBuilder().setSender(source).build())
              .getHeldPromise()
          != 0) {
        heldCount++;
        assertFalse(getGate(source).allowsPeer(order.get(2)), "step " + step);
      }
    }
    assertTrue(heldCount > 1000, "heldCount " + heldCount);
  }
}
