package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.ProbeTask;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Learns the sites' committed positions. A position is <em>verified</em> once a site has confirmed
 * that it extends the previous verified one, and only verified positions are counted or published.
 */
final class Prober {
  private static final Duration RETRY_DELAY = Duration.ofMillis(300);

  /**
   * Limits rounds to 20,000 probes a second; queries that arrive in between share the next round.
   */
  private static final long ROUND_INTERVAL_NANOS_PER_SITE = 50_000;

  /**
   * The probes of one round trip at that rate. With more outstanding, another round would only
   * lengthen the queues; see journal/scaling.md.
   */
  private static final int MAX_QUEUED_PROBES = 1500;

  private final SessionContext context;
  private final Call.Routing routing;
  private final IntConsumer onSiteAdvanced;
  private final SitePosition[] verified;
  private final long[] answeredRounds;
  private final SortedMap<Long, Call> openRounds = new TreeMap<>();
  private final BitSet changedSites = new BitSet();
  private final BitSet sitesBeingProbed = new BitSet();

  /** For each site, a sequence that a log did not pass when it was probed. */
  private final long[] logEndBounds;

  private long lastRound;
  private long nextRoundNanos;
  private boolean roundRequested;

  Prober(SessionContext context, SitePosition[] published, IntConsumer onSiteAdvanced) {
    this.context = context;
    this.routing = new Call.Routing(context.sites().getResponsiveNodes(), RETRY_DELAY, true);
    this.onSiteAdvanced = onSiteAdvanced;
    this.verified = published.clone();
    this.answeredRounds = new long[published.length];
    this.logEndBounds = new long[published.length];
    Arrays.fill(logEndBounds, Long.MAX_VALUE);
    this.nextRoundNanos = context.nanoTime();
    changedSites.set(0, published.length);
  }

  SitePosition getVerified(int site) {
    return verified[site];
  }

  SitePosition[] getVerifiedCut() {
    return verified.clone();
  }

  void raiseVerified(int site, SitePosition position) {
    if (position.sequence() > verified[site].sequence()) {
      verified[site] = position;
      onSiteAdvanced.accept(site);
    }
  }

  /** Returns the number of a round whose probes are sent after this call. */
  long requestRound() {
    roundRequested = true;
    return lastRound + 1;
  }

  /** Returns whether {@code site} has answered {@code round} or a later one. */
  boolean hasAnswered(int site, long round) {
    return answeredRounds[site] >= round;
  }

  void startRequestedRound() {
    if (!roundRequested || context.nanoTime() < nextRoundNanos) {
      return;
    }
    long now = context.nanoTime();
    if (openRounds.values().stream().mapToInt(call -> call.countQueuedSites(now)).sum()
        > MAX_QUEUED_PROBES) {
      return;
    }
    roundRequested = false;
    nextRoundNanos = context.nanoTime() + ROUND_INTERVAL_NANOS_PER_SITE * verified.length;
    long round = ++lastRound;
    openRounds.values().removeIf(Call::isComplete);
    openRounds.put(
        round,
        probeSites(
            IntStream.range(0, verified.length),
            site -> answeredRounds[site] = Math.max(answeredRounds[site], round)));
  }

  void cancelRoundsBefore(long round) {
    Collection<Call> obsolete = openRounds.headMap(round).values();
    obsolete.forEach(Call::cancel);
    obsolete.clear();
  }

  void markChanged(int site) {
    changedSites.set(site);
  }

  /** Probes the sites whose heartbeats promise a higher position or the end of a log. */
  void probeChangedSites() {
    int[] candidates = changedSites.stream().filter(site -> !sitesBeingProbed.get(site)).toArray();
    changedSites.and(sitesBeingProbed);
    int[] sites =
        Arrays.stream(candidates)
            .filter(site -> isBehindHeartbeat(site) || selectCopyWithVerifiableEnd(site))
            .toArray();
    if (sites.length > 0) {
      Arrays.stream(sites).forEach(sitesBeingProbed::set);
      probeSites(Arrays.stream(sites), sitesBeingProbed::clear);
    }
  }

  /**
   * Returns whether the verified position covers all that one copy had logged at some time in this
   * session, and thus every sequence that was published before it.
   */
  boolean hasVerifiedLogEnd(int site) {
    return verified[site].sequence() >= logEndBounds[site];
  }

  /** Directs the next probe to a copy whose log ends at the verified position, if one is needed. */
  private boolean selectCopyWithVerifiableEnd(int site) {
    if (hasVerifiedLogEnd(site)) {
      return false;
    }
    for (SiteCopy copy : context.sites().getServingCopies(site)) {
      if (copy.status().getLoggedSequence() <= verified[site].sequence()) {
        routing.preferredNodes()[site] = copy.getNode();
        return true;
      }
    }
    return false;
  }

  private boolean isBehindHeartbeat(int site) {
    return context.sites().getReportedPosition(site).sequence() > verified[site].sequence();
  }

  /** Directs the next probe of {@code site} to the copy that has committed most. */
  void preferNewestCopy(int site) {
    context.sites().getServingCopies(site).stream()
        .max(Comparator.comparingLong(copy -> copy.status().getCommitted().getSequence()))
        .ifPresent(copy -> routing.preferredNodes()[site] = copy.getNode());
  }

  private Call probeSites(IntStream sites, IntConsumer onAnswered) {
    Call call =
        new Call(
            context,
            Request.newBuilder().setProbe(ProbeTask.getDefaultInstance()),
            routing,
            (reply, answeredSites) -> {
              for (int index = 0; index < answeredSites.length; index++) {
                int site = answeredSites[index];
                raiseVerified(site, Positions.decode(reply.getRanges(index).getTo()));
                long logEnd =
                    Math.max(
                        verified[site].sequence(), reply.getRanges(index).getUncommittedSequence());
                logEndBounds[site] = Math.min(logEndBounds[site], logEnd);
                onAnswered.accept(site);
              }
              context.onProgress().run();
            });
    sites.forEach(site ->
        call.addSite(
            site,
            verified[site],
            SitePosition.ORIGIN,
            SiteRange.newBuilder()
                .setEpoch(context.sites().getMembership().members().get(site).epoch())));
    call.start();
    return call;
  }
}
