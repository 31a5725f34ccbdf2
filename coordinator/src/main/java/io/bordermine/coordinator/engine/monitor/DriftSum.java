package io.bordermine.coordinator.engine.monitor;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.contributions.Contribution;
import io.bordermine.coordinator.engine.contributions.TierCounts;
import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.sites.Call;
import io.bordermine.coordinator.engine.sites.RequestDispatcher;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.VerifiedPosition;
import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.coordinator.routing.CountChanges;
import io.bordermine.core.Cut;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the sites' drift summaries to a copy of a tier's counts. Sites advance independently. */
final class DriftSum implements Call.Handler {
  /** The other copy would have to count all batches since the base, so it is asked late. */
  private static final Duration RETRY_DELAY = Duration.ofSeconds(3);

  private static final Logger LOGGER = LoggerFactory.getLogger(DriftSum.class);

  private final EngineContext context;
  private final RequestDispatcher dispatcher;
  private final Task task;
  private final long baseRevision;
  private final Map<Site, Contribution> base;
  private final TierCounts estimates;
  private final Call.Routing routing = new Call.Routing(new HashMap<>(), RETRY_DELAY, true);
  private final Map<Site, VerifiedPosition> requestedPositions = new HashMap<>();
  private final List<Call> calls = new ArrayList<>();
  private boolean failed;

  /** Steps with their wire form, which each connection receives once. */
  record Task(long id, DriftSteps steps, DriftTask message) {}

  DriftSum(EngineContext context, RequestDispatcher dispatcher, TierCounts counts, Task task) {
    this.context = context;
    this.dispatcher = dispatcher;
    this.task = task;
    this.baseRevision = counts.getRevision();
    this.base = new LinkedHashMap<>(counts.getContributions());
    this.estimates = counts.fork();
  }

  long getBaseRevision() {
    return baseRevision;
  }

  TierCounts getEstimates() {
    return estimates;
  }

  boolean hasFailed() {
    return failed;
  }

  CompletableFuture<DriftEstimate> takeEstimate() {
    return estimates
        .takeSnapshot()
        .thenApply(snapshot ->
            new DriftEstimate(snapshot, task.steps(), countMovedSites(snapshot.getLayout().cut())));
  }

  private int countMovedSites(Cut cut) {
    return (int)
        base.entrySet().stream()
            .filter(entry ->
                !entry
                    .getValue()
                    .state()
                    .position()
                    .equals(cut.getPosition(entry.getKey().getName())))
            .count();
  }

  /** Asks each site that has the task's plan, new commits and no request in progress. */
  void requestSummaries() {
    List<Site> sites =
        base.keySet().stream()
            .filter(site -> {
              SiteState state = estimates.getContribution(site).state();
              return site.getVerified().getSequence() > state.position().sequence()
                  && state.version().id() == task.message().getPlanVersion()
                  && !requestedPositions.containsKey(site)
                  && !site.isUnreachable();
            })
            .toList();
    if (sites.isEmpty()) {
      return;
    }
    Call call =
        dispatcher.createCall(
            Request.newBuilder()
                .setDrift(task.message())
                .setSharedTaskId(task.id())
                .setBackground(true),
            routing,
            this);
    for (Site site : sites) {
      requestedPositions.put(site, site.getVerified());
      call.addSite(
          site,
          estimates.getContribution(site).state().position(),
          site.getVerified().getPosition(),
          SiteRange.newBuilder()
              .setBase(Positions.encode(requireNonNull(base.get(site)).state().position())));
    }
    calls.removeIf(Call::isComplete);
    calls.add(call);
    call.start();
  }

  @Override
  public void onReply(Reply reply, List<Site> sites) {
    context.continueWith(
        estimates.addChanges(() -> decodeChanges(reply)),
        _ -> {},
        failure -> recordFailure(failure.toString()));
    for (Site site : sites) {
      VerifiedPosition target = requireNonNull(requestedPositions.remove(site));
      SiteState state =
          new SiteState(
              estimates.getSettled(), target.getPosition(), target.getPosition().getBasketCount());
      estimates.putContribution(site, new Contribution(state, target, SiteVector.UNKNOWN, null));
    }
    context.metrics().driftSummaries().increment(sites.size());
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
  public void onRefusal(Refusal refusal, Site site) {
    recordFailure(site.getName() + " refused: " + refusal.getMessage());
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
