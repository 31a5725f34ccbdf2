package io.bordermine.coordinator.engine.sites;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.ProbeTask;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Learns the sites' committed positions. A position is <em>verified</em> once a site has confirmed
 * that it extends the previous verified one.
 */
public final class Prober {
  /**
   * Limits rounds to 20,000 probes a second; queries that arrive in between share the next round.
   */
  private static final long ROUND_INTERVAL_NANOS_PER_SITE = 50_000;

  /**
   * Sustained queries get rounds this multiple further apart, but no further than {@link
   * #MAX_SUSTAINED_INTERVAL}, which is below the slowest link's round trip. A probe costs the
   * leader about 60 µs.
   */
  private static final int SUSTAINED_INTERVAL_RATIO = 2;

  private static final Duration MAX_SUSTAINED_INTERVAL = Duration.ofMillis(100);

  /**
   * This many rounds may come before their sustained times, so that a short burst does not wait.
   */
  private static final int BURST_ROUND_COUNT = 3;

  /**
   * The probes of one round trip at that rate. With more outstanding, another round would only
   * lengthen the queues; see journal/measurements/scaling.md.
   */
  private static final int MAX_QUEUED_PROBES = 1500;

  private final EngineContext context;
  private final SiteDirectory directory;
  private final RequestDispatcher dispatcher;
  private final Call.Routing routing;
  private final ProbeHedging hedging = new ProbeHedging();
  private final SortedMap<Long, Call> openRounds = new TreeMap<>();
  private final Set<Site> changedSites = new LinkedHashSet<>();
  private final Map<Site, Call> singleProbes = new HashMap<>();

  /** Rounds leave out the unreachable sites, which are probed when they return. */
  private final Set<Site> skippedSites = new LinkedHashSet<>();

  private long lastRound;
  private long nextRoundNanos;
  private long sustainedRoundNanos;
  private boolean roundRequested;

  public Prober(EngineContext context, SiteDirectory directory, RequestDispatcher dispatcher) {
    this.context = context;
    this.directory = directory;
    this.dispatcher = dispatcher;
    this.routing = new Call.Routing(dispatcher.responsiveNodes, ProbeHedging.MAX_DELAY, true);
    this.nextRoundNanos = context.nanoTime();
    this.sustainedRoundNanos = nextRoundNanos;
  }

  /** Returns the number of a round whose probes are sent after this call. */
  public long requestRound() {
    roundRequested = true;
    return lastRound + 1;
  }

  public void startRequestedRound() {
    List<Site> returnedSites = skippedSites.stream().filter(site -> !site.isUnreachable()).toList();
    if (!returnedSites.isEmpty()) {
      returnedSites.forEach(skippedSites::remove);
      probeSeparately(returnedSites);
    }
    long now = context.nanoTime();
    if (!roundRequested
        || now < nextRoundNanos
        || openRounds.values().stream().mapToInt(call -> call.countQueuedSites(now)).sum()
            > MAX_QUEUED_PROBES) {
      return;
    }
    List<Site> sites = directory.getSites();
    roundRequested = false;
    long minIntervalNanos = ROUND_INTERVAL_NANOS_PER_SITE * sites.size();
    long intervalNanos =
        Math.min(SUSTAINED_INTERVAL_RATIO * minIntervalNanos, MAX_SUSTAINED_INTERVAL.toNanos());
    sustainedRoundNanos = Math.max(sustainedRoundNanos, now) + intervalNanos;
    nextRoundNanos =
        Math.max(now + minIntervalNanos, sustainedRoundNanos - BURST_ROUND_COUNT * intervalNanos);
    lastRound++;
    sites.stream().filter(Site::isUnreachable).forEach(skippedSites::add);
    openRounds.values().removeIf(Call::isComplete);
    Call call = probeSites(sites.stream().filter(site -> !skippedSites.contains(site)).toList());
    call.hedgeAfter(hedging::getDelayNanos);
    openRounds.put(lastRound, call);
  }

  public void cancelRoundsBefore(long round) {
    Collection<Call> obsolete = openRounds.headMap(round).values();
    obsolete.forEach(Call::cancel);
    obsolete.clear();
  }

  public void markChanged(Site site) {
    site.followCopies();
    changedSites.add(site);
  }

  public void removeSite(Site site) {
    changedSites.remove(site);
    skippedSites.remove(site);
    singleProbes.remove(site);
    hedging.removeSite(site);
  }

  /** Probes the sites whose heartbeats promise a higher position or the end of a log. */
  public void probeChangedSites() {
    List<Site> candidates = changedSites.stream().filter(site -> !isBeingProbed(site)).toList();
    candidates.forEach(changedSites::remove);
    probeSeparately(
        candidates.stream()
            .filter(site ->
                site.getReportedPosition().sequence() > site.getVerified().getSequence()
                    || selectCopyWithVerifiableEnd(site)
                    || !site.hasAnsweredProbe())
            .toList());
  }

  private boolean isBeingProbed(Site site) {
    Call call = singleProbes.get(site);
    return call != null && call.isPending(site);
  }

  /** Directs the next probe to a copy whose log ends at the verified position, if one is needed. */
  private boolean selectCopyWithVerifiableEnd(Site site) {
    Optional<SiteCopy> selected =
        site.getServingCopies().stream()
            .filter(copy ->
                !site.hasVerifiedLogEnd()
                    && copy.status().getLoggedSequence() <= site.getVerified().getSequence())
            .findFirst();
    selected.ifPresent(copy -> routing.preferredNodes().put(site.getName(), copy.getNode()));
    return selected.isPresent();
  }

  /** Directs the next probe of {@code site} to the copy that has committed most. */
  void preferNewestCopy(Site site) {
    site.getServingCopies().stream()
        .max(Comparator.comparingLong(copy -> copy.status().getCommitted().getSequence()))
        .ifPresent(copy -> routing.preferredNodes().put(site.getName(), copy.getNode()));
  }

  private void probeSeparately(List<Site> sites) {
    if (!sites.isEmpty()) {
      Call call = probeSites(sites);
      sites.forEach(site ->
          Optional.ofNullable(singleProbes.put(site, call))
              .ifPresent(previous -> previous.removeSite(site)));
    }
  }

  private Call probeSites(List<Site> sites) {
    long round = lastRound;
    long sentNanos = context.nanoTime();
    Call call =
        dispatcher.createCall(
            Request.newBuilder().setProbe(ProbeTask.getDefaultInstance()),
            routing,
            (reply, answeredSites) -> {
              long elapsedNanos = context.nanoTime() - sentNanos;
              long sentMillis =
                  context.loop().currentTimeMillis() - Duration.ofNanos(elapsedNanos).toMillis();
              for (int index = 0; index < answeredSites.size(); index++) {
                Site site = answeredSites.get(index);
                hedging.recordRoundTrip(site, elapsedNanos);
                site.acceptVerified(Positions.decode(reply.getRanges(index).getTo()), 0);
                site.getVerified().confirm(round, sentMillis);
                site.recordLogEnd(reply.getRanges(index).getUncommittedSequence());
                site.undatedBaskets = reply.getRanges(index).getHasUndatedBaskets();
              }
            });
    sites.forEach(site ->
        call.addSite(
            site,
            site.getVerified().getPosition(),
            SitePosition.ORIGIN,
            SiteRange.newBuilder().setEpoch(site.getKnownEpoch().getNumber())));
    call.start();
    return call;
  }
}
