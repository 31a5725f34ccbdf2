package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.routing.CountChanges;
import io.bordermine.coordinator.routing.ReplySum;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.RefreshTask;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts that serve queries. They follow the verified positions site by site. */
final class Tier {
  /** Above this plan size, refreshes and results take noticeable time. */
  static final int LARGE_PLAN_SIZE = 200_000;

  /** A refresh over more changed baskets than this is a bulk refresh, which can take seconds. */
  private static final long MAX_ROUTINE_CHANGES = 20_000;

  /** Queries that the tier could answer as it is wait at most this long for its successor. */
  private static final Duration MAX_BULK_DEFERRAL = Duration.ofSeconds(4);

  private static final Duration RETRY_DELAY = Duration.ofMillis(700);
  private static final Duration LARGE_PLAN_RETRY_DELAY = Duration.ofSeconds(3);
  private static final long MAX_FOREGROUND_REPLY_BYTES = 4 << 20;
  private static final Logger LOGGER = LoggerFactory.getLogger(Tier.class);

  private final SessionContext context;
  private final Floor floor;
  private final TierCounts counts;
  private final Call.Routing routing;
  private final int constructedInfrequentCount;
  private final BitSet staleSites = new BitSet();
  private final BitSet refreshingSites = new BitSet();
  private final BitSet bulkRefreshingSites = new BitSet();
  private final long[] refreshStartNanos;
  private final List<Reply> queuedReplies = new ArrayList<>();
  private final List<Call> calls = new ArrayList<>();
  private @Nullable TierSnapshot snapshot;
  private @Nullable Milestone milestone;
  private @Nullable Long deferralEndNanos;
  private long currentAtMillis;
  private long lastUseNanos;
  private boolean bulkRefreshed;
  private boolean decoding;
  private boolean closed;

  /** A cut that was current at {@code timeMillis}. */
  private record Milestone(SitePosition[] cut, long timeMillis) {}

  /** Creates a tier whose plan is new, or extends that of {@code grownFrom}. */
  Tier(
      SessionContext context,
      Floor floor,
      TierCounts counts,
      @Nullable String[] preferredNodes,
      @Nullable Tier grownFrom) {
    this.context = context;
    this.floor = floor;
    this.counts = counts;
    this.routing =
        new Call.Routing(
            preferredNodes,
            counts.getPlan().size() > LARGE_PLAN_SIZE ? LARGE_PLAN_RETRY_DELAY : RETRY_DELAY,
            true);

    this.refreshStartNanos = new long[preferredNodes.length];
    this.lastUseNanos = context.nanoTime();
    this.constructedInfrequentCount =
        grownFrom == null ? countInfrequent() : grownFrom.constructedInfrequentCount;
    staleSites.set(0, preferredNodes.length);
  }

  Floor getFloor() {
    return floor;
  }

  TierCounts getCounts() {
    return counts;
  }

  int size() {
    return counts.getPlan().size();
  }

  /** Returns about how many itemsets a rebuild would remove from the plan. */
  int countObsolete() {
    return countInfrequent() - constructedInfrequentCount;
  }

  private int countInfrequent() {
    return size() - counts.countFrequent(floor.getCount(counts.getBasketCount()));
  }

  @Nullable String[] copyPreferredNodes() {
    return routing.preferredNodes().clone();
  }

  boolean covers(Threshold threshold) {
    return floor.covers(threshold, counts.getBasketCount());
  }

  boolean isExact(Threshold threshold) {
    return counts.getUntrackedBound() < threshold.getMinCount(counts.getBasketCount());
  }

  TierSnapshot takeSnapshot() {
    lastUseNanos = context.nanoTime();
    if (snapshot == null) {
      snapshot = new TierSnapshot(context, counts);
    }
    return snapshot;
  }

  long getLastUseNanos() {
    return lastUseNanos;
  }

  void setLastUseNanos(long nanos) {
    lastUseNanos = nanos;
  }

  /** Returns when the tier was last known to be current, or 0 if it has never caught up. */
  long getCurrentAtMillis() {
    return currentAtMillis;
  }

  /** Tracks how current the tier is, given that {@code verified} is current now. */
  void observeCurrentCut(SitePosition[] verified) {
    if (milestone != null && Cuts.includes(counts.getCut(), milestone.cut())) {
      currentAtMillis = milestone.timeMillis();
      milestone = null;
    }
    if (milestone == null) {
      milestone = new Milestone(verified, context.loop().currentTimeMillis());
    }
  }

  /** Returns whether both copies of {@code site} have had their time to answer its refresh. */
  boolean isRefreshOverdue(int site) {
    return refreshingSites.get(site)
        && context.nanoTime() - refreshStartNanos[site] > 3 * routing.retryDelay().toNanos();
  }

  /** Returns whether {@code site} has a bulk load to count before it reaches {@code position}. */
  boolean needsBulkRefresh(int site, SitePosition position) {
    return Cuts.countChanges(position) - Cuts.countChanges(counts.getCut()[site])
        > MAX_ROUTINE_CHANGES;
  }

  boolean hasHadBulkRefresh() {
    return bulkRefreshed;
  }

  /** Leaves further bulk refreshes to a successor, which has to count the same baskets anyway. */
  void deferBulkRefreshes() {
    if (deferralEndNanos == null) {
      deferralEndNanos = context.nanoTime() + MAX_BULK_DEFERRAL.toNanos();
    }
  }

  /** Returns whether the deferral is in effect and an earlier bulk refresh is still in progress. */
  boolean isDrainingBulkRefreshes() {
    return isDeferring() && !bulkRefreshingSites.isEmpty();
  }

  private boolean isDeferring() {
    return deferralEndNanos != null && context.nanoTime() - deferralEndNanos < 0;
  }

  void markStale(int site) {
    staleSites.set(site);
  }

  /** Asks each stale site for its changes. A site has at most one refresh in progress. */
  void refreshStaleSites(Prober prober) {
    Call call = null;
    for (int site = staleSites.nextSetBit(0); site >= 0; site = staleSites.nextSetBit(site + 1)) {
      SitePosition counted = counts.getCut()[site];
      boolean isBulk = needsBulkRefresh(site, prober.getVerified(site));
      if (isBulk && isDeferring()) {
        continue;
      }
      staleSites.clear(site);
      if (!refreshingSites.get(site) && prober.getVerified(site).sequence() > counted.sequence()) {
        call = call == null ? createRefreshCall() : call;
        call.addSite(site, counted, prober.getVerified(site));
        refreshingSites.set(site);
        bulkRefreshingSites.set(site, isBulk);
        bulkRefreshed |= isBulk;
        refreshStartNanos[site] = context.nanoTime();
      }
    }

    if (call != null) {
      calls.removeIf(Call::isComplete);
      calls.add(call);
      call.start();
    }
  }

  private Call createRefreshCall() {
    RefreshTask task =
        RefreshTask.newBuilder().setPlanVersion(counts.getPlan().getVersion()).build();
    return new Call(
        context,
        Request.newBuilder().setRefresh(task),
        routing,
        new Call.Handler() {
          @Override
          public void onReply(Reply reply, int[] sites) {
            queuedReplies.add(reply);
            decodeQueuedReplies();
          }

          @Override
          public void onRefusal(Refusal refusal) {
            discard(refusal.getSite() + " refused a refresh: " + refusal.getMessage());
          }
        });
  }

  /**
   * Adds up the queued replies off the event loop, one group at a time. A decoded reply is about
   * twenty times as large, so a burst from all sites must not wait for the loop in that form.
   */
  private void decodeQueuedReplies() {
    if (decoding || closed || queuedReplies.isEmpty()) {
      return;
    }
    decoding = true;
    List<Reply> replies = List.copyOf(queuedReplies);
    queuedReplies.clear();
    // A burst for a large tier must not occupy the workers that build answers.
    boolean isBurst =
        size() > LARGE_PLAN_SIZE
            && replies.stream().mapToLong(Reply::getSerializedSize).sum()
                > MAX_FOREGROUND_REPLY_BYTES;
    context
        .loop()
        .whenComplete(
            ReplySum.sumReplies(
                replies,
                isBurst ? context.runtime().backgroundWorkers() : context.runtime().workers()),
            changes -> {
              applyRefresh(
                  changes,
                  replies.stream().flatMap(reply -> reply.getRangesList().stream()).toList());
              decoding = false;
              decodeQueuedReplies();
            },
            failure -> discard(failure.toString()));
  }

  private void applyRefresh(CountChanges changes, List<SiteRange> ranges) {
    counts.add(changes);
    for (SiteRange range : ranges) {
      int site = context.sites().findIndex(range.getSite());
      counts.setPosition(site, Positions.decode(range.getTo()));
      refreshingSites.clear(site);
      bulkRefreshingSites.clear(site);
      staleSites.set(site);
    }
    snapshot = null;
    context.metrics().siteRefreshes().increment(ranges.size());
    context.metrics().reportedCandidates().increment(changes.excesses().size());
    context.onProgress().run();
  }

  boolean isClosed() {
    return closed;
  }

  /** Takes the tier out of service. Queries that need it build another one. */
  void discard(String reason) {
    if (!closed) {
      LOGGER.info(
          "Discarding the tier with floor {} and {} itemsets: {}", floor.support(), size(), reason);
      closed = true;
      calls.forEach(Call::cancel);
      context.onProgress().run();
    }
  }
}
