package io.bordermine.coordinator.engine.prediction;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.sites.Call;
import io.bordermine.coordinator.engine.sites.RequestDispatcher;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks groups of sites for samples, and uses the first reply of each group. A prediction needs no
 * particular group, so the round does not wait long for the last ones.
 */
final class SampleRound implements Call.Handler {
  private static final Logger LOGGER = LoggerFactory.getLogger(SampleRound.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  /** Exceeds the round trip of a slow link, because slow links can cover a whole region. */
  private static final Duration MIN_GRACE_PERIOD = Duration.ofMillis(300);

  private final EngineContext context;
  private final ObjIntConsumer<Reply> onFirstReply;
  private final Map<Site, Integer> groupsByPendingSite = new HashMap<>();
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final Call call;
  private final long startNanos;
  private int groupCount;
  private int replyCount;

  /** {@code onFirstReply} receives a reply and the index of its group, on the event loop. */
  SampleRound(
      EngineContext context,
      RequestDispatcher dispatcher,
      Request.Builder request,
      Call.Routing routing,
      ObjIntConsumer<Reply> onFirstReply) {
    this.context = context;
    this.onFirstReply = onFirstReply;
    this.call = dispatcher.createCall(request, routing, this);
    this.startNanos = context.nanoTime();
  }

  /** Returns a future that completes on the event loop, after the last reply that is used. */
  CompletableFuture<Void> start(List<List<Site>> groups) {
    for (List<Site> group : groups) {
      for (Site site : group) {
        groupsByPendingSite.put(site, groupCount);
        call.addSite(site, SitePosition.ORIGIN, site.getVerified().getPosition());
      }
      groupCount++;
    }
    call.start();
    context.loop().schedule(TIMEOUT, this::finish);
    finishIfComplete();
    return completion;
  }

  Call getCall() {
    return call;
  }

  void dropUnreachableSites() {
    if (groupsByPendingSite
        .keySet()
        .removeIf(site -> site.isUnreachable() || !call.isPending(site))) {
      finishIfComplete();
    }
  }

  void cancel() {
    completion.cancel(false);
    call.cancel();
  }

  @Override
  public void onReply(Reply reply, List<Site> sites) {
    Integer group = groupsByPendingSite.get(sites.getFirst());
    if (group == null) {
      return;
    }
    groupsByPendingSite.values().removeIf(group::equals);
    onFirstReply.accept(reply, group);
    replyCount++;
    long elapsedNanos = context.nanoTime() - startNanos;
    if (replyCount == Math.ceilDiv(2 * groupCount, 3)) {
      context.loop().schedule(MIN_GRACE_PERIOD.plusNanos(elapsedNanos), this::finish);
    } else if (replyCount == Math.ceilDiv(groupCount, 2)) {
      // Bounds the wait if over a third of the groups are late.
      context.loop().schedule(MIN_GRACE_PERIOD.plusNanos(2 * elapsedNanos), this::finish);
    }
    finishIfComplete();
  }

  @Override
  public void onRefusal(Refusal refusal, Site site) {
    LOGGER.debug("{} refused a sample: {}", site.getName(), refusal.getMessage());
    call.removeSite(site);
    groupsByPendingSite.remove(site);
    finishIfComplete();
  }

  private void finishIfComplete() {
    if (groupsByPendingSite.isEmpty()) {
      finish();
    }
  }

  private void finish() {
    call.cancel();
    completion.complete(null);
  }
}
