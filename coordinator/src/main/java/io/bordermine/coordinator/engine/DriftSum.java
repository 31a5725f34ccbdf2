package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.routing.CountChanges;
import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.DriftSteps;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.DriftTask;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the sites' drift summaries to a copy of a tier's counts. Sites advance independently. */
final class DriftSum implements Call.Handler {
  /** The other copy would have to count all batches since the base, so it is asked late. */
  private static final Duration RETRY_DELAY = Duration.ofSeconds(3);

  private static final Logger LOGGER = LoggerFactory.getLogger(DriftSum.class);

  private final SessionContext context;
  private final Task task;
  private final SitePosition[] base;
  private final TierCounts estimates;
  private final Call.Routing routing;
  private final SitePosition[] requestedCut;
  private final List<Call> calls = new ArrayList<>();
  private boolean failed;

  /** Steps with their wire form, which each connection receives once. */
  record Task(long id, DriftSteps steps, DriftTask message) {}

  DriftSum(SessionContext context, Tier tier, Task task) {
    this.context = context;
    this.task = task;
    this.estimates = tier.getCounts().copy();
    this.base = estimates.getCut().clone();
    this.requestedCut = base.clone();
    this.routing = new Call.Routing(tier.copyPreferredNodes(), RETRY_DELAY, true);
  }

  SitePosition[] getBase() {
    return base;
  }

  SitePosition[] getCut() {
    return estimates.getCut();
  }

  boolean hasFailed() {
    return failed;
  }

  DriftEstimate takeEstimate() {
    long movedSiteCount =
        IntStream.range(0, base.length).filter(site -> !base[site].equals(getCut()[site])).count();
    return new DriftEstimate(estimates.copy(), task.steps(), (int) movedSiteCount);
  }

  /** Asks each site that is behind {@code target} and has no request in progress. */
  void requestSummaries(SitePosition[] target) {
    int[] sites =
        IntStream.range(0, base.length)
            .filter(site ->
                requestedCut[site].equals(getCut()[site])
                    && target[site].sequence() > getCut()[site].sequence())
            .toArray();
    if (sites.length == 0) {
      return;
    }
    Request.Builder request =
        Request.newBuilder()
            .setDrift(task.message())
            .setSharedTaskId(task.id())
            .setBackground(true);
    Call call = new Call(context, request, routing, this);
    for (int site : sites) {
      requestedCut[site] = target[site];
      call.addSite(
          site,
          getCut()[site],
          target[site],
          SiteRange.newBuilder().setBase(Positions.encode(base[site])));
    }
    calls.removeIf(Call::isComplete);
    calls.add(call);
    call.start();
  }

  @Override
  public void onReply(Reply reply, int[] sites) {
    context
        .loop()
        .whenComplete(
            CompletableFuture.supplyAsync(() -> decodeChanges(reply), context.runtime().workers()),
            changes -> {
              estimates.add(changes);
              for (int site : sites) {
                estimates.setPosition(site, requestedCut[site]);
              }
              context.metrics().driftSummaries().increment(sites.length);
            },
            failure -> recordFailure(failure.toString()));
  }

  private CountChanges decodeChanges(Reply reply) {
    CountChanges drift = CountChanges.decode(reply);
    DriftSteps steps = task.steps();
    Map<String, Long> itemExcesses = new HashMap<>(drift.itemExcesses());
    itemExcesses.replaceAll((_, stepCount) -> stepCount * steps.getExcessStep());
    int[] indexes = steps.getIndexesByStep();
    long[] keys =
        Arrays.stream(drift.counts().keys()).map(position -> indexes[(int) position]).toArray();
    long[] stepCounts = drift.counts().values();
    LongArrays.quickSort(keys, stepCounts);
    return new CountChanges(
        new SparseVector(keys, stepCounts)
            .mapValues((index, stepCount) -> stepCount * steps.getCountStep(index)),
        drift.excesses().mapValues((_, stepCount) -> stepCount * steps.getExcessStep()),
        itemExcesses);
  }

  @Override
  public void onRefusal(Refusal refusal) {
    recordFailure(refusal.getSite() + " refused: " + refusal.getMessage());
  }

  private void recordFailure(String reason) {
    LOGGER.info("A drift summary failed, so the tier will be refreshed: {}", reason);
    failed = true;
    cancel();
  }

  void cancel() {
    calls.forEach(Call::cancel);
  }
}
