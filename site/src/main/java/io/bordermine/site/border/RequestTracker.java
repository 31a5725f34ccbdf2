package io.bordermine.site.border;

import io.bordermine.protocol.ReplyOrder;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.Position;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.border.resources.BorderMetrics;
import io.bordermine.site.border.resources.Failures;
import io.bordermine.site.border.resources.Job;
import io.bordermine.site.border.resources.RefusalException;
import io.bordermine.site.border.resources.SharedResources;
import io.bordermine.site.border.resources.WorkClass;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Sends the outcome of each request, and drops redundant repeats. Confined to the event loop. */
final class RequestTracker {

  private static final int LARGE_REPLY_BYTES = 64 << 10;

  /**
   * A large reply is in transit while it is queued, and for at least this long plus its time on a 1
   * Mbit/s link.
   */
  private static final Duration MIN_TRANSIT_TIME = Duration.ofSeconds(1);

  private static final long TRANSIT_NANOS_PER_BYTE = 8_000;

  private final NodeRuntime runtime;
  private final String site;
  private final SharedResources shared;
  private final BorderMetrics metrics;
  private final Map<Key, Attempt> attempts = new LinkedHashMap<>();
  private final Map<Key, SentReply> sentReplies = new HashMap<>();

  private record Key(long id, Position from, Position to) {
    Key(Request request) {
      this(request.getId(), request.getRanges(0).getFrom(), request.getRanges(0).getTo());
    }
  }

  /** A request in progress, with the link of its latest repeat. */
  private record Attempt(Uplink.Link link, Request request, Job job) {}

  private record SentReply(Uplink.Link link, int byteCount, long arrivalNanos) {}

  RequestTracker(NodeRuntime runtime, String site, SharedResources shared, BorderMetrics metrics) {
    this.runtime = runtime;
    this.site = site;
    this.shared = shared;
    this.metrics = metrics;
  }

  /** Runs {@code task} and sends its outcome, unless that is already in progress. */
  void startRequest(
      Uplink.Link link, Request request, Function<Job, CompletableFuture<Reply.Builder>> task) {
    Key key = new Key(request);
    Attempt running = attempts.get(key);
    if (running != null) {
      attempts.put(key, new Attempt(link, request, running.job));
      running.job.promoteTo(WorkClass.classifyRequest(request));
      return;
    }
    SentReply sent = sentReplies.get(key);
    if (sent != null && sent.link.equals(link) && isInTransit(key, sent)) {
      ReplyOrder.promoteReply(link, request, sent.byteCount);
      return;
    }
    Job job = shared.createJob(runtime, site, WorkClass.classifyRequest(request));
    attempts.put(key, new Attempt(link, request, job));
    var event = new SiteTaskEvent();
    event.begin();
    var _ =
        task.apply(job)
            .whenCompleteAsync(
                (reply, failure) -> {
                  Attempt attempt = attempts.get(key);
                  if (attempt == null || !attempt.job.equals(job)) {
                    return; // Cancelled.
                  }
                  attempts.remove(key);
                  if (failure == null) {
                    commitEvent(event, attempt, reply);
                    sendReply(attempt.link, attempt.request, reply);
                  } else {
                    Failures.logIfUnexpected(failure);
                    sendRefusal(attempt.link, attempt.request, Failures.toRefusal(failure));
                  }
                },
                runtime.loop());
  }

  private boolean isInTransit(Key key, SentReply sent) {
    return runtime.loop().nanoTime() - sent.arrivalNanos < 0 || sent.link.isSendingReply(key.id);
  }

  private void commitEvent(SiteTaskEvent event, Attempt attempt, Reply.Builder reply) {
    if (event.isEnabled()) {
      event.requestId = attempt.request.getId();
      event.site = site;
      event.task = formatTag(attempt.request.getTaskCase());
      event.byteCount = reply.build().getSerializedSize();
      event.runningNanos = attempt.job.runningNanos.sum();
      event.commit();
    }
  }

  void cancelRequest(long id) {
    for (Key key : attempts.keySet().stream().filter(key -> key.id == id).toList()) {
      Objects.requireNonNull(attempts.remove(key)).job.cancel();
    }
  }

  void refuseAll(RefusalException refusal) {
    for (Attempt attempt : attempts.values()) {
      attempt.job.cancel();
      sendRefusal(attempt.link, attempt.request, refusal);
    }
    attempts.clear();
  }

  void sendReply(Uplink.Link link, Request request, Reply.Builder reply) {
    reply.getRangesBuilder(0).clearFrom().clearBase().clearMemberId();
    UpstreamMessage message =
        UpstreamMessage.newBuilder().setReply(reply.setRequestId(request.getId())).build();
    int byteCount = message.getSerializedSize();
    metrics.recordReply(formatTag(request.getTaskCase()), byteCount);
    if (byteCount >= LARGE_REPLY_BYTES) {
      long transitNanos = MIN_TRANSIT_TIME.toNanos() + byteCount * TRANSIT_NANOS_PER_BYTE;
      sentReplies.entrySet().removeIf(sent -> !isInTransit(sent.getKey(), sent.getValue()));
      sentReplies.put(
          new Key(request),
          new SentReply(link, byteCount, runtime.loop().nanoTime() + transitNanos));
    }
    ReplyOrder.sendReply(link, request, message);
  }

  void sendRefusal(Uplink.Link link, Request request, RefusalException refusal) {
    metrics.recordRefusal(formatTag(refusal.getReason()));
    link.send(
        UpstreamMessage.newBuilder()
            .setRefusal(
                Refusal.newBuilder()
                    .setRequestId(request.getId())
                    .setSite(site)
                    .setReason(refusal.getReason())
                    .setMessage(String.valueOf(refusal.getMessage())))
            .build());
  }

  private static String formatTag(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
