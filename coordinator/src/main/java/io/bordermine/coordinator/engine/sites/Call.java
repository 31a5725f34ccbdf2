package io.bordermine.coordinator.engine.sites;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.routing.ChildLink;
import io.bordermine.coordinator.routing.OutgoingRequest;
import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.CopyHealth;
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
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One request to some sites. It is repeated, to either copy, until every site has answered, and
 * each site's answer reaches the handler exactly once.
 */
public final class Call {
  private static final Duration REFUSAL_RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration SUSPECT_SILENCE = Uplink.HEARTBEAT_INTERVAL.multipliedBy(3);

  /** After this silence a copy has missed a heartbeat. */
  private static final Duration OVERDUE_SILENCE = Uplink.HEARTBEAT_INTERVAL.plusMillis(400);

  private static final int MAX_BACKOFF_EXPONENT = 3;
  private static final int MAX_ATTEMPTS_PER_COPY = 6;
  private static final int MIN_SHARED_TASK_BYTES = 4096;

  /** More pending sites than this, while replies keep arriving, indicate a queue and not a loss. */
  private static final int MIN_BACKLOG = 64;

  private static final Duration BACKLOG_TIMEOUT = Duration.ofSeconds(1);

  /** A queue that has delivered half of the replies does not stop for this long. */
  private static final Duration TAIL_TIMEOUT = Duration.ofMillis(250);

  /** A tick's sweep takes about a hundredth of this for each pending site. */
  private static final long SWEEP_INTERVAL_NANOS_PER_SITE = 25_000;

  private final EngineContext context;
  private final RequestDispatcher dispatcher;

  private final Handler handler;
  private final Map<String, PendingSite> pendingSites = new LinkedHashMap<>();

  /** Links that may still work on the request although its reply is no longer needed from them. */
  private final Set<ChildLink> abandonedLinks = new LinkedHashSet<>();

  private Routing routing;
  private long startNanos;
  private Request request;
  private OutgoingRequest outgoing;
  private long lastProgressNanos;
  private int answeredSiteCount;
  private long lastSweepNanos;

  /**
   * Which copy to ask, and when to ask again.
   *
   * @param preferredNodes by site id, the node that answered last and thus has the counts in memory
   * @param hedgesEarly whether the other copy can answer cheaply, and is asked at the first retry
   */
  public record Routing(
      Map<String, String> preferredNodes, Duration retryDelay, boolean hedgesEarly) {}

  /** Receives the outcomes on the event loop. */
  public interface Handler {
    /** Handles a reply whose range {@code i} belongs to {@code sites.get(i)}. */
    void onReply(Reply reply, List<Site> sites);

    /**
     * Handles a refusal that a retry is unlikely to cure. The call goes on unless it is cancelled.
     */
    default void onRefusal(Refusal refusal, Site site) {}
  }

  private static final class PendingSite {
    final Site site;
    final SiteRange range;
    @Nullable SiteCopy askedCopy;

    /** The asked copy has yet to learn of a new priority. */
    boolean needsRepeat;

    int attemptCount;
    long retryNanos;
    String lastRefusal = "";

    PendingSite(Site site, SiteRange range) {
      this.site = site;
      this.range = range;
    }
  }

  Call(
      EngineContext context,
      RequestDispatcher dispatcher,
      Request request,
      Routing routing,
      Handler handler) {
    this.context = context;
    this.dispatcher = dispatcher;
    this.request =
        request.getSharedTaskId() == 0 && request.getSerializedSize() >= MIN_SHARED_TASK_BYTES
            ? request.toBuilder().setSharedTaskId(request.getId()).build()
            : request;
    this.outgoing = new OutgoingRequest(this.request);
    this.routing = routing;
    this.handler = handler;
    this.startNanos = context.nanoTime();
    this.lastProgressNanos = startNanos;
  }

  public void addSite(Site site, SitePosition from, SitePosition to) {
    addSite(site, from, to, SiteRange.newBuilder());
  }

  public void addSite(Site site, SitePosition from, SitePosition to, SiteRange.Builder range) {
    pendingSites.put(
        site.getName(),
        new PendingSite(
            site,
            range
                .setSite(site.getName())
                .setFrom(Positions.encode(from))
                .setTo(Positions.encode(to))
                .build()));
  }

  public void start() {
    if (!isComplete()) {
      dispatcher.register(request.getId(), this);
      dispatcher.markDue(this);
      sendDueRequests();
    }
  }

  /** Sets the time of each site's first repeat. With a delay of 0, both copies are asked now. */
  void hedgeAfter(ToLongFunction<Site> getDelayNanos) {
    long now = context.nanoTime();
    for (PendingSite pending : pendingSites.values()) {
      long delayNanos = getDelayNanos.applyAsLong(pending.site);
      SiteCopy asked = pending.askedCopy;
      if (delayNanos > 0) {
        pending.retryNanos = now + delayNanos;
      } else if (asked != null) {
        listCopies(pending.site).stream()
            .filter(copy -> !copy.getNode().equals(asked.getNode()))
            .findFirst()
            .ifPresent(copy -> outgoing.sendTo(copy.link(), List.of(createRange(pending, copy))));
      }
    }
  }

  private static SiteRange createRange(PendingSite pending, SiteCopy copy) {
    return pending.range.toBuilder().setMemberId(copy.status().getMemberId()).build();
  }

  /** Sends the request once. It is neither repeated nor late until {@link #expectReply}. */
  public void startLongPoll() {
    dispatcher.register(request.getId(), this);
    sendDueRequests();
  }

  /** Starts the timeouts of a long poll, because its site has something to answer. */
  public void expectReply(Routing newRouting) {
    routing = newRouting;
    startNanos = context.nanoTime();
    lastProgressNanos = startNanos;
    for (PendingSite pending : pendingSites.values()) {
      pending.retryNanos =
          startNanos + (pending.lastRefusal.isEmpty() ? routing.retryDelay().toNanos() : 0);
    }
    start();
  }

  /** Repeats the request in a foreground class, if that raises its priority at the sites. */
  public void prioritize(boolean isCold) {
    if (request.getBackground() || (request.getCold() && !isCold)) {
      request = request.toBuilder().setBackground(false).setCold(isCold).build();
      outgoing = new OutgoingRequest(request);
      pendingSites.values().forEach(pending -> pending.needsRepeat = true);
    }
  }

  public boolean isComplete() {
    return pendingSites.isEmpty();
  }

  boolean awaitsReachableSite() {
    return pendingSites.values().stream().anyMatch(pending -> !listCopies(pending.site).isEmpty());
  }

  private List<SiteCopy> listCopies(Site site) {
    return request.hasAdvance() ? site.getCountingCopies() : site.getServingCopies();
  }

  public boolean isPending(Site site) {
    return pendingSites.containsKey(site.getName());
  }

  /** Stops waiting for {@code site}. A reply that it sends later is ignored. */
  public void removeSite(Site site) {
    PendingSite pending = pendingSites.remove(site.getName());
    if (pending != null) {
      abandonLink(pending);
      cancelIfComplete();
    }
  }

  private void abandonLink(PendingSite pending) {
    if (pending.askedCopy != null) {
      abandonedLinks.add(pending.askedCopy.link());
    }
  }

  private void cancelIfComplete() {
    if (isComplete()) {
      cancel();
    }
  }

  public void cancel() {
    pendingSites.values().forEach(this::abandonLink);
    // A site answers a probe at once, so there is nothing to cancel.
    if (!request.hasProbe()) {
      abandonedLinks.forEach(link -> link.sendCancellation(request.getId()));
    }
    forget();
  }

  void forget() {
    abandonedLinks.clear();
    pendingSites.clear();
    dispatcher.unregister(request.getId());
  }

  /** Returns false while so many sites are pending that not every tick should visit them. */
  boolean isSweepDue(long nowNanos) {
    return nowNanos - lastSweepNanos >= SWEEP_INTERVAL_NANOS_PER_SITE * pendingSites.size();
  }

  void sendDueRequests() {
    long now = context.nanoTime();
    lastSweepNanos = now;
    Map<ChildLink, List<SiteRange>> rangesByLink = new LinkedHashMap<>();
    for (PendingSite pending : pendingSites.values()) {
      selectCopy(pending, now)
          .ifPresent(copy -> {
            recordAttempt(pending, copy, now);
            rangesByLink
                .computeIfAbsent(copy.link(), _ -> new ArrayList<>())
                .add(createRange(pending, copy));
          });
    }
    rangesByLink.forEach(outgoing::sendTo);
  }

  private void recordAttempt(PendingSite pending, SiteCopy copy, long now) {
    SiteCopy asked = pending.askedCopy;
    if (asked != null && !(pending.needsRepeat && asked.link() == copy.link())) {
      abandonLink(pending);
      abandonedLinks.add(copy.link());
      context.metrics().repeatedRequests().increment();
    }
    pending.needsRepeat = false;
    pending.askedCopy = copy;
    pending.retryNanos =
        now
            + (routing.retryDelay().toNanos()
                << Math.min(pending.attemptCount++ / 2, MAX_BACKOFF_EXPONENT));
  }

  /** Returns the copy to ask, if a request is due. */
  private Optional<SiteCopy> selectCopy(PendingSite pending, long now) {
    List<SiteCopy> copies =
        removeFailedDisk(removeSuspectCopies(listCopies(pending.site), now), pending);
    SiteCopy asked = pending.askedCopy;
    String node =
        asked == null
            ? routing
                .preferredNodes()
                .getOrDefault(pending.site.getName(), pending.site.getPrimaryNode())
            : asked.getNode();
    for (int index = 0; index < copies.size(); index++) {
      SiteCopy copy = copies.get(index);
      if (!copy.getNode().equals(node)) {
        continue;
      }
      if (asked == null || asked.link() != copy.link() || pending.needsRepeat) {
        return Optional.of(copy);
      }
      if (now < pending.retryNanos || (request.hasProbe() && countQueuedSites(now) > 0)) {
        return Optional.empty();
      }
      return Optional.of(
          shouldAskOtherCopy(pending, copy) ? copies.get((index + 1) % copies.size()) : copy);
    }
    return copies.stream().findFirst();
  }

  /**
   * Work that is retried before a copy becomes suspect also leaves an overdue copy, once the other
   * one answers the probes. Longer work would be done twice for each lost heartbeat.
   */
  private boolean isResponsive(SiteCopy copy, long now) {
    long silenceNanos = now - copy.lastContactNanos();
    if (silenceNanos <= OVERDUE_SILENCE.toNanos()) {
      return true;
    }
    String node = copy.getNode();
    return silenceNanos <= SUSPECT_SILENCE.toNanos()
        && (routing.retryDelay().compareTo(SUSPECT_SILENCE) > 0
            || node.equals(dispatcher.responsiveNodes.getOrDefault(copy.status().getSite(), node)));
  }

  /** Returns {@code copies} without the silent ones, unless all are silent. */
  private List<SiteCopy> removeSuspectCopies(List<SiteCopy> copies, long now) {
    // Each tick runs this for every pending site, so the usual case allocates nothing.
    int responsiveCount = 0;
    for (int index = 0; index < copies.size(); index++) {
      responsiveCount += isResponsive(copies.get(index), now) ? 1 : 0;
    }
    return responsiveCount == 0 || responsiveCount == copies.size()
        ? copies
        : copies.stream().filter(copy -> isResponsive(copy, now)).toList();
  }

  /** Such a copy answers probes, but its scans may block. It is asked if the other one fails. */
  private List<SiteCopy> removeFailedDisk(List<SiteCopy> copies, PendingSite pending) {
    if (request.hasProbe()
        || copies.size() != 2
        || !pending.lastRefusal.isEmpty()
        || pending.attemptCount >= MAX_ATTEMPTS_PER_COPY
        || hasFailedDisk(copies.getFirst()) == hasFailedDisk(copies.getLast())) {
      return copies;
    }
    return List.of(hasFailedDisk(copies.getFirst()) ? copies.getLast() : copies.getFirst());
  }

  private static boolean hasFailedDisk(SiteCopy copy) {
    return copy.status().getHealth() == CopyHealth.DISK_FAILED;
  }

  private boolean shouldAskOtherCopy(PendingSite pending, SiteCopy asked) {
    if (request.hasProbe()
        || !pending.lastRefusal.isEmpty()
        || pending.attemptCount % MAX_ATTEMPTS_PER_COPY == 0) {
      return true;
    }
    // During long work, a second copy would only compete for the site's uplink.
    return routing.hedgesEarly()
        && (!asked.getNode().equals(dispatcher.responsiveNodes.get(pending.site.getName()))
            || !dispatcher.areManySitesLate());
  }

  /** Returns the number of sites whose replies are presumed to be in a queue. */
  int countQueuedSites(long nowNanos) {
    Duration timeout = answeredSiteCount < pendingSites.size() ? BACKLOG_TIMEOUT : TAIL_TIMEOUT;
    return pendingSites.size() > MIN_BACKLOG && nowNanos - lastProgressNanos < timeout.toNanos()
        ? pendingSites.size()
        : 0;
  }

  /** Counts at most {@code limit} sites. */
  int countLateSites(int limit) {
    return !request.getBackground()
            && context.hasElapsed(startNanos, routing.retryDelay().dividedBy(2))
        ? (int)
            pendingSites.values().stream()
                .filter(pending -> !pending.site.isUnreachable())
                .limit(limit)
                .count()
        : 0;
  }

  void onReply(Reply reply) {
    Map<PendingSite, SiteRange> accepted = new LinkedHashMap<>();
    for (SiteRange range : reply.getRangesList()) {
      PendingSite pending = pendingSites.get(range.getSite());
      if (pending != null) {
        accepted.put(pending, range);
      }
    }
    if (accepted.isEmpty()) {
      return;
    }
    if (request.hasDrift() && accepted.size() < reply.getRangesCount()) {
      // The sum includes a site that has already been counted, so the others must answer again.
      accepted.keySet().forEach(pending -> pending.askedCopy = null);
      return;
    }
    List<Site> sites = new ArrayList<>(accepted.size());
    accepted.forEach((pending, range) -> {
      sites.add(pending.site);
      pendingSites.remove(pending.site.getName());
      // The collector would copy each repeated name.
      if (!range.getNode().equals(routing.preferredNodes().get(pending.site.getName()))) {
        routing.preferredNodes().put(pending.site.getName(), range.getNode());
      }
    });
    lastProgressNanos = context.nanoTime();
    answeredSiteCount += sites.size();
    if (!request.hasProbe()) {
      accepted.keySet().forEach(this::recordReplyEvent);
    }
    cancelIfComplete();
    context.metrics().replyBytes().increment(reply.getSerializedSize());
    handler.onReply(
        accepted.size() == reply.getRangesCount()
            ? reply
            : reply.toBuilder().clearRanges().addAllRanges(accepted.values()).build(),
        sites);
    context.onProgress().run();
  }

  private void recordReplyEvent(PendingSite pending) {
    var event = new SiteReplyEvent();
    event.requestId = request.getId();
    event.site = pending.site.getName();
    event.attemptCount = pending.attemptCount;
    event.elapsedNanos = dispatcher.isDue(this) ? lastProgressNanos - startNanos : 0;
    event.commit();
  }

  void onRefusal(Refusal refusal) {
    PendingSite pending = pendingSites.get(refusal.getSite());
    if (pending == null) {
      return;
    }
    pending.lastRefusal = refusal.getMessage();
    pending.retryNanos =
        Math.min(
            pending.retryNanos,
            context.nanoTime() + REFUSAL_RETRY_DELAY.toNanos() * pending.attemptCount);
    if (refusal.getReason() != RefusalReason.UNAVAILABLE) {
      handler.onRefusal(refusal, pending.site);
      context.onProgress().run();
    }
  }

  /** Describes this request for each site that is late for it and has no description yet. */
  void describeLateSites(Map<Site, String> descriptions) {
    if (request.getBackground()
        || !context.hasElapsed(startNanos, routing.retryDelay().multipliedBy(2))) {
      return;
    }
    for (PendingSite pending : pendingSites.values()) {
      descriptions.computeIfAbsent(
          pending.site,
          _ ->
              "no reply to the %s request for %d ms%s"
                  .formatted(
                      request.getTaskCase().name().toLowerCase(Locale.ROOT),
                      TimeUnit.NANOSECONDS.toMillis(context.nanoTime() - startNanos),
                      pending.lastRefusal.isEmpty() ? "" : ": " + pending.lastRefusal));
    }
  }
}
