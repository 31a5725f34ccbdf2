package io.bordermine.simulation;

import io.bordermine.runtime.Address;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.Network;
import io.bordermine.simulation.SimulatedProcess.Listener;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The connections between all nodes. Without faults, each is reliable and ordered. */
public final class SimulatedNetwork {
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(250);
  private static final Duration MIN_RETRANSMISSION_TIMEOUT = Duration.ofMillis(200);
  private static final Connection.Peer UNRESTRICTED_PEER =
      new Connection.Peer() {
        @Override
        public boolean hasRole(String role) {
          return true;
        }

        @Override
        public boolean hostsSite(String site) {
          return true;
        }
      };

  private final Simulation simulation;
  private final Set<Endpoint> openEndpoints = new LinkedHashSet<>();
  private final Set<Link> cutLinks = new HashSet<>();
  private final Map<String, Connection.Peer> identities = new HashMap<>();
  private final Map<String, String> hostsByName = new HashMap<>();
  private final Map<String, Long> releaseTimes = new HashMap<>();
  private final Map<Link, Long> bytesPerSecondByLink = new HashMap<>();
  private final Map<Link, WideAreaPath> pathsByLink = new HashMap<>();
  private final List<Consumer<Message>> taps = new ArrayList<>();
  private Predicate<Message> dropFilter = _ -> false;
  private Duration minDelay = Duration.ofMillis(1);
  private Duration jitter = Duration.ofMillis(9);
  private double lossRate;
  private double repeatRate;
  private double reorderRate;

  /** A message as it is sent, between two hosts, on a connection to {@code service}. */
  public record Message(String source, String target, String service, byte[] payload) {}

  private record Link(String source, String target) {}

  private record WideAreaPath(Duration roundTrip, double packetLossRate) {}

  SimulatedNetwork(Simulation simulation) {
    this.simulation = simulation;
    simulation.schedule(KEEPALIVE_INTERVAL, this::closeSilentConnections);
  }

  /** Sets the range of the one-way delay. */
  public void setDelay(Duration minimum, Duration maximum) {
    minDelay = minimum;
    jitter = maximum.minus(minimum);
  }

  /** Sets the probabilities that a message is lost, is delivered twice, or is overtaken. */
  public void setFaultRates(double loss, double repeat, double reorder) {
    lossRate = loss;
    repeatRate = repeat;
    reorderRate = reorder;
  }

  /** Loses every message that matches {@code filter}. */
  public void setDropFilter(Predicate<Message> filter) {
    dropFilter = filter;
  }

  /** Sets what the certificate of {@code host} permits. By default it permits everything. */
  public void setIdentity(String host, Connection.Peer identity) {
    identities.put(host, identity);
  }

  /** Shows every sent message to {@code tap}, including those that are then lost. */
  public void addTap(Consumer<Message> tap) {
    taps.add(tap);
  }

  /** Loses everything from {@code source} to {@code target}. The other direction is unaffected. */
  public void cutLink(String source, String target) {
    cutLinks.add(new Link(source, target));
  }

  /** Delays each message from {@code source} to {@code target} by its size over this rate. */
  public void limitBandwidth(String source, String target, long bytesPerSecond) {
    bytesPerSecondByLink.put(new Link(source, target), bytesPerSecond);
  }

  /**
   * Adds {@code roundTrip} between two hosts. As in TCP, a lost packet arrives after a
   * retransmission timeout, and delays the later messages of its connection.
   */
  public void setWideAreaPath(
      String firstHost, String secondHost, Duration roundTrip, double packetLossRate) {
    var path = new WideAreaPath(roundTrip, packetLossRate);
    pathsByLink.put(new Link(firstHost, secondHost), path);
    pathsByLink.put(new Link(secondHost, firstHost), path);
  }

  /**
   * Holds what {@code source} sends during the next {@code duration}, and then delivers it in
   * order, even if the sender has ended. Its connections stay open meanwhile.
   */
  public void delayMessages(String source, Duration duration) {
    releaseTimes.put(source, simulation.getNanoTime() + duration.toNanos());
  }

  /** Cuts both directions between {@code host} and every other existing node. */
  public void isolateHost(String host) {
    for (SimulatedNode other : simulation.getNodes()) {
      if (!other.getHost().equals(host)) {
        cutLink(host, other.getHost());
        cutLink(other.getHost(), host);
      }
    }
  }

  /** Resolves {@code name} to {@code host} for new connections, as a changed DNS record does. */
  public void reassignHostName(String name, String host) {
    hostsByName.put(name, host);
  }

  /** Restores every link and ends loss, repeats and reordering. */
  public void clearFaults() {
    cutLinks.clear();
    bytesPerSecondByLink.clear();
    setDropFilter(_ -> false);
    setFaultRates(0, 0, 0);
  }

  Network attachProcess(SimulatedProcess process) {
    return new Network() {
      @Override
      public Cancellable listen(
          String service, EventLoop loop, Function<Connection, Connection.Handler> acceptor) {
        Listener listener = new Listener(loop, acceptor);
        if (process.listeners.putIfAbsent(service, listener) != null) {
          throw new IllegalStateException("service " + service + " already has a listener");
        }
        return () -> process.listeners.remove(service, listener);
      }

      @Override
      public Connection connect(Address address, EventLoop loop, Connection.Handler handler) {
        String host = hostsByName.getOrDefault(address.host(), address.host());
        Endpoint client = new Endpoint(process, host, address.service(), loop);
        client.handler = handler;
        client.acceptTime = client.drawOrderedArrivalTime();
        if (process.isRunning()) {
          simulation.scheduleAt(client.acceptTime, () -> acceptConnection(client));
        }
        return client;
      }
    };
  }

  private void acceptConnection(Endpoint client) {
    String clientHost = client.process.getHost();
    if (isCut(clientHost, client.remoteHost) || isCut(client.remoteHost, clientHost)) {
      return;
    }
    SimulatedNode node = simulation.findNode(client.remoteHost);
    SimulatedProcess process = node == null ? null : node.getProcess();
    Listener listener = process == null ? null : process.listeners.get(client.service);
    if (process == null || listener == null) {
      simulation.scheduleAt(
          drawArrivalTime(client.remoteHost), () -> client.receiveClose("connection refused"));
      return;
    }
    Endpoint server = new Endpoint(process, clientHost, client.service, listener.loop());
    server.remote = client;
    client.remote = server;
    listener.loop().execute(() -> server.handler = listener.acceptor().apply(server));
  }

  /** Closes the connections of a killed process, as its operating system would. */
  void resetConnections(SimulatedProcess process) {
    for (Endpoint endpoint : List.copyOf(openEndpoints)) {
      if (endpoint.process.equals(process)) {
        endpoint.closeWithReason("process killed");
      }
    }
  }

  private void closeSilentConnections() {
    openEndpoints.removeIf(endpoint -> !endpoint.process.isRunning());
    long now = simulation.getNanoTime();
    for (Endpoint endpoint : openEndpoints) {
      if (endpoint.receivesKeepalives()) {
        endpoint.lastKeepaliveTime = now;
      } else if (now - endpoint.lastKeepaliveTime >= SILENCE_TIMEOUT.toNanos()
          && endpoint.process.isResponsive()) {
        endpoint.receiveClose("peer silent for " + SILENCE_TIMEOUT);
      }
    }
    simulation.schedule(KEEPALIVE_INTERVAL, this::closeSilentConnections);
  }

  private boolean isCut(String source, String target) {
    return !cutLinks.isEmpty() && cutLinks.contains(new Link(source, target));
  }

  private boolean drawFault(double rate) {
    return rate > 0 && simulation.getRandom().nextDouble() < rate;
  }

  private long drawArrivalTime(String source) {
    return Math.max(simulation.getNanoTime(), releaseTimes.getOrDefault(source, 0L))
        + minDelay.toNanos()
        + simulation.drawDelayNanos(jitter);
  }

  private long drawPathDelayNanos(String source, String target) {
    WideAreaPath path = pathsByLink.isEmpty() ? null : pathsByLink.get(new Link(source, target));
    if (path == null) {
      return 0;
    }
    Duration timeout = path.roundTrip().plus(MIN_RETRANSMISSION_TIMEOUT);
    return path.roundTrip().toNanos() / 2
        + (drawFault(path.packetLossRate()) ? timeout.toNanos() : 0);
  }

  /** A bulk message on its way. */
  private static final class Transfer {
    final @Nullable Long tag;
    final long arrivalTime;
    boolean isCancelled;

    Transfer(@Nullable Long tag, long arrivalTime) {
      this.tag = tag;
      this.arrivalTime = arrivalTime;
    }

    boolean hasTag(long expectedTag) {
      return tag != null && tag == expectedTag;
    }
  }

  /** One side of a connection. */
  private final class Endpoint implements Connection {
    final SimulatedProcess process;
    final String remoteHost;
    final String service;
    final EventLoop loop;
    final List<Transfer> transfers = new ArrayList<>();
    @Nullable Handler handler;
    @Nullable Endpoint remote;
    boolean closed;
    long acceptTime;
    long lastArrivalTime;
    long lastKeepaliveTime = simulation.getNanoTime();
    long sentBytes;

    Endpoint(SimulatedProcess process, String remoteHost, String service, EventLoop loop) {
      this.process = process;
      this.remoteHost = remoteHost;
      this.service = service;
      this.loop = loop;
      openEndpoints.add(this);
    }

    @Override
    public void send(byte[] message) {
      lastArrivalTime = drawOrderedArrivalTime() + getTransferNanos(message);
      transmitMessage(message, lastArrivalTime, () -> false);
    }

    @Override
    public void sendBulk(byte[] message) {
      startTransfer(message, null);
    }

    @Override
    public void sendBulk(byte[] message, int priority, long tag) {
      startTransfer(message, tag);
    }

    /** Changes no order, because the transfers are already scheduled. */
    @Override
    public boolean promoteBulk(long tag, int priority) {
      return transfers.stream()
          .anyMatch(transfer ->
              transfer.hasTag(tag)
                  && !transfer.isCancelled
                  && transfer.arrivalTime > simulation.getNanoTime());
    }

    /** Only later messages gain the link's time, because earlier ones are already scheduled. */
    @Override
    public void cancelBulk(long tag) {
      for (Transfer transfer : transfers) {
        transfer.isCancelled |= transfer.hasTag(tag);
      }
    }

    private void startTransfer(byte[] message, @Nullable Long tag) {
      transfers.removeIf(
          transfer -> transfer.isCancelled || transfer.arrivalTime < simulation.getNanoTime());
      long startTime =
          Math.max(
              transfers.isEmpty() ? 0 : transfers.getLast().arrivalTime, drawLateArrivalTime(2));
      var transfer = new Transfer(tag, startTime + getTransferNanos(message));
      transfers.add(transfer);
      for (long time = startTime;
          time < transfer.arrivalTime;
          time += PROGRESS_INTERVAL.toNanos()) {
        deliverAt(
            time,
            target -> {
              if (!transfer.isCancelled) {
                List.of(this, target).forEach(Endpoint::receiveProgress);
              }
            });
      }
      transmitMessage(message, transfer.arrivalTime, () -> transfer.isCancelled);
    }

    /** Half of the hosts claim it, which changes no transfer time. */
    @Override
    public boolean isSlow() {
      return process.getHost().hashCode() % 2 == 0;
    }

    private long getTransferNanos(byte[] message) {
      Long bytesPerSecond = bytesPerSecondByLink.get(new Link(process.getHost(), remoteHost));
      return bytesPerSecond == null
          ? 0
          : Duration.ofSeconds(message.length).toNanos() / bytesPerSecond;
    }

    private void receiveProgress() {
      if (receivesKeepalives()) {
        loop.execute(() -> {
          if (!closed && handler != null) {
            handler.onBulkProgress();
          }
        });
      }
    }

    private void transmitMessage(byte[] payload, long arrivalTime, BooleanSupplier isCancelled) {
      if (closed || !process.isRunning()) {
        return;
      }
      sentBytes += Integer.BYTES + payload.length;
      Message message = new Message(process.getHost(), remoteHost, service, payload);
      taps.forEach(tap -> tap.accept(message));
      if (dropFilter.test(message) || drawFault(lossRate)) {
        return;
      }
      Consumer<Endpoint> delivery =
          target -> {
            if (!isCancelled.getAsBoolean()) {
              target.receiveMessage(payload);
            }
          };
      deliverAt(drawFault(reorderRate) ? drawLateArrivalTime(50) : arrivalTime, delivery);
      if (drawFault(repeatRate)) {
        deliverAt(drawLateArrivalTime(50), delivery);
      }
    }

    long drawOrderedArrivalTime() {
      lastArrivalTime =
          Math.max(
              lastArrivalTime,
              drawArrivalTime(process.getHost())
                  + drawPathDelayNanos(process.getHost(), remoteHost));
      return lastArrivalTime;
    }

    private long drawLateArrivalTime(int delayFactor) {
      return Math.max(acceptTime, drawArrivalTime(process.getHost()))
          + simulation.drawDelayNanos(minDelay.plus(jitter).multipliedBy(delayFactor));
    }

    private void deliverAt(long time, Consumer<Endpoint> delivery) {
      simulation.scheduleAt(
          time,
          () -> {
            if (remote != null && !isCut(process.getHost(), remoteHost)) {
              delivery.accept(remote);
            }
          });
    }

    void receiveMessage(byte[] payload) {
      loop.execute(() -> {
        if (!closed && handler != null) {
          handler.onMessage(payload);
        }
      });
    }

    void receiveClose(String reason) {
      loop.execute(() -> closeWithReason(reason));
    }

    boolean receivesKeepalives() {
      return remote != null
          && !remote.closed
          && remote.process.isResponsive()
          && !isCut(remoteHost, process.getHost());
    }

    @Override
    public Peer getPeer() {
      return identities.getOrDefault(remoteHost, UNRESTRICTED_PEER);
    }

    @Override
    public long getSentBytes() {
      return sentBytes;
    }

    @Override
    public void close() {
      if (process.isRunning()) {
        closeWithReason("closed locally");
      }
    }

    void closeWithReason(String reason) {
      if (closed) {
        return;
      }
      closed = true;
      openEndpoints.remove(this);
      loop.execute(() -> {
        if (handler != null) {
          handler.onClose(reason);
        }
      });
      deliverAt(drawOrderedArrivalTime(), target -> target.receiveClose("closed by peer"));
    }
  }
}
