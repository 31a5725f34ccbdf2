package io.bordermine.coordinator.engine.sites;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Creates {@link Call}s, routes replies to them and drives their retries. */
public final class RequestDispatcher {
  private final EngineContext context;
  private final Map<Long, Call> calls = new LinkedHashMap<>();

  /** The calls whose replies are due, which leaves out the long polls of unchanged sites. */
  private final Set<Call> dueCalls = new LinkedHashSet<>();

  /** By site id, the node that last answered a probe. */
  final Map<String, String> responsiveNodes = new HashMap<>();

  /** How long each site took for its last large step, in any tier. */
  private final Map<Site, Long> stepNanosBySite = new HashMap<>();

  /** Starts at random, so that a reply to another coordinator or process matches no request. */
  private long nextRequestId;

  private int lateRequestCount;

  public RequestDispatcher(EngineContext context) {
    this.context = context;
    nextRequestId = context.runtime().random().nextLong();
  }

  public Call createCall(Request.Builder task, Call.Routing routing, Call.Handler handler) {
    return new Call(context, this, task.setId(nextRequestId++).build(), routing, handler);
  }

  void register(long requestId, Call call) {
    calls.put(requestId, call);
  }

  void markDue(Call call) {
    dueCalls.add(call);
  }

  boolean isDue(Call call) {
    return dueCalls.contains(call);
  }

  void unregister(long requestId) {
    dueCalls.remove(calls.remove(requestId));
  }

  /** Ignores the calls that can only wait for a site's return. */
  public boolean hasOpenCalls() {
    return dueCalls.stream().anyMatch(Call::awaitsReachableSite);
  }

  public void deliverReply(Reply reply) {
    Optional.ofNullable(calls.get(reply.getRequestId())).ifPresent(call -> call.onReply(reply));
  }

  public void deliverRefusal(Refusal refusal) {
    Optional.ofNullable(calls.get(refusal.getRequestId()))
        .ifPresent(call -> call.onRefusal(refusal));
  }

  /** Returns whether so many sites are late that the work itself must be long. */
  boolean areManySitesLate() {
    return lateRequestCount > getMaxLateRequestCount();
  }

  private int getMaxLateRequestCount() {
    return 2 + responsiveNodes.size() / 20;
  }

  public void sendDueRequests() {
    lateRequestCount = 0;
    for (Iterator<Call> calls = dueCalls.iterator(); calls.hasNext() && !areManySitesLate(); ) {
      lateRequestCount += calls.next().countLateSites(getMaxLateRequestCount() + 1);
    }
    long now = context.nanoTime();
    dueCalls.stream().filter(call -> call.isSweepDue(now)).forEach(Call::sendDueRequests);
  }

  /** Stops asking a site that is no longer a member. */
  public void removeSite(Site site) {
    List.copyOf(calls.values()).forEach(call -> call.removeSite(site));
    stepNanosBySite.remove(site);
  }

  public void recordLargeStep(Site site, long durationNanos) {
    stepNanosBySite.put(site, durationNanos);
  }

  /** Returns {@code sites}, the slowest in its last large step first. */
  public List<Site> sortSlowestFirst(Collection<Site> sites) {
    return sites.stream()
        .sorted(
            Comparator.comparingLong(site -> -stepNanosBySite.getOrDefault(site, Long.MAX_VALUE)))
        .toList();
  }

  /**
   * Ends all calls but lets the sites go on, because the next leader will ask for the same work.
   */
  public void forgetCalls() {
    List.copyOf(calls.values()).forEach(Call::forget);
  }

  /** Describes, for each site that is late for a foreground request, the oldest such request. */
  public Map<Site, String> describeLateRequests() {
    Map<Site, String> descriptions = new HashMap<>();
    dueCalls.forEach(call -> call.describeLateSites(descriptions));
    return descriptions;
  }
}
