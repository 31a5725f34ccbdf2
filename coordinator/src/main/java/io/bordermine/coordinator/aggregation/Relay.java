package io.bordermine.coordinator.aggregation;

import io.bordermine.coordinator.routing.ChildLink;
import io.bordermine.coordinator.routing.ChildRegistry;
import io.bordermine.coordinator.routing.OutgoingRequest;
import io.bordermine.coordinator.routing.ReplySum;
import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.protocol.ReplyOrder;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.runtime.NodeRuntime;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request on its way through an aggregator. The coordinator repeats whatever is lost here. */
final class Relay {
  private static final Logger LOGGER = LoggerFactory.getLogger(Relay.class);

  /** How long replies wait for others, so that a slow site does not delay its group. */
  private static final Duration FLUSH_DELAY = Duration.ofMillis(20);

  private final NodeRuntime runtime;
  private final ChildRegistry children;
  private final Runnable onFinished;
  private final Set<String> pendingSites = new HashSet<>();
  private final Set<ChildLink> requestedLinks = new LinkedHashSet<>();
  private final Map<String, Reply> bufferedReplies = new LinkedHashMap<>();
  private Uplink.Link parent;

  /** The last attempt, which may have raised the priority. */
  private Request request;

  Relay(
      NodeRuntime runtime,
      ChildRegistry children,
      Uplink.Link parent,
      Request request,
      Runnable onFinished) {
    this.runtime = runtime;
    this.children = children;
    this.parent = parent;
    this.request = request;

    this.onFinished = onFinished;
  }

  /** Sends the request to the copies that {@code attempt} names. */
  void forward(Uplink.Link sender, Request attempt) {
    parent = sender;
    request = attempt;
    OutgoingRequest outgoing = new OutgoingRequest(attempt);
    for (SiteRange range : attempt.getRangesList()) {
      Optional<SiteCopy> copy =
          children.getCopies(range.getSite()).stream()
              .filter(candidate ->
                  candidate.isConnected()
                      && candidate.status().getMemberId() == range.getMemberId())
              .findFirst();
      if (copy.isEmpty()) {
        parent.sendUnavailable(
            request.getId(), range.getSite(), "the copy is not connected to its aggregator");
      } else if (!bufferedReplies.containsKey(range.getSite())) {
        pendingSites.add(range.getSite());
        requestedLinks.add(copy.get().link());
        outgoing.sendTo(copy.get().link(), List.of(range.toBuilder().clearMemberId().build()));
      }
    }
    finishIfComplete();
  }

  void addReply(Reply reply) {
    if (reply.getRangesCount() != 1 || !pendingSites.remove(reply.getRanges(0).getSite())) {
      return;
    }
    bufferedReplies.put(reply.getRanges(0).getSite(), reply);
    if (request.hasSample() || request.hasAdvance() || request.hasForecast()) {
      // The coordinator keeps these apart for each site.
      flush();
    } else if (bufferedReplies.size() == 1 && !pendingSites.isEmpty()) {
      runtime.loop().schedule(FLUSH_DELAY, this::flush);
    }
    finishIfComplete();
  }

  void forwardRefusal(Refusal refusal) {
    if (pendingSites.remove(refusal.getSite())) {
      parent.send(UpstreamMessage.newBuilder().setRefusal(refusal).build());
      finishIfComplete();
    }
  }

  void cancel() {
    requestedLinks.forEach(link -> link.sendCancellation(request.getId()));
    bufferedReplies.clear();
    onFinished.run();
  }

  private void finishIfComplete() {
    if (pendingSites.isEmpty()) {
      flush();
      onFinished.run();
    }
  }

  private void flush() {
    List<Reply> replies = List.copyOf(bufferedReplies.values());
    bufferedReplies.clear();
    if (replies.size() <= 1) {
      replies.forEach(this::sendReply);
      return;
    }
    Executor executor = request.hasProbe() ? Runnable::run : runtime.workers();
    List<SiteRange> ranges = replies.stream().map(reply -> reply.getRanges(0)).toList();
    runtime
        .loop()
        .whenComplete(
            ReplySum.sumReplies(replies, executor)
                .thenApply(changes ->
                    changes.encode().setRequestId(request.getId()).addAllRanges(ranges).build()),
            this::sendReply,
            failure ->
                LOGGER.warn("Cannot merge the replies to request {}", request.getId(), failure));
  }

  private void sendReply(Reply reply) {
    UpstreamMessage message = UpstreamMessage.newBuilder().setReply(reply).build();
    if (request.hasProbe()) {
      parent.send(message);
    } else {
      ReplyOrder.sendReply(parent, request, message);
    }
  }
}
