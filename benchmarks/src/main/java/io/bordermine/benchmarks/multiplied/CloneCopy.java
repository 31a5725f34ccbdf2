package io.bordermine.benchmarks.multiplied;

import io.bordermine.protocol.ReplyOrder;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Heartbeat;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.protocol.wire.SiteRange;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.runtime.NodeRuntime;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The uplink of a clone's primary or replica. It answers probes itself, and treats all other tasks
 * and their replies as opaque. Confined to the real site's event loop.
 */
final class CloneCopy implements Uplink.Listener {
  // As at a real site, these decide how long the repeats of a request are ignored.
  private static final int LARGE_REPLY_BYTES = 64 << 10;
  private static final long TRANSIT_NANOS_PER_BYTE = 8_000;

  private final Clone clone;
  private final int copyIndex;
  private final String node;
  private final NodeRuntime runtime;
  private final SwitchedNetwork network;
  private final Uplink.Parents parents;
  private final Map<Long, Attempt> attempts = new HashMap<>();
  private final Map<Long, Runnable> longPolls = new HashMap<>();
  private @Nullable Uplink uplink;
  private Uplink.@Nullable Link leaderLink;
  private long recordedSentBytes;
  private long knownEpochId;
  private boolean silent;

  /** {@code network} is that of {@code runtime}. */
  CloneCopy(
      Clone clone,
      int copyIndex,
      String node,
      NodeRuntime runtime,
      SwitchedNetwork network,
      Uplink.Parents parents) {
    this.network = network;
    this.clone = clone;
    this.copyIndex = copyIndex;
    this.node = node;
    this.runtime = runtime;
    this.parents = parents;
  }

  void setConnected(boolean connected) {
    network.setOn(connected);
    if (!connected) {
      dropRequests();
    } else if (uplink == null) {
      uplink = new Uplink(runtime, parents, this);
      uplink.start();
    }
  }

  /** A silent copy has lost power. Its connections close only when the power returns. */
  void setSilent(boolean isSilent) {
    if (isSilent) {
      dropRequests();
    } else if (silent && network.isOn()) {
      setConnected(false);
      setConnected(true);
    }
    silent = isSilent;
  }

  private void dropRequests() {
    attempts.values().forEach(Attempt::cancel);
    attempts.clear();
    longPolls.clear();
  }

  void announceCommit() {
    if (uplink != null) {
      List<Runnable> resumed = List.copyOf(longPolls.values());
      longPolls.clear();
      resumed.forEach(Runnable::run);
      uplink.sendHeartbeat();
    }
  }

  void sendToLeader(UpstreamMessage message) {
    if (leaderLink != null) {
      leaderLink.send(message);
    }
  }

  @Override
  public Heartbeat createHeartbeat() {
    if (uplink != null) {
      long sentBytes = uplink.getSentBytes();
      clone.realSite.usage.recordSentBytes(sentBytes - recordedSentBytes);
      recordedSentBytes = sentBytes;
    }
    CopyStatus real = clone.realSite.findStatus(copyIndex);
    if (real == null || silent) {
      return Heartbeat.getDefaultInstance();
    }
    CopyStatus.Builder status =
        real.toBuilder().clearAddress().clearSiteEpoch().setSite(clone.name).setNode(node);
    SiteEpoch epoch = clone.realSite.getEpoch();
    if (epoch.getId() != knownEpochId && epoch.getNumber() == real.getEpoch()) {
      status.setSiteEpoch(renameMembers(epoch));
    }
    if (real.hasCommitted()) {
      status.setCommitted(clone.getHead()).setLoggedSequence(clone.getHead().getSequence());
    }
    return Heartbeat.newBuilder().addCopies(status).build();
  }

  /** Returns {@code epoch} with the clone's node ids in place of the real site's. */
  private SiteEpoch renameMembers(SiteEpoch epoch) {
    List<String> realNodes =
        clone.realSite.clones.getFirst().copies.stream().map(copy -> copy.node).toList();
    SiteEpoch.Builder renamed = epoch.toBuilder();
    for (SiteMember.Builder member : renamed.getMembersBuilderList()) {
      member
          .getNodeBuilder()
          .setId(clone.copies.get(realNodes.indexOf(member.getNode().getId())).node);
    }
    return renamed.build();
  }

  @Override
  public void onMessage(Uplink.Link link, DownstreamMessage message) {
    clone.realSite.usage.recordReceivedBytes(message.getSerializedSize());
    if (!silent) {
      clone.runWhenResumed(() -> handleMessage(link, message));
    }
  }

  private void handleMessage(Uplink.Link link, DownstreamMessage message) {
    leaderLink = link;
    if (message.hasAssignment()) {
      knownEpochId = message.getAssignment().getDirective().getKnownEpoch().getId();
    }
    if (message.hasPlanChain()) {
      RefreshComposer composer = clone.realSite.composer;
      composer.executor().execute(() -> composer.joinCoding().acceptChain(message.getPlanChain()));
    }
    if (message.hasRequest()) {
      handleRequest(link, message.getRequest());
    } else if (message.hasCancelledRequestId()) {
      longPolls.remove(message.getCancelledRequestId());
      Attempt attempt = attempts.remove(message.getCancelledRequestId());
      if (attempt != null) {
        attempt.cancel();
      }
    } else if (clone.isOriginal()
        && (copyIndex == RealSite.PRIMARY_INDEX || !message.hasActivePlans())) {
      // Without the active plans, the real replica spends nothing on standby counts.
      clone.realSite.sendMessage(copyIndex, message);
    }
  }

  private void handleRequest(Uplink.Link link, Request request) {
    CopyStatus real = clone.realSite.findStatus(copyIndex);
    if (real == null || !real.hasCommitted()) {
      link.sendUnavailable(request.getId(), clone.name, "the real site does not serve");
    } else if (request.hasProbe()) {
      SiteRange.Builder range =
          request.getRanges(0).toBuilder().setEpoch(real.getEpoch()).clearTo().clearMemberId();
      if (clone.getHead().getSequence() > range.getFrom().getSequence()) {
        range.setTo(clone.getHead());
      }
      link.send(
          UpstreamMessage.newBuilder()
              .setReply(
                  Reply.newBuilder().setRequestId(request.getId()).addRanges(range.clearFrom()))
              .build());
    } else if (request.getAdvance().getAwaitsCommit()) {
      handleLongPoll(link, request);
    } else {
      Attempt running = attempts.get(request.getId());
      if (running != null && running.link.equals(link)) {
        running.repeat(request);
        return;
      }
      Attempt attempt = new Attempt(link, request);
      attempts.put(request.getId(), attempt);
      attempt.start();
    }
  }

  /** The real site's log is ahead of the clone's, so it gets a refresh to the clone's head. */
  private void handleLongPoll(Uplink.Link link, Request request) {
    if (clone.getHead().getSequence() <= request.getRanges(0).getFrom().getSequence()) {
      longPolls.put(request.getId(), () -> handleRequest(link, request));
      return;
    }
    Request.Builder refresh = request.toBuilder();
    refresh.getAdvanceBuilder().clearAwaitsCommit();
    refresh.getRangesBuilder(0).setTo(clone.getHead());
    handleRequest(link, refresh.build());
  }

  /** A request from its arrival until its reply is presumed to have reached the coordinator. */
  private final class Attempt implements ReplyCache.Waiter {
    private final Uplink.Link link;
    private final long startNanos = runtime.loop().nanoTime();
    private Request request;
    private ReplyCache.@Nullable Computation computation;
    private int sentByteCount;

    Attempt(Uplink.Link link, Request request) {
      this.link = link;
      this.request = request;
    }

    void start() {
      computation = clone.realSite.replies.addWaiter(request, this);
    }

    void repeat(Request repeated) {
      request = repeated;
      if (sentByteCount > 0) {
        ReplyOrder.promoteReply(link, repeated, sentByteCount);
      }
      if (computation != null) {
        computation.raisePriority(repeated);
      }
    }

    void cancel() {
      if (computation != null) {
        computation.removeWaiter(this);
      }
    }

    @Override
    public String getSite() {
      return clone.name;
    }

    @Override
    public void sendOutcome(UpstreamMessage outcome) {
      Runnable send = () -> clone.runWhenResumed(() -> sendAsClone(outcome));
      if (request.getAdvance().getBaseVersion() == request.getAdvance().getPlanVersion()) {
        send.run();
      } else {
        long serviceNanos = runtime.loop().nanoTime() - startNanos;
        runtime
            .loop()
            .schedule(clone.computeStepDelay(serviceNanos, outcome.getSerializedSize()), send);
      }
    }

    private void sendAsClone(UpstreamMessage outcome) {
      if (!equals(attempts.get(request.getId()))) {
        return;
      }
      UpstreamMessage.Builder message = outcome.toBuilder();
      if (outcome.hasReply()) {
        message
            .getReplyBuilder()
            .setRequestId(request.getId())
            .getRangesBuilder(0)
            .setSite(clone.name)
            .setNode(node);
        if (request.hasForecast()) {
          message.getReplyBuilder().getRangesBuilder(0).setTo(request.getRanges(0).getTo());
        }
      } else {
        message.getRefusalBuilder().setRequestId(request.getId()).setSite(clone.name);
      }
      sentByteCount = outcome.getSerializedSize();
      ReplyOrder.sendReply(link, request, message.build());
      if (sentByteCount < LARGE_REPLY_BYTES) {
        attempts.remove(request.getId());
      } else {
        runtime
            .loop()
            .schedule(
                Duration.ofSeconds(1).plusNanos(sentByteCount * TRANSIT_NANOS_PER_BYTE),
                this::removeWhenSent);
      }
    }

    private void removeWhenSent() {
      if (equals(attempts.get(request.getId())) && link.isSendingReply(request.getId())) {
        runtime.loop().schedule(Duration.ofSeconds(1), this::removeWhenSent);
      } else {
        attempts.remove(request.getId(), this);
      }
    }
  }
}
