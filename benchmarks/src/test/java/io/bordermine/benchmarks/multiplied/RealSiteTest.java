package io.bordermine.benchmarks.multiplied;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Heartbeat;
import io.bordermine.protocol.wire.Position;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.runtime.transport.LinkLimit;
import io.bordermine.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RealSiteTest {
  private static final List<String> CLONE_NAMES = List.of("site-001", "site-002");

  private final Simulation simulation = new Simulation(1);
  private final NodeRuntime runtime = simulation.addNode("multiplier").start();
  private final List<byte[]> sent = new ArrayList<>();
  private final Connection connection =
      new SwitchedNetwork.FailedConnection() {
        @Override
        public void send(byte[] message) {
          sent.add(message);
        }
      };
  private Conditions conditions = Conditions.NONE;
  private final RealSite site =
      new RealSite(
          CLONE_NAMES.getFirst(),
          runtime.loop(),
          () -> conditions,
          new RefreshComposer(runtime.loop(), new JoinCoding(_ -> {})),
          new Usage());

  RealSiteTest() {
    for (String name : CLONE_NAMES) {
      var clone = new Clone(name, site.clones.size(), new LinkLimit(30, 50), site);
      var network = new SwitchedNetwork(runtime.network());
      clone.copies.add(
          new CloneCopy(clone, 0, name, runtime, network, new Uplink.Parents(List.of(), true)));
      site.clones.add(clone);
    }
    commitSequences(1);
  }

  @Test
  void catchUpIsOneRefreshIfAllClonesWereOff() throws InvalidProtocolBufferException {
    commitDuringOutage(Set.copyOf(CLONE_NAMES));
    assertEquals(List.of(4L), requestCatchUp());
  }

  @Test
  void catchUpIsASumOfCommitsIfACloneWasConnected() throws InvalidProtocolBufferException {
    commitDuringOutage(Set.of(CLONE_NAMES.getLast()));
    assertEquals(List.of(2L, 3L, 4L), requestCatchUp());
  }

  @Test
  void heldCommitsReachTheClonesAsOne() throws InvalidProtocolBufferException {
    applyConditions(conditions.withPhase("held", Conditions.HOLD_COMMITS));
    commitSequences(2, 3, 4);
    assertEquals(1, site.clones.getLast().getHead().getSequence());
    applyConditions(Conditions.NONE);
    simulation.runFor(Duration.ofSeconds(1));
    assertEquals(List.of(4L), requestCatchUp());
  }

  private void commitDuringOutage(Set<String> offSites) {
    applyConditions(conditions.withOffSites(offSites));
    commitSequences(2, 3, 4);
    applyConditions(Conditions.NONE);
  }

  private void applyConditions(Conditions next) {
    conditions = next;
    site.applyConditions(next);
  }

  private void commitSequences(long... sequences) {
    for (long sequence : sequences) {
      var status =
          CopyStatus.newBuilder().setCommitted(Position.newBuilder().setSequence(sequence));
      site.handleMessage(
          RealSite.PRIMARY_INDEX,
          connection,
          UpstreamMessage.newBuilder()
              .setHeartbeat(Heartbeat.newBuilder().addCopies(status))
              .build());
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  /** Returns the end of each range that the real site is asked for. */
  private List<Long> requestCatchUp() throws InvalidProtocolBufferException {
    Clone clone = site.clones.getLast();
    site.replies.addWaiter(
        Request.newBuilder()
            .setAdvance(AdvanceTask.getDefaultInstance())
            .addRanges(
                SiteRange.newBuilder()
                    .setFrom(Position.newBuilder().setSequence(1))
                    .setTo(clone.getHead()))
            .build(),
        new ReplyCache.Waiter() {
          @Override
          public String getSite() {
            return clone.name;
          }

          @Override
          public void sendOutcome(UpstreamMessage outcome) {}
        });
    List<Long> sequences = new ArrayList<>();
    for (byte[] bytes : sent) {
      sequences.add(
          DownstreamMessage.parseFrom(bytes).getRequest().getRanges(0).getTo().getSequence());
    }
    return sequences;
  }
}
