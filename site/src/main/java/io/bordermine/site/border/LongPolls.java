package io.bordermine.site.border;

import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.protocol.wire.Request;
import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The refreshes that wait for a commit, at most one for each plan. Confined to the event loop. */
final class LongPolls {
  private static final int MIN_BULK_EXPIRY_BASKETS = 10_000;

  /** A burst of expiries ends with a pause of this length. */
  private static final Duration BURST_PAUSE = Duration.ofMillis(200);

  /** Leaves a small tier's refresh the time to arrive before its site may lag. */
  private static final Duration MAX_HOLD = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final Map<Long, Poll> pollsByVersion = new LinkedHashMap<>();
  private long holdStartNanos;
  private long holdEndNanos;

  record Poll(Uplink.Link link, Request request) {}

  LongPolls(EventLoop loop) {
    this.loop = loop;
    holdEndNanos = loop.nanoTime();
  }

  /**
   * Holds the polls during a burst that begins with a bulk expiry. A reply for a part of the burst
   * is nearly as long as one for all of it, and a forecast serves only a whole date.
   */
  void recordExpiry(long basketCount) {
    boolean isHeld = getHoldTime().isPositive();
    if (basketCount > (isHeld ? 0 : MIN_BULK_EXPIRY_BASKETS)) {
      long nowNanos = loop.nanoTime();
      holdStartNanos = isHeld ? holdStartNanos : nowNanos;
      holdEndNanos =
          nowNanos
              + Math.min(BURST_PAUSE.toNanos(), holdStartNanos + MAX_HOLD.toNanos() - nowNanos);
    }
  }

  /** Returns the remaining time of the hold, which is positive only during one. */
  Duration getHoldTime() {
    return Duration.ofNanos(holdEndNanos - loop.nanoTime());
  }

  void addPoll(Uplink.Link link, Request request) {
    pollsByVersion.put(request.getAdvance().getPlanVersion(), new Poll(link, request));
  }

  void cancelRequest(long id) {
    pollsByVersion.values().removeIf(poll -> poll.request().getId() == id);
  }

  /** A former leader cancels nothing, and its polls would have dropped plans counted again. */
  void retainPlans(ActivePlans plans) {
    pollsByVersion
        .keySet()
        .removeIf(version ->
            !plans.getVersionsList().contains(version)
                && !plans.getPendingVersionsList().contains(version));
  }

  List<Poll> takePolls() {
    List<Poll> polls = List.copyOf(pollsByVersion.values());
    pollsByVersion.clear();
    return polls;
  }
}
