package io.bordermine.coordinator.engine;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.routing.ChildLink;
import io.bordermine.coordinator.routing.OutgoingRequest;
import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One request to some sites. It is repeated, to either copy, until every site has answered, and
 * each site's answer reaches the handler exactly once.
 */
final class Call {
  private static final Duration REFUSAL_RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration SUSPECT_SILENCE = Uplink.HEARTBEAT_INTERVAL.multipliedBy(3);
  private static final int MAX_BACKOFF_EXPONENT = 3;
  private static final int MAX_ATTEMPTS_PER_COPY = 6;

  /** More pending sites than this, while replies keep arriving, indicate a queue and not a loss. */
  private static final int MIN_BACKLOG = 64;

  private static final Duration BACKLOG_TIMEOUT = Duration.ofSeconds(1);

  private final SessionContext context;
  private final Request request;
  private OutgoingRequest outgoing;
  private final Routing routing;
  private final Handler handler;
  private final Map<Integer, PendingSite> pendingSites = new LinkedHashMap<>();

  /** Links that may still work on the request although another copy has been asked since. */
  private final Set<ChildLink> abandonedLinks = new LinkedHashSet<>();

  private final long startNanos;
  private long lastProgressNanos;

  /**
   * Which copy to ask, and when to ask again.
   *
   * @param preferredNodes for each site the node that answered last, which has the counts at hand
   * @param hedgesEarly whether the other copy can answer cheaply, and is asked at the first retry
   */
  record Routing(@Nullable String[] preferredNodes, Duration retryDelay, boolean hedgesEarly) {}

  interface Handler {
    /** Handles a reply whose range {@code i} belongs to site {@code sites[i]}. */
    void onReply(Reply reply, int[] sites);

    /**
     * Handles a refusal that a retry is unlikely to cure. The call goes on unless it is cancelled.
     */
    default void onRefusal(Refusal refusal) {}
  }

  private static final class PendingSite {
    final SiteRange range;
    @Nullable SiteCopy askedCopy;
    int attemptCount;
    long retryNanos;
    String lastRefusal = "";

    PendingSite(SiteRange range) {
      this.range = range;
    }
  }

  Call(SessionContext context, Request.Builder task, Routing routing, Handler handler) {
    this.context = context;
    this.request = task.setId(context.dispatcher().allocateRequestId()).build();
    this.outgoing = new OutgoingRequest(request);
    this.routing = routing;
    this.handler = handler;
    this.startNanos = context.nanoTime();
    this.lastProgressNanos = startNanos;
  }

  void addSite(int site, SitePosition from, SitePosition to) {
    addSite(site, from, to, SiteRange.newBuilder());
  }

  void addSite(int site, SitePosition from, SitePosition to, SiteRange.Builder range) {
    pendingSites.put(
        site,
        new PendingSite(
            range
                .setSite(context.sites().getName(site))
                .setFrom(Positions.encode(from))
                .setTo(Positions.encode(to))
                .build()));
  }

  void addAllSites(SitePosition[] cut) {
    for (int site = 0; site < cut.length; site++) {
      addSite(site, SitePosition.ORIGIN, cut[site]);
    }
  }

  void start() {
    if (!isComplete()) {
      context.dispatcher().register(request.getId(), this);
      sendDueRequests();
    }
  }

  /** Repeats a background request as a foreground one, which raises its priority at the sites. */
  void prioritize() {
    outgoing = new OutgoingRequest(request.toBuilder().setBackground(false).build());
    pendingSites.values().forEach(pending -> pending.askedCopy = null);
  }

  boolean isComplete() {
    return pendingSites.isEmpty();
  }

  boolean isPending(int site) {
    return pendingSites.containsKey(site);
  }

  void cancel() {
    for (PendingSite pending : pendingSites.values()) {
      if (pending.askedCopy != null) {
        abandonedLinks.add(pending.askedCopy.link());
      }
    }
    // A site answers a probe at once, so there is nothing to cancel.
    if (!request.hasProbe()) {
      abandonedLinks.forEach(link -> link.sendCancellation(request.getId()));
    }
    abandonedLinks.clear();
    pendingSites.clear();
    context.dispatcher().unregister(request.getId());
  }

  void sendDueRequests() {
    long now = context.nanoTime();
    Map<ChildLink, List<SiteRange>> rangesByLink = new LinkedHashMap<>();
    pendingSites.forEach((site, pending) -> {
      SiteCopy copy = selectCopy(site, pending, now);
      if (copy == null) {
        return;
      }
      if (pending.askedCopy != null) {
        abandonedLinks.add(pending.askedCopy.link());
        abandonedLinks.add(copy.link());
        context.metrics().repeatedRequests().increment();
      }
      pending.askedCopy = copy;
      pending.retryNanos =
          now
              + (routing.retryDelay().toNanos()
                  << Math.min(pending.attemptCount++ / 2, MAX_BACKOFF_EXPONENT));
      rangesByLink
          .computeIfAbsent(copy.link(), _ -> new ArrayList<>())
          .add(pending.range.toBuilder().setNode(copy.getNode()).build());
    });
    rangesByLink.forEach(outgoing::sendTo);
  }

  /** Returns the copy to ask now, or null to go on waiting. */
  private @Nullable SiteCopy selectCopy(int site, PendingSite pending, long now) {
    List<SiteCopy> copies = context.sites().getServingCopies(site);
    if (copies.isEmpty()) {
      return null;
    }
    Predicate<SiteCopy> isSuspect = copy -> now - copy.heardNanos() > SUSPECT_SILENCE.toNanos();
    if (copies.stream().anyMatch(isSuspect) && !copies.stream().allMatch(isSuspect)) {
      copies = copies.stream().filter(isSuspect.negate()).toList();
    }
    SiteCopy asked = pending.askedCopy;
    String node = asked == null ? routing.preferredNodes()[site] : asked.getNode();
    for (int index = 0; index < copies.size(); index++) {
      SiteCopy copy = copies.get(index);
      if (!copy.getNode().equals(node)) {
        continue;
      }
      if (asked == null || asked.link() != copy.link()) {
        return copy;
      }
      if (now < pending.retryNanos || (request.hasProbe() && countQueuedSites(now) > 0)) {
        return null;
      }
      return shouldAskOtherCopy(site, pending, copy)
          ? copies.get((index + 1) % copies.size())
          : copy;
    }
    return copies.getFirst();
  }

  private boolean shouldAskOtherCopy(int site, PendingSite pending, SiteCopy asked) {
    if (request.hasProbe()
        || !pending.lastRefusal.isEmpty()
        || pending.attemptCount % MAX_ATTEMPTS_PER_COPY == 0) {
      return true;
    }
    // If many sites are late although they answer probes, the work is long, and a second copy
    // would only compete for the site's uplink.
    return routing.hedgesEarly()
        && (!asked.getNode().equals(context.sites().getResponsiveNodes()[site])
            || context.dispatcher().getLateRequestCount() <= 2 + context.sites().size() / 20);
  }

  /** Returns the number of sites whose replies are presumed to be in a queue. */
  int countQueuedSites(long nowNanos) {
    return pendingSites.size() > MIN_BACKLOG
            && nowNanos - lastProgressNanos < BACKLOG_TIMEOUT.toNanos()
        ? pendingSites.size()
        : 0;
  }

  int countLateSites() {
    return context.nanoTime() - startNanos > routing.retryDelay().toNanos() / 2
        ? pendingSites.size()
        : 0;
  }

  void onReply(Reply reply) {
    Map<Integer, SiteRange> accepted = new LinkedHashMap<>();
    for (SiteRange range : reply.getRangesList()) {
      int site = context.sites().findIndex(range.getSite());
      if (isPending(site) && context.sites().isCurrentEpoch(site, range.getEpoch())) {
        accepted.put(site, range);
      }
    }
    if (accepted.isEmpty()) {
      return;
    }
    boolean isSum = !request.hasProbe() && !request.hasLookup();
    if (isSum && accepted.size() < reply.getRangesCount()) {
      // The sum includes a site that has already been counted, so the others must answer again.
      accepted.keySet().forEach(site -> requireNonNull(pendingSites.get(site)).askedCopy = null);
      return;
    }
    accepted.forEach((site, range) -> {
      pendingSites.remove(site);
      routing.preferredNodes()[site] = range.getNode();
    });
    lastProgressNanos = context.nanoTime();
    if (isComplete()) {
      cancel();
    }
    context.metrics().replyBytes().increment(reply.getSerializedSize());
    handler.onReply(
        reply.toBuilder().clearRanges().addAllRanges(accepted.values()).build(),
        accepted.keySet().stream().mapToInt(Integer::intValue).toArray());
  }

  void onRefusal(Refusal refusal) {
    PendingSite pending = pendingSites.get(context.sites().findIndex(refusal.getSite()));
    if (pending == null) {
      return;
    }
    pending.lastRefusal = refusal.getMessage();
    pending.retryNanos =
        Math.min(
            pending.retryNanos,
            context.nanoTime() + REFUSAL_RETRY_DELAY.toNanos() * pending.attemptCount);
    if (refusal.getReason() != RefusalReason.UNAVAILABLE) {
      handler.onRefusal(refusal);
    }
  }

  Optional<String> describeIfLate(int site) {
    PendingSite pending = pendingSites.get(site);
    long ageNanos = context.nanoTime() - startNanos;
    if (pending == null || ageNanos < 2 * routing.retryDelay().toNanos()) {
      return Optional.empty();
    }
    return Optional.of(
        "no reply to the %s request for %d ms%s"
            .formatted(
                request.getTaskCase().name().toLowerCase(Locale.ROOT),
                TimeUnit.NANOSECONDS.toMillis(ageNanos),
                pending.lastRefusal.isEmpty() ? "" : ": " + pending.lastRefusal));
  }
}
