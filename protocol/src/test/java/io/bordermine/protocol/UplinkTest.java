package io.bordermine.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Heartbeat;
import io.bordermine.protocol.wire.Request;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.Network;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class UplinkTest implements Network, Uplink.Listener {
  private final List<FakeConnection> connections = new ArrayList<>();
  private final List<Boolean> slowLinkFlags = new ArrayList<>();

  @Test
  void newConnectionIsSlowLikeTheLastOneUntilItHasAnEstimate() {
    Simulation simulation = new Simulation(1);
    NodeRuntime node = simulation.addNode("site").start();
    var runtime =
        new NodeRuntime(
            node.loop(),
            this,
            node.disk(),
            node.diskExecutor(),
            node.workers(),
            node.workers(),
            1,
            node.random());
    var parents = new Uplink.Parents(List.of(new Address("leader", 1, Uplink.SERVICE)), true);
    new Uplink(runtime, parents, this).start();
    FakeConnection first = connections.getFirst();
    first.receiveRefresh();
    first.isSlow = true;
    first.receiveRefresh();
    first.handler.onClose("outage");
    simulation.runFor(Duration.ofSeconds(2));
    FakeConnection second = connections.get(1);
    second.receiveRefresh();
    second.hasRateEstimate = true;
    second.receiveRefresh();
    assertEquals(List.of(false, true, true, false), slowLinkFlags);
  }

  @Override
  public Cancellable listen(
      String service, EventLoop loop, Function<Connection, Connection.Handler> acceptor) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Connection connect(Address address, EventLoop loop, Connection.Handler handler) {
    connections.add(new FakeConnection(handler));
    return connections.getLast();
  }

  @Override
  public void onMessage(Uplink.Link link, DownstreamMessage message) {
    slowLinkFlags.add(message.getRequest().getSlowLink());
  }

  @Override
  public Heartbeat createHeartbeat() {
    return Heartbeat.getDefaultInstance();
  }

  private static final class FakeConnection implements Connection, Connection.Peer {
    final Handler handler;
    boolean isSlow;
    boolean hasRateEstimate;

    FakeConnection(Handler handler) {
      this.handler = handler;
    }

    void receiveRefresh() {
      var request =
          Request.newBuilder().setAdvance(AdvanceTask.newBuilder().setAcceptsJoinCoding(true));
      handler.onMessage(DownstreamMessage.newBuilder().setRequest(request).build().toByteArray());
    }

    @Override
    public void send(byte[] message) {}

    @Override
    public void sendBulk(byte[] message) {}

    @Override
    public Peer getPeer() {
      return this;
    }

    @Override
    public boolean isSlow() {
      return isSlow;
    }

    @Override
    public boolean hasRateEstimate() {
      return hasRateEstimate;
    }

    @Override
    public long getSentBytes() {
      return 0;
    }

    @Override
    public void close() {}

    @Override
    public boolean hasRole(String role) {
      return true;
    }

    @Override
    public boolean hostsSite(String site) {
      return false;
    }
  }
}
