package io.bordermine.coordinator.aggregation;

import io.bordermine.coordinator.routing.ChildLink;
import io.bordermine.coordinator.routing.ChildRegistry;
import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.protocol.ChainMessages;
import io.bordermine.protocol.LruMap;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Heartbeat;
import io.bordermine.protocol.wire.PlanChain;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.runtime.NodeRuntime;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Connects a group of site copies to the coordinators. */
public final class Aggregator {
  private static final int CACHED_PLAN_COUNT = 4;
  private static final int MAX_RELAY_COUNT = 4096;
  private static final Duration PLAN_REQUEST_INTERVAL = Duration.ofSeconds(2);

  /** A copy that has been silent for longer is left out, so the coordinator sees its silence. */
  private static final Duration MAX_RELAYED_SILENCE = Uplink.HEARTBEAT_INTERVAL.plusMillis(500);

  /** A leader announces its plans every 5 s, and an election takes under 3 s. */
  private static final int MAX_LEADER_SILENCE_SECONDS = 8;

  private final NodeRuntime runtime;
  private final ChildRegistry children;
  private final Uplink uplink;
  private final Map<Long, Relay> relays = new LruMap<>(MAX_RELAY_COUNT);
  private final Map<Long, ChainMessages> planMessages = new LruMap<>(CACHED_PLAN_COUNT);
  private final Map<Long, PlanFetch> planFetches = new LruMap<>(4 * CACHED_PLAN_COUNT);
  private final Heartbeat.Builder changedCopies = Heartbeat.newBuilder();
  private Uplink.@Nullable Link leader;

  /** Counted in checks, so that a pause of this process is not silence. */
  private int leaderSilenceSeconds;

  private static final class PlanFetch {
    /** The known plan versions of each child that waits. */
    final Map<ChildLink, List<Long>> waitingLinks = new LinkedHashMap<>();

    long nextRequestNanos = Long.MIN_VALUE;
  }

  public Aggregator(NodeRuntime runtime, Uplink.Parents coordinators) {
    this.runtime = runtime;
    this.children = new ChildRegistry(runtime, _ -> Optional.empty());
    this.uplink = new Uplink(runtime, coordinators, new ParentListener());
  }

  /** Starts listening and connecting. Any thread may call it. */
  public void start() {
    runtime
        .loop()
        .execute(() -> {
          children.setListener(new ChildListener());
          children.start();
          uplink.start();
          checkLeader();
        });
  }

  /** Sends the children on to another aggregator while this one may be cut off from the leader. */
  private void checkLeader() {
    // Every third check, so that the children reconnect slowly while no aggregator has a leader.
    if (++leaderSilenceSeconds > MAX_LEADER_SILENCE_SECONDS && leaderSilenceSeconds % 3 == 0) {
      children.broadcast(DownstreamMessage.newBuilder().setLeaderLost(true).build());
    }
    runtime.loop().schedule(Duration.ofSeconds(1), this::checkLeader);
  }

  private static CopyStatus createStatus(SiteCopy copy) {
    return copy.status().toBuilder().setDisconnected(!copy.isConnected()).build();
  }

  private final class ParentListener implements Uplink.Listener {
    @Override
    public void onMessage(Uplink.Link link, DownstreamMessage message) {
      leaderSilenceSeconds = 0;
      switch (message.getBodyCase()) {
        case REQUEST -> {
          leader = link;
          Request request = message.getRequest();
          relays
              .computeIfAbsent(
                  request.getId(),
                  id -> new Relay(runtime, children, link, request, () -> relays.remove(id)))
              .forward(link, request);
        }
        case ACTIVE_PLANS -> {
          leader = link;
          children.broadcast(message);
        }
        case CANCELLED_REQUEST_ID ->
            findRelay(message.getCancelledRequestId()).ifPresent(Relay::cancel);
        case ASSIGNMENT ->
            children
                .getCopies(message.getAssignment().getSite())
                .forEach(copy -> copy.link().sendAssignment(message.getAssignment()));
        case PLAN_CHAIN -> deliverPlan(message);
        default -> {}
      }
    }

    private void deliverPlan(DownstreamMessage message) {
      PlanChain chain = message.getPlanChain();
      ChainMessages messages = new ChainMessages(chain);
      if (chain.getDeltasCount() > 0) {
        planMessages.put(chain.getVersion(), messages);
      }
      PlanFetch fetch = planFetches.remove(chain.getVersion());
      if (fetch != null) {
        fetch.waitingLinks.forEach(
            (child, knownVersions) -> child.sendBulk(messages.getMessage(knownVersions)));
      }
    }

    @Override
    public Heartbeat createHeartbeat() {
      long oldestNanos = runtime.loop().nanoTime() - MAX_RELAYED_SILENCE.toNanos();
      return Heartbeat.newBuilder()
          .addAllLastCommits(children.listLastCommits())
          .addAllCopies(
              children
                  .streamCopies()
                  .filter(copy -> copy.lastContactNanos() >= oldestNanos)
                  .map(Aggregator::createStatus)
                  .toList())
          .build();
    }
  }

  private Optional<Relay> findRelay(long requestId) {
    return Optional.ofNullable(relays.get(requestId));
  }

  private final class ChildListener implements ChildRegistry.Listener {
    @Override
    public void onCopyChanged(SiteCopy copy) {
      changedCopies.addCopies(createStatus(copy));
      if (changedCopies.getCopiesCount() == 1) {
        runtime
            .loop()
            .execute(() -> {
              uplink.sendHeartbeat(
                  changedCopies.addAllLastCommits(children.listLastCommits()).build());
              changedCopies.clear();
            });
      }
    }

    @Override
    public void onReply(Reply reply) {
      findRelay(reply.getRequestId()).ifPresent(relay -> relay.addReply(reply));
    }

    @Override
    public void onRefusal(Refusal refusal) {
      findRelay(refusal.getRequestId()).ifPresent(relay -> relay.forwardRefusal(refusal));
    }

    @Override
    public void onMissingPlan(ChildLink link, long version, List<Long> knownVersions) {
      ChainMessages cached = planMessages.get(version);
      if (cached != null) {
        link.sendBulk(cached.getMessage(knownVersions));
        return;
      }
      PlanFetch fetch = planFetches.computeIfAbsent(version, _ -> new PlanFetch());
      fetch.waitingLinks.put(link, knownVersions);
      long now = runtime.loop().nanoTime();
      if (leader != null && now >= fetch.nextRequestNanos) {
        fetch.nextRequestNanos = now + PLAN_REQUEST_INTERVAL.toNanos();
        leader.send(UpstreamMessage.newBuilder().setMissingPlanVersion(version).build());
      }
    }
  }
}
