package io.bordermine.benchmarks.multiplied;

import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks one real site once for each distinct request of its clones. A clone gets a cached reply as
 * late as the real site gave it. Confined to the real site's event loop.
 */
final class ReplyCache {
  private static final Duration RETENTION = Duration.ofMinutes(3);

  private final EventLoop loop;
  private final String site;
  private final Consumer<DownstreamMessage> sender;
  private final Usage usage;
  private final Map<Request, Computation> computations = new HashMap<>();
  private final Map<Long, Computation> runningById = new HashMap<>();
  private long nextRequestId = System.nanoTime();

  /** One request of one copy of a clone. */
  interface Waiter {
    String getSite();

    /** Receives the real site's reply or refusal. */
    void sendOutcome(UpstreamMessage outcome);
  }

  /** One distinct request. */
  final class Computation {
    private final Request key;
    private final long id = nextRequestId++;
    private final long startNanos = loop.nanoTime();
    private final Map<Waiter, Long> arrivalNanosByWaiter = new LinkedHashMap<>();

    /** These clones have the counts in memory, so a repeat takes them no time. */
    private final Set<String> servedSites = new HashSet<>();

    private boolean foreground;
    private @Nullable UpstreamMessage outcome;
    private long serviceNanos;

    private Computation(Request key) {
      this.key = key;
    }

    /** Repeats a background request in the foreground, if {@code request} is there. */
    void raisePriority(Request request) {
      if (outcome == null && !foreground && !request.getBackground()) {
        sendRequest(request);
      }
    }

    void removeWaiter(Waiter waiter) {
      arrivalNanosByWaiter.remove(waiter);
      if (arrivalNanosByWaiter.isEmpty() && runningById.remove(id) != null) {
        computations.remove(key);
        sender.accept(DownstreamMessage.newBuilder().setCancelledRequestId(id).build());
      }
    }

    private void sendRequest(Request request) {
      foreground = !request.getBackground();
      sender.accept(
          DownstreamMessage.newBuilder()
              .setRequest(
                  key.toBuilder().setId(id).setBackground(!foreground).setCold(request.getCold()))
              .build());
    }

    private void scheduleOutcome(UpstreamMessage message, Waiter waiter, long arrivalNanos) {
      long dueNanos = arrivalNanos + (servedSites.add(waiter.getSite()) ? serviceNanos : 0);
      usage.recordReply();
      loop.schedule(
          Duration.ofNanos(dueNanos - loop.nanoTime()), () -> waiter.sendOutcome(message));
    }
  }

  /** {@code sender} sends to the primary of {@code site}. */
  ReplyCache(EventLoop loop, String site, Consumer<DownstreamMessage> sender, Usage usage) {
    this.loop = loop;
    this.site = site;
    this.sender = sender;
    this.usage = usage;
  }

  Computation addWaiter(Request request, Waiter waiter) {
    Request.Builder key =
        request.toBuilder().clearId().clearSharedTaskId().clearBackground().clearCold();
    key.getRangesBuilder(0).setSite(site).clearMemberId();
    Computation computation = computations.computeIfAbsent(key.build(), Computation::new);
    if (computation.outcome != null) {
      computation.scheduleOutcome(computation.outcome, waiter, loop.nanoTime());
      return computation;
    }
    computation.arrivalNanosByWaiter.put(waiter, loop.nanoTime());
    if (runningById.put(computation.id, computation) == null) {
      computation.sendRequest(request);
    } else {
      computation.raisePriority(request);
    }
    return computation;
  }

  /** Handles a reply, which is cached, or a refusal. */
  void acceptOutcome(UpstreamMessage outcome) {
    Computation computation =
        runningById.remove(
            outcome.hasReply()
                ? outcome.getReply().getRequestId()
                : outcome.getRefusal().getRequestId());
    if (computation == null) {
      return;
    }
    computation.outcome = outcome;
    computation.serviceNanos = loop.nanoTime() - computation.startNanos;
    usage.recordComputation(
        outcome.hasReply() ? describeTask(computation.key) : "refusal", computation.serviceNanos);
    computation.arrivalNanosByWaiter.forEach(
        (waiter, arrivalNanos) -> computation.scheduleOutcome(outcome, waiter, arrivalNanos));
    computation.arrivalNanosByWaiter.clear();
    if (outcome.hasReply()) {
      loop.schedule(RETENTION, () -> computations.remove(computation.key));
    } else {
      computations.remove(computation.key);
    }
  }

  /** Sends all unanswered requests again, after the real site has reconnected. */
  void repeatRequests() {
    runningById.values().forEach(computation -> computation.sendRequest(computation.key));
  }

  private static String describeTask(Request request) {
    return request.hasAdvance()
            && request.getAdvance().getBaseVersion() == request.getAdvance().getPlanVersion()
        ? "refresh"
        : request.getTaskCase().name().toLowerCase(Locale.ROOT);
  }
}
