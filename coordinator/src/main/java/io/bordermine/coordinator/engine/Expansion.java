package io.bordermine.coordinator.engine;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.routing.ReplySum;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.protocol.wire.ExpandTask;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.server.ErrorResponses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a new tier, or grows a copy of an existing one, at a pinned cut. The tiers that serve
 * queries are refreshed meanwhile.
 */
final class Expansion {
  private static final Logger LOGGER = LoggerFactory.getLogger(Expansion.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  private static final int MIN_SHARED_TASK_BYTES = 4096;

  private final SessionContext context;
  private final Goal goal;
  private final @Nullable Tier replacedTier;
  private final TierCounts counts;
  private final ExpansionPlanner planner;
  private final Call.Routing routing;
  private final long startNanos;
  private final boolean isGrowth;
  private List<SharedPlan> plansInUse;
  private @Nullable Call call;
  private @Nullable Speculation speculation;

  private @Nullable Tier result;
  private @Nullable BordermineException failure;
  private boolean predicted;
  private boolean background;
  private boolean finished;

  /**
   * What an expansion must reach.
   *
   * @param minCount the threshold that must become exact even if the floor has to rise
   * @param background whether the expansion goes on although no query waits for it
   */
  record Goal(Floor floor, long minCount, EngineSettings limits, boolean background) {}

  private record Step(PlanDelta delta, SharedPlan base, SharedPlan plan) {}

  /**
   * Creates an expansion that owns {@code counts}, and whose result supersedes {@code
   * replacedTier}.
   */
  Expansion(SessionContext context, Goal goal, TierCounts counts, @Nullable Tier replacedTier) {
    this.context = context;
    this.goal = goal;
    this.replacedTier = replacedTier;
    this.counts = counts;
    this.planner = new ExpansionPlanner(counts, goal.floor(), goal.minCount(), goal.limits());
    this.routing =
        new Call.Routing(
            replacedTier == null
                ? context.sites().listPrimaryNodes()
                : replacedTier.copyPreferredNodes(),
            RETRY_DELAY,
            false);
    this.startNanos = context.nanoTime();
    this.isGrowth = counts.getPlan().getVersion() != Plan.EMPTY.getVersion();
    this.plansInUse = List.of(counts.getSharedPlan());
    this.background = goal.background();
  }

  void start() {
    if (isGrowth) {
      if (!background && requireNonNull(replacedTier).hasHadBulkRefresh()) {
        planner.omitMargin();
      } else if (!background) {
        planner.narrowMargin();
      }
      planNextStep();
      return;
    }
    speculation = new Speculation(context, goal, counts.getCut(), routing);

    continueWith(
        speculation.start(),
        prediction -> prediction.ifPresentOrElse(this::countPrediction, this::planNextStep));
  }

  private void countPrediction(Prediction prediction) {
    predicted = true;
    planner.narrowMargin();
    sendStep(new Step(prediction.delta(), SharedPlan.EMPTY, prediction.plan()));
  }

  @Nullable Prediction getPrediction() {
    return speculation != null ? speculation.getEstimates() : null;
  }

  Goal getGoal() {
    return goal;
  }

  SitePosition[] getCut() {
    return counts.getCut();
  }

  long getStartNanos() {
    return startNanos;
  }

  @Nullable Tier getReplacedTier() {
    return replacedTier;
  }

  List<SharedPlan> getPlansInUse() {
    return plansInUse;
  }

  boolean covers(Threshold threshold) {
    return goal.floor().covers(threshold, counts.getBasketCount());
  }

  boolean isWaitingFor(int site) {
    return call != null
        ? call.isPending(site)
        : speculation != null && speculation.isWaitingFor(site);
  }

  /** Gives the remaining steps the priority of a query. */
  void prioritize() {
    if (background && call != null) {
      call.prioritize();
    } else if (background && speculation != null) {
      speculation.prioritize();
    }
    background = false;
  }

  boolean isFinished() {
    return finished;
  }

  @Nullable Tier getResult() {
    return result;
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** Returns the failure if a query for {@code threshold} would meet it again. */
  Optional<BordermineException> getFailure(Threshold threshold, List<Tier> readyTiers) {
    return Optional.ofNullable(failure)
        .filter(_ ->
            threshold.getMinCount(counts.getBasketCount()) <= goal.minCount()
                && goal.limits().equals(context.settings()))
        .map(error ->
            error.getCode() == ErrorCode.RESULT_TOO_LARGE ? createLimitError(readyTiers) : error);
  }

  /** An early failure proves little, so a tier in service may suggest a far lower threshold. */
  private BordermineException createLimitError(List<Tier> readyTiers) {
    List<TierCounts> sources = new ArrayList<>(List.of(counts));
    readyTiers.stream()
        .map(Tier::getCounts)
        .filter(ready -> Cuts.includes(ready.getCut(), counts.getCut()))
        .forEach(sources::add);
    return ResultLimit.createError(sources, goal.minCount(), goal.limits());
  }

  void cancel() {
    finished = true;
    if (speculation != null) {
      speculation.cancel();
    }
    if (call != null) {
      call.cancel();
    }
    context.onProgress().run();
  }

  private void planNextStep() {
    planStepAfter(CompletableFuture.completedFuture(null));
  }

  private void planStepAfter(CompletableFuture<?> previousStep) {
    boolean endsWhenExact = predicted && !background;
    continueWith(
        previousStep.thenApplyAsync(
            _ -> prepareStep(endsWhenExact), context.runtime().backgroundWorkers()),
        step -> step.ifPresentOrElse(this::sendStep, this::complete));
  }

  private <T> void continueWith(CompletableFuture<T> future, Consumer<T> action) {
    context
        .loop()
        .whenComplete(
            future,
            value -> {
              if (!finished) {
                action.accept(value);
              }
            },
            this::fail);
  }

  /**
   * With {@code endsWhenExact}, background growth adds what the prediction missed of the margin.
   */
  private Optional<Step> prepareStep(boolean endsWhenExact) {
    SharedPlan base = counts.getSharedPlan();
    return planner
        .planStep()
        .filter(_ -> !endsWhenExact || counts.getUntrackedBound() >= goal.minCount())
        .map(delta -> new Step(delta, base, base.extend(delta)));
  }

  private void sendStep(Step step) {
    long version = step.plan().getPlan().getVersion();
    ByteString delta = step.plan().getChain().getDeltasList().getLast();
    int polledCount = step.plan().getPlan().size() - step.base().getPlan().size();
    LOGGER.debug(
        "Floor {} after {} ms: polling {} and expanding {} itemsets ({} bytes); {} candidates reported",
        goal.floor().support(),
        getElapsedMillis(),
        polledCount,
        step.delta().expandedIndexes().length,
        delta.size(),
        counts.getExcesses().estimateSize());
    context.metrics().expansionSteps().increment();
    context.metrics().polledItemsets().increment(polledCount);
    plansInUse = List.of(step.base(), step.plan());
    Request.Builder request =
        Request.newBuilder()
            .setBackground(background)
            .setSharedTaskId(delta.size() >= MIN_SHARED_TASK_BYTES ? version : 0)
            .setExpand(
                ExpandTask.newBuilder()
                    .setBaseVersion(step.base().getPlan().getVersion())
                    .setPlanVersion(version)
                    .setDelta(delta)
                    .setMaxExcessCount(goal.limits().maxReportedCandidates()));
    StepHandler handler = new StepHandler(step);
    call = new Call(context, request, routing, handler);
    call.addAllSites(counts.getCut());
    call.start();
    handler.finishIfComplete();
  }

  private final class StepHandler implements Call.Handler {
    private final Step step;
    private final ReplySum sum = new ReplySum(context.runtime().backgroundWorkers());

    StepHandler(Step step) {
      this.step = step;
    }

    @Override
    public void onReply(Reply reply, int[] sites) {
      sum.add(reply);
      finishIfComplete();
    }

    void finishIfComplete() {
      if (requireNonNull(call).isComplete()) {
        planStepAfter(
            sum.computeSum()
                .thenAccept(changes -> counts.extend(step.plan(), step.delta(), changes)));
      }
    }

    @Override
    public void onRefusal(Refusal refusal) {
      LOGGER.info("{} refused an expansion step: {}", refusal.getSite(), refusal.getMessage());
      if (refusal.getReason() == RefusalReason.TOO_MANY_CANDIDATES) {
        requireNonNull(call).cancel();
        predicted = false;
        planner.shrinkChunk(step.delta());
        planNextStep();
      } else if (refusal.getReason() == RefusalReason.HISTORY_RECLAIMED) {
        // The waiting queries start another expansion at a newer cut.
        cancel();
      }
    }
  }

  private void complete() {
    int size = counts.getPlan().size();
    LOGGER.info(
        "{} a tier with floor {} to {} itemsets in {} ms",
        isGrowth ? "Grew" : "Built",
        planner.getFloor().support(),
        size,
        getElapsedMillis());
    result =
        new Tier(
            context,
            planner.getFloor(),
            counts,
            routing.preferredNodes(),
            isGrowth ? replacedTier : null);
    cancel();
  }

  private void fail(Throwable cause) {
    if (!finished) {
      failure = ErrorResponses.toPublicError(cause);
      cancel();
    }
  }

  private long getElapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(context.nanoTime() - startNanos);
  }
}
