package io.bordermine.benchmarks.multiplied;

import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Position;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks one real site once for each distinct request of its clones. A clone gets a cached reply as
 * late as the real site gave it. A refresh is the sum of those of single commits: the real site
 * would rewind its counts for each other range, and soon fall behind. Confined to the real site's
 * event loop.
 */
final class ReplyCache {
  private static final Duration RETENTION = Duration.ofMinutes(5);

  private static final Duration SUM_RETENTION = Duration.ofSeconds(20);

  private final EventLoop loop;
  private final String site;
  private final Consumer<DownstreamMessage> sender;
  private final Usage usage;
  private final RefreshComposer composer;
  private final NavigableMap<Long, Position> positionsBySequence = new TreeMap<>();
  private final Map<Long, Position> forecastPositionsByExpiredCount = new HashMap<>();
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

    private final CompletableFuture<UpstreamMessage> completion = new CompletableFuture<>();

    /** The refreshes of single commits that this one adds up; empty if the real site is asked. */
    private List<Computation> parts = List.of();

    private boolean foreground;
    private boolean isPart;
    private @Nullable UpstreamMessage outcome;
    private long serviceNanos;

    private Computation(Request key) {
      this.key = key;
    }

    /** Repeats a background request in the foreground, if {@code request} is there. */
    void raisePriority(Request request) {
      if (!parts.isEmpty()) {
        parts.forEach(part -> part.raisePriority(request));
      } else if (outcome == null && !foreground && !request.getBackground()) {
        sendRequest(request);
      }
    }

    void removeWaiter(Waiter waiter) {
      arrivalNanosByWaiter.remove(waiter);
      if (arrivalNanosByWaiter.isEmpty() && !isPart && runningById.remove(id) != null) {
        computations.remove(key);
        sender.accept(DownstreamMessage.newBuilder().setCancelledRequestId(id).build());
      }
    }

    private void start(Request request) {
      List<Request> partKeys = splitRefresh(key);
      if (partKeys.isEmpty()) {
        runningById.put(id, this);
        sendRequest(request);
        return;
      }
      parts = partKeys.stream().map(partKey -> openComputation(partKey, request)).toList();
      parts.forEach(part -> part.isPart = true);
      var _ =
          CompletableFuture.allOf(
                  parts.stream().map(part -> part.completion).toArray(CompletableFuture<?>[]::new))
              .thenRun(this::composeParts);
    }

    private void composeParts() {
      List<UpstreamMessage> outcomes = parts.stream().map(part -> part.completion.join()).toList();
      long composeStartNanos = loop.nanoTime();
      var _ =
          composer
              .composeOutcome(key, outcomes)
              .thenAcceptAsync(
                  sum -> complete(sum, sumPartNanos() + loop.nanoTime() - composeStartNanos), loop);
    }

    /** Counts the time in which a part waited for the previous one only once. */
    private long sumPartNanos() {
      long totalNanos = 0;
      long previousEndNanos = parts.getFirst().startNanos;
      for (Computation part : parts) {
        long endNanos = part.startNanos + part.serviceNanos;
        totalNanos += Math.clamp(endNanos - previousEndNanos, 0, part.serviceNanos);
        previousEndNanos = endNanos;
      }
      return totalNanos;
    }

    private void complete(UpstreamMessage message, long nanos) {
      outcome = message;
      serviceNanos = nanos;
      String task = parts.isEmpty() ? describeTask(key) : "sum";
      usage.recordComputation(message.hasReply() ? task : "refusal", serviceNanos);
      if (isRefresh(key)) {
        usage.recordRefresh(
            key.getAdvance().getPlanVersion(), message.getSerializedSize(), serviceNanos);
      }
      arrivalNanosByWaiter.forEach(
          (waiter, arrivalNanos) -> scheduleOutcome(message, waiter, arrivalNanos));
      arrivalNanosByWaiter.clear();
      if (message.hasReply()) {
        loop.schedule(parts.isEmpty() ? RETENTION : SUM_RETENTION, () -> computations.remove(key));
      } else {
        computations.remove(key);
      }
      completion.complete(message);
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
  ReplyCache(
      EventLoop loop,
      String site,
      Consumer<DownstreamMessage> sender,
      RefreshComposer composer,
      Usage usage) {
    this.composer = composer;
    this.loop = loop;
    this.site = site;
    this.sender = sender;
    this.usage = usage;
  }

  /** Records a position that clones will reach. */
  void addPosition(Position position) {
    positionsBySequence.put(position.getSequence(), position);
  }

  Computation addWaiter(Request request, Waiter waiter) {
    Computation computation = openComputation(createKey(request), request);
    if (computation.outcome == null) {
      computation.arrivalNanosByWaiter.put(waiter, loop.nanoTime());
    } else {
      computation.scheduleOutcome(computation.outcome, waiter, loop.nanoTime());
    }
    return computation;
  }

  private Computation openComputation(Request key, Request request) {
    Computation computation = computations.get(key);
    if (computation == null) {
      computation = new Computation(key);
      computations.put(key, computation);
      computation.start(request);
    } else {
      computation.raisePriority(request);
    }
    return computation;
  }

  /** Clears what does not change the reply. A forecast changes only with an expiry. */
  private Request createKey(Request request) {
    Request.Builder key =
        request.toBuilder().clearId().clearSharedTaskId().clearBackground().clearCold();
    SiteRange.Builder range = key.getRangesBuilder(0).setSite(site).clearMemberId();
    long expiredCount = range.getTo().getExpiredBaskets();
    if (request.hasForecast()) {
      range.setTo(
          forecastPositionsByExpiredCount.computeIfAbsent(expiredCount, _ -> range.getTo()));
    } else if (range.getFrom().getExpiredBaskets() == expiredCount) {
      range.clearForecastId();
    }
    return key.build();
  }

  /** Returns the keys of the single commits of a refresh, or none if it needs no sum. */
  private List<Request> splitRefresh(Request key) {
    Position from = key.getRanges(0).getFrom();
    Position to = key.getRanges(0).getTo();
    if (!isRefresh(key) || from.getSequence() >= to.getSequence()) {
      return List.of();
    }
    List<Position> ends =
        new ArrayList<>(
            positionsBySequence
                .subMap(from.getSequence(), false, to.getSequence(), false)
                .values());
    // The encoding depends on the link of the clone, so even one commit is encoded again.
    if (ends.isEmpty() && !key.getAdvance().getAcceptsJoinCoding()) {
      return List.of();
    }
    ends.add(to);
    List<Request> partKeys = new ArrayList<>();
    for (Position end : ends) {
      Request.Builder part = JoinCoding.clearRequest(key).toBuilder();
      part.getRangesBuilder(0).setFrom(from).setTo(end);
      partKeys.add(createKey(part.build()));
      from = end;
    }
    return partKeys;
  }

  /** Handles a reply, which is cached, or a refusal. */
  void acceptOutcome(UpstreamMessage outcome) {
    Computation computation =
        runningById.remove(
            outcome.hasReply()
                ? outcome.getReply().getRequestId()
                : outcome.getRefusal().getRequestId());
    if (computation != null) {
      computation.complete(outcome, loop.nanoTime() - computation.startNanos);
    }
  }

  /** Sends all unanswered requests again, after the real site has reconnected. */
  void repeatRequests() {
    runningById.values().forEach(computation -> computation.sendRequest(computation.key));
  }

  private static boolean isRefresh(Request request) {
    return request.hasAdvance()
        && !request.getAdvance().getPrepareOnly()
        && request.getAdvance().getBaseVersion() == request.getAdvance().getPlanVersion();
  }

  private static String describeTask(Request request) {
    return isRefresh(request) ? "refresh" : request.getTaskCase().name().toLowerCase(Locale.ROOT);
  }
}
