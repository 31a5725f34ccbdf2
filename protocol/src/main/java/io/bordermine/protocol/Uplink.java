package io.bordermine.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Heartbeat;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.NodeRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The upward connections of a site copy or an aggregator: reconnects, moves to another parent and
 * sends heartbeats. Confined to the node's event loop unless a method says otherwise.
 */
public final class Uplink {
  /** The service that coordinators and aggregators listen on. */
  public static final String SERVICE = "mining";

  public static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(2);

  /** The number of shared tasks that each side of a connection remembers. */
  public static final int SHARED_TASK_CAPACITY = 4;

  private static final Logger LOGGER = LoggerFactory.getLogger(Uplink.class);
  private static final int MAX_RECONNECT_DELAY_MILLIS = 1000;

  /** The former parent relays the last heartbeat once more, and later ones must supersede it. */
  private static final Duration DRAIN_DURATION = HEARTBEAT_INTERVAL.multipliedBy(3);

  private final NodeRuntime runtime;
  private final Parents parents;
  private final Listener listener;
  private final List<Link> links = new ArrayList<>();
  private final AtomicLong heartbeatBytes = new AtomicLong();
  private long closedLinkBytes;

  /** The last estimate of any link. The longest replies follow an outage or a failover at once. */
  private boolean wasSlow;

  private boolean closed;

  /**
   * The nodes above this one.
   *
   * @param connectToAll true for coordinators; false for aggregators, which are tried in order. The
   *     node returns to the first once that hears a leader again.
   */
  public record Parents(List<Address> addresses, boolean connectToAll) {
    /** The nodes of a site share one order of aggregators, and each starts at another index. */
    public static Parents ofAggregators(List<Address> aggregators, String site, int nodeIndex) {
      List<Address> ordered = new ArrayList<>(aggregators);
      Collections.shuffle(ordered, new SplittableRandom(site.hashCode()));
      Collections.rotate(ordered, nodeIndex);
      return new Parents(ordered, false);
    }
  }

  private enum LinkState {
    /** Carries the heartbeats, and is replaced when it closes. */
    ACTIVE,
    /** Waits, without heartbeats, for a message that shows the first parent to have a leader. */
    PROBING,
    /** No longer active, but open for the requests in flight. */
    DRAINING
  }

  /** The node's side of the protocol. Called on its event loop. */
  public interface Listener {
    /** Handles a message. A request always includes its task. */
    void onMessage(Link link, DownstreamMessage message);

    Heartbeat createHeartbeat();
  }

  public Uplink(NodeRuntime runtime, Parents parents, Listener listener) {
    this.runtime = runtime;
    this.parents = parents;
    this.listener = listener;
  }

  public void start() {
    int linkCount =
        parents.connectToAll()
            ? parents.addresses().size()
            : Math.min(1, parents.addresses().size());
    for (int index = 0; index < linkCount; index++) {
      connect(index, 0);
    }
    scheduleHeartbeat(Duration.ofMillis(runtime.random().nextLong(HEARTBEAT_INTERVAL.toMillis())));
  }

  public void close() {
    closed = true;
    List.copyOf(links).forEach(link -> link.connection.close());
  }

  /** Sends the listener's heartbeat to every connected parent now. */
  public void sendHeartbeat() {
    sendHeartbeat(listener.createHeartbeat());
  }

  public void sendHeartbeat(Heartbeat heartbeat) {
    links.stream()
        .filter(link -> link.state == LinkState.ACTIVE)
        .forEach(link -> link.sendHeartbeat(heartbeat));
  }

  /** Returns all bytes sent upward, with framing. Thread-safe. */
  public synchronized long getSentBytes() {
    return closedLinkBytes + links.stream().mapToLong(link -> link.connection.getSentBytes()).sum();
  }

  /** Returns the bytes of all heartbeat messages, without framing. Thread-safe. */
  public long getHeartbeatBytes() {
    return heartbeatBytes.get();
  }

  private void scheduleHeartbeat(Duration delay) {
    runtime
        .loop()
        .schedule(
            delay,
            () -> {
              if (!closed) {
                sendHeartbeat();
                probeFirstParent();
                scheduleHeartbeat(HEARTBEAT_INTERVAL);
              }
            });
  }

  private synchronized void connect(int parentIndex, int failureCount) {
    if (!closed) {
      Link link = new Link(parentIndex, failureCount, LinkState.ACTIVE);
      links.add(link);
      link.sendHeartbeat(listener.createHeartbeat());
    }
  }

  /** The copies of a site would otherwise share one aggregator after another had failed. */
  private synchronized void probeFirstParent() {
    if (findFallbackLink().isPresent()
        && links.stream().noneMatch(link -> link.state == LinkState.PROBING)) {
      links.add(new Link(0, 0, LinkState.PROBING));
    }
  }

  private Optional<Link> findFallbackLink() {
    return links.stream()
        .filter(link -> link.state == LinkState.ACTIVE)
        .filter(link -> !parents.connectToAll() && link.parentIndex != 0)
        .findAny();
  }

  private void activateProbe(Link probe) {
    Link fallback = findFallbackLink().orElse(null);
    if (fallback == null) {
      probe.connection.close();
      return;
    }
    fallback.state = LinkState.DRAINING;
    runtime.loop().schedule(DRAIN_DURATION, fallback.connection::close);
    probe.state = LinkState.ACTIVE;
    probe.sendHeartbeat(listener.createHeartbeat());
  }

  private synchronized void replaceLink(Link link) {
    links.remove(link);
    closedLinkBytes += link.connection.getSentBytes();
    if (link.state != LinkState.ACTIVE) {
      return;
    }
    boolean wasStable = runtime.loop().nanoTime() - link.startNanos > HEARTBEAT_INTERVAL.toNanos();
    int failureCount = wasStable ? 0 : Math.min(link.failureCount + 1, 10);
    int maxDelayMillis = Math.min(MAX_RECONNECT_DELAY_MILLIS, 50 << failureCount);
    int nextIndex =
        parents.connectToAll()
            ? link.parentIndex
            : (link.parentIndex + 1) % parents.addresses().size();
    runtime
        .loop()
        .schedule(
            Duration.ofMillis(runtime.random().nextInt(maxDelayMillis / 2, maxDelayMillis)),
            () -> connect(nextIndex, failureCount));
  }

  /** One connection to one parent. Sending is thread-safe, and has no effect once it is closed. */
  public final class Link implements Connection.Handler {
    private final int parentIndex;
    private final int failureCount;
    private final long startNanos = runtime.loop().nanoTime();
    private final Map<Long, Supplier<Request>> sharedTasks = new LruMap<>(SHARED_TASK_CAPACITY);
    private final Connection connection;
    private LinkState state;

    private Link(int parentIndex, int failureCount, LinkState state) {
      this.state = state;
      this.parentIndex = parentIndex;
      this.failureCount = failureCount;
      this.connection =
          runtime.network().connect(parents.addresses().get(parentIndex), runtime.loop(), this);
    }

    public void send(UpstreamMessage message) {
      connection.send(message.toByteArray());
    }

    /** Sends {@code reply} in bulk, until the parent cancels {@code requestId}. */
    void sendBulk(long requestId, UpstreamMessage reply, int priority) {
      connection.sendBulk(reply.toByteArray(), priority, requestId);
    }

    void promoteBulk(long requestId, int priority) {
      var _ = connection.promoteBulk(requestId, priority);
    }

    public boolean isSendingReply(long requestId) {
      return connection.promoteBulk(requestId, Integer.MAX_VALUE);
    }

    /** Tells the parent that {@code site} cannot answer {@code requestId} through this link now. */
    public void sendUnavailable(long requestId, String site, String message) {
      send(
          UpstreamMessage.newBuilder()
              .setRefusal(
                  Refusal.newBuilder().setRequestId(requestId).setSite(site).setMessage(message))
              .build());
    }

    private void sendHeartbeat(Heartbeat heartbeat) {
      UpstreamMessage message = UpstreamMessage.newBuilder().setHeartbeat(heartbeat).build();
      heartbeatBytes.addAndGet(message.getSerializedSize());
      send(message);
    }

    @Override
    public void onMessage(byte[] bytes) {
      if (!connection.getPeer().hasRole("coordinator")
          && !connection.getPeer().hasRole("aggregator")) {
        reject("the peer is neither a coordinator nor an aggregator");
        return;
      }
      DownstreamMessage message;
      try {
        message = DownstreamMessage.parseFrom(bytes);
      } catch (InvalidProtocolBufferException e) {
        reject(e.toString());
        return;
      }
      if (state == LinkState.PROBING) {
        if (message.hasActivePlans()) {
          activateProbe(this);
        }
      } else if (message.getLeaderLost()) {
        if (parents.addresses().size() > 1) {
          connection.close();
        }
      } else if (message.hasSharedTask()) {
        Request task = message.getSharedTask();
        // Parsed itemsets take ten times their encoded size, and each copy has its own links.
        sharedTasks.put(
            task.getSharedTaskId(), task.hasLookup() ? () -> parseSharedTask(bytes) : () -> task);
      } else if (message.hasRequest()
          && message.getRequest().getTaskCase() == Request.TaskCase.TASK_NOT_SET) {
        deliverWithSharedTask(message.getRequest());
      } else if (message.getRequest().getAdvance().getAcceptsJoinCoding() && isSlow()) {
        listener.onMessage(
            this,
            DownstreamMessage.newBuilder()
                .setRequest(message.getRequest().toBuilder().setSlowLink(true))
                .build());
      } else {
        if (message.hasCancelledRequestId()) {
          connection.cancelBulk(message.getCancelledRequestId());
        }
        listener.onMessage(this, message);
      }
    }

    private boolean isSlow() {
      if (connection.hasRateEstimate() || connection.isSlow()) {
        wasSlow = connection.isSlow();
      }
      return wasSlow;
    }

    private static Request parseSharedTask(byte[] message) {
      try {
        return DownstreamMessage.parseFrom(message).getSharedTask();
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException("cannot parse a shared task again", e);
      }
    }

    private void deliverWithSharedTask(Request request) {
      Supplier<Request> task = sharedTasks.get(request.getSharedTaskId());
      if (task == null) {
        request
            .getRangesList()
            .forEach(range ->
                sendUnavailable(
                    request.getId(), range.getSite(), "the shared task has not arrived"));
      } else {
        listener.onMessage(
            this,
            DownstreamMessage.newBuilder()
                .setRequest(task.get().toBuilder().mergeFrom(request))
                .build());
      }
    }

    private void reject(String reason) {
      LOGGER.warn("Closing the connection to {}: {}", parents.addresses().get(parentIndex), reason);
      connection.close();
    }

    @Override
    public void onClose(String reason) {
      LOGGER.debug("The connection to {} closed: {}", parents.addresses().get(parentIndex), reason);
      replaceLink(this);
    }
  }
}
