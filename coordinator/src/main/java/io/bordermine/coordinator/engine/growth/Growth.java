package io.bordermine.coordinator.engine.growth;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.contributions.Contribution;
import io.bordermine.coordinator.engine.contributions.Priority;
import io.bordermine.coordinator.engine.contributions.SiteAdvancer;
import io.bordermine.coordinator.engine.contributions.TierCounts;
import io.bordermine.coordinator.engine.counts.Floor;
import io.bordermine.coordinator.engine.counts.ItemTrend;
import io.bordermine.coordinator.engine.counts.JoiningExcesses;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.SharedPlan;
import io.bordermine.coordinator.engine.counts.StepPlanner;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.coordinator.engine.counts.TierStatistics;
import io.bordermine.coordinator.engine.prediction.NewItemPrediction;
import io.bordermine.coordinator.engine.prediction.Prediction;
import io.bordermine.coordinator.engine.prediction.Speculation;
import io.bordermine.coordinator.engine.prediction.SupersetPrediction;
import io.bordermine.coordinator.engine.prediction.TemplatePrediction;
import io.bordermine.coordinator.engine.sites.Call;
import io.bordermine.coordinator.engine.sites.RequestDispatcher;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.protocol.wire.Reply;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Takes the steps of one tier, one at a time. */
public final class Growth {
  private static final Logger LOGGER = LoggerFactory.getLogger(Growth.class);
  private static final int MAX_EXPANSIONS = 1_000_000;

  /** A refusal shrinks the steps by this factor, and a success grows them by it. */
  private static final int STEP_RATIO = 4;

  /** An expansion rarely names more candidates. A step that would fit then needs no preparation. */
  private static final int MAX_USUAL_CANDIDATES = 128;

  private static final Duration MIN_LOGGED_STEP_TIME = Duration.ofSeconds(1);

  /** Four times the CPU time to decode a site's vector, for each of its itemsets. */
  private static final long WAIT_NANOS_PER_ITEMSET = 400;

  private static final float[] NO_ESTIMATES = {};

  private final EngineContext context;
  private final RequestDispatcher dispatcher;
  private final TierCounts counts;
  private final SiteAdvancer advancer;
  private final Listener listener;
  private final BulkBacklogs backlogs;

  /** The probe round of the last query that has found a site late, and then needed a step. */
  private final Map<String, Long> lateRoundsBySite = new HashMap<>();

  private Phase phase = new Idle();
  private StepTimer timer;
  private Priority priority = Priority.BACKGROUND;
  private int maxExpansions = MAX_EXPANSIONS;
  private int reservedSize;
  private boolean preparationReviewed;

  /** Receives the outcomes on the event loop. */
  public interface Listener {
    void onDecision(StepPlanner.Decision decision, TierStatistics statistics);

    void onFailure(Throwable cause);

    /** Returns whether the tier is being built, or a query waits for its growth. */
    boolean isAwaited();
  }

  private sealed interface Phase {}

  private record Idle() implements Phase {}

  /** A worker plans the step or builds its plan. */
  private record Planning() implements Phase {}

  /** A large plan is built only once the memory for its {@code planSize} itemsets is reserved. */
  private record Reserving(int planSize, Runnable onReserved) implements Phase {}

  private record Predicting(Speculation speculation) implements Phase {}

  /**
   * The sites count {@code plan} while they go on refreshing the settled version. None has moved
   * yet, so the step can still be replaced by a smaller one.
   */
  private record Preparing(SharedPlan plan, Call call, SoftBarrier barrier) implements Phase {}

  /** The sites move to the newest version. Late ones may still work on the {@code preparation}. */
  private record Advancing(SoftBarrier barrier, float[] estimates, Optional<Call> preparation)
      implements Phase {}

  private record Closed() implements Phase {}

  private record Outcome(
      TierSnapshot snapshot, StepPlanner.Decision decision, TierStatistics statistics) {}

  public Growth(
      EngineContext context,
      RequestDispatcher dispatcher,
      TierCounts counts,
      SiteAdvancer advancer,
      Listener listener) {
    this.context = context;
    this.dispatcher = dispatcher;
    this.counts = counts;
    this.advancer = advancer;
    this.listener = listener;
    backlogs = new BulkBacklogs(context, counts);
    timer = new StepTimer(context::nanoTime);
    if (!counts.getSettled().equals(counts.getPlan().getVersion())) {
      phase = new Advancing(createSettlingBarrier(), NO_ESTIMATES, Optional.empty());
    }
  }

  /**
   * Settling without a site may cost the decoding of its vector. Waiting for a multiple of that
   * time keeps a delay of dozens of sites from occupying all workers.
   */
  private SoftBarrier createSettlingBarrier() {
    return createBarrier(
        this::isAtSettledVersion,
        counts.needsVectorsToSettle() ? WAIT_NANOS_PER_ITEMSET * counts.getSettled().size() : 0);
  }

  private SoftBarrier createBarrier(Predicate<Site> isPending, long delayPerSiteNanos) {
    return new SoftBarrier(
        context,
        counts.getContributions().keySet(),
        isPending,
        () -> timer.endStage("half of the baskets"),
        delayPerSiteNanos);
  }

  public boolean isIdle() {
    return phase instanceof Idle;
  }

  public boolean isWaitingFor(Site site) {
    return switch (phase) {
      case Preparing preparing -> preparing.call().isPending(site);
      case Advancing _ -> isAtSettledVersion(site);
      default -> true;
    };
  }

  /** Returns the size of the plan for which a step awaits {@link #grantMemory}. */
  public OptionalInt getRequestedSize() {
    return phase instanceof Reserving reserving
        ? OptionalInt.of(reserving.planSize())
        : OptionalInt.empty();
  }

  /** Returns the plan size that the step in progress has been granted, or 0. */
  public int getReservedSize() {
    return isIdle() ? 0 : reservedSize;
  }

  /** Reserves the requested memory, and continues the step after {@code delay}. */
  public void grantMemory(Duration delay) {
    Reserving reserving = (Reserving) phase;
    reservedSize = reserving.planSize();
    phase = new Planning();
    context
        .loop()
        .schedule(
            delay,
            () -> {
              if (!(phase instanceof Closed)) {
                reserving.onReserved().run();
              }
            });
  }

  /** Drops the step that awaits {@link #grantMemory}. No site has seen its plan. */
  public void cancelReservation() {
    phase = new Idle();
  }

  public int getMaxExpansions() {
    return maxExpansions;
  }

  public Priority getPriority() {
    return priority;
  }

  public void setPriority(Priority newPriority) {
    priority = newPriority;
    if (priority != Priority.BACKGROUND) {
      switch (phase) {
        case Predicting predicting -> predicting.speculation().prioritize();
        case Preparing preparing -> preparing.call().prioritize(priority == Priority.COLD);
        default -> {}
      }
    }
  }

  /** Returns the predicted supports, by plan index, of the step in progress; may be empty. */
  public float[] getEstimates() {
    return phase instanceof Advancing advancing ? advancing.estimates() : NO_ESTIMATES;
  }

  /** Returns the newest plan that a site may ask for. */
  public SharedPlan getLatestPlan() {
    return phase instanceof Preparing preparing ? preparing.plan() : counts.getPlan();
  }

  /** Plans a step toward {@code goal} and takes it. */
  public void startStep(
      StepPlanner.Goal goal,
      ItemTrend earlierTrend,
      JoiningExcesses joining,
      StepStrategy strategy) {
    phase = new Planning();
    reservedSize = 0;
    timer = new StepTimer(context::nanoTime);
    continueWith(
        decideStep(goal, earlierTrend, joining, /* flushes= */ false),
        outcome -> executeDecision(outcome, goal, strategy));
  }

  /** Returns whether {@link #reviewPreparation} has yet to run for the preparation in progress. */
  public boolean hasUnreviewedPreparation() {
    return phase instanceof Preparing && !preparationReviewed;
  }

  /**
   * Replaces the step that the sites are preparing, if {@code goal} needs only itemsets of new
   * items. Those take one short round trip, and the preparation may pass over every window. {@code
   * onReplacement} runs before the listener receives that decision.
   */
  public void reviewPreparation(
      StepPlanner.Goal goal,
      ItemTrend earlierTrend,
      StepStrategy strategy,
      Runnable onReplacement) {
    Preparing preparing = (Preparing) phase;
    preparationReviewed = true;
    StepTimer reviewTimer = new StepTimer(context::nanoTime);
    continueWith(
        decideStep(goal, earlierTrend, JoiningExcesses.NONE, /* flushes= */ false),
        outcome -> {
          if (phase.equals(preparing) && isAwaitedNewItemStep(outcome)) {
            preparing.call().cancel();
            phase = new Planning();
            timer = reviewTimer;
            onReplacement.run();
            executeDecision(outcome, goal, strategy);
          }
        });
  }

  private boolean isAwaitedNewItemStep(Outcome outcome) {
    return priority == Priority.WARM
        && outcome.decision() instanceof StepPlanner.Step step
        && outcome
            .statistics()
            .trend()
            .hasOnlyNewItemsets(outcome.snapshot().getLayout().plan(), step);
  }

  private void executeDecision(Outcome outcome, StepPlanner.Goal goal, StepStrategy strategy) {
    timer.endStage("deciding");
    listener.onDecision(outcome.decision(), outcome.statistics());
    if (!(outcome.decision() instanceof StepPlanner.Step step)) {
      phase = new Idle();
      maxExpansions = MAX_EXPANSIONS;
    } else if (maxExpansions > 0
        && step.delta().quotaSupport() != counts.getSettled().quotaSupport()) {
      predictStep(step.delta(), goal, strategy);
    } else if (maxExpansions < MAX_EXPANSIONS) {
      prepareStep(step::delta);
    } else {
      pollCandidates(outcome, step, goal, strategy);
    }
  }

  /** Adding the deferred excesses can take seconds, so it is done only if they decide. */
  private CompletableFuture<Outcome> decideStep(
      StepPlanner.Goal goal, ItemTrend earlierTrend, JoiningExcesses joining, boolean flushes) {
    return counts
        .<Optional<Outcome>>inspect(
            flushes,
            (sums, snapshot) -> {
              StepPlanner planner = new StepPlanner(sums, snapshot, goal, context.settings());
              if (planner.needsDeferredExcesses()) {
                return Optional.empty();
              }
              ItemTrend trend = earlierTrend.addSample(sums, snapshot, context.nanoTime());
              return Optional.of(
                  new Outcome(
                      snapshot,
                      planner.planStep(trend, joining),
                      TierStatistics.compute(
                          sums, snapshot, goal.support(), goal.widening(), trend)));
            })
        .thenCompose(outcome ->
            outcome
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> decideStep(goal, earlierTrend, joining, /* flushes= */ true)));
  }

  private void pollCandidates(
      Outcome outcome, StepPlanner.Step step, StepPlanner.Goal goal, StepStrategy strategy) {
    TierSnapshot snapshot = outcome.snapshot();
    ItemTrend trend = outcome.statistics().trend();
    long maxPlanSize = StepPlanner.computeMaxPlanSize(context.settings());
    extendPlan(
        step.polledBounds().length,
        () ->
            NewItemPrediction.extendStep(
                snapshot,
                SupersetPrediction.extendStep(snapshot, step, maxPlanSize),
                trend,
                Floor.toCount(goal.support(), snapshot.getLayout().basketCount()),
                maxPlanSize),
        (plan, delta) -> {
          // The sites count a new item's itemsets in their newest batches. Their refreshes wait for
          // even that scan, so it is prepared unless a query waits for it too.
          boolean skipsPreparation =
              strategy.skipsPreparation()
                  ? isUsualSize(step.delta()) || strategy.expectsFit()
                  : isUsualSize(delta)
                      && plan.getPlan().size() <= goal.siteCapacity()
                      && isAwaitedNewItemStep(outcome);
          if (skipsPreparation) {
            startVersion(plan, NO_ESTIMATES, Optional.empty());
          } else {
            startPreparation(plan, delta);
          }
        });
  }

  private boolean isUsualSize(PlanDelta delta) {
    return delta.expandedIndexes().length
        <= context.settings().maxReportedCandidates() / MAX_USUAL_CANDIDATES;
  }

  private <T> void continueWith(CompletableFuture<T> future, Consumer<T> action) {
    context.continueWith(
        future,
        result -> {
          if (!(phase instanceof Closed)) {
            action.accept(result);
          }
        },
        listener::onFailure);
  }

  private void predictStep(PlanDelta quota, StepPlanner.Goal goal, StepStrategy strategy) {
    Prediction.Goal predicted =
        new Prediction.Goal(
            counts.getPlan().getPlan(),
            quota,
            counts.getSpace(),
            goal.support(),
            priority == Priority.BACKGROUND,
            goal.itemRanks());
    Optional<CompletableFuture<TierSnapshot>> template = strategy.template().get();
    if (template.isPresent()) {
      long maxPlanSize = StepPlanner.computeMaxPlanSize(context.settings());
      continueWith(
          template
              .get()
              .thenCompose(snapshot ->
                  submitPrediction(
                      snapshot.getLayout().plan().size(),
                      () -> TemplatePrediction.predictPlan(snapshot, predicted, maxPlanSize),
                      counts.getExecutor()))
              // The template may have been discarded meanwhile.
              .exceptionally(_ -> Optional.empty()),
          result ->
              result.ifPresentOrElse(
                  prediction -> takeStep(prediction::delta, NO_ESTIMATES),
                  () -> prepareStep(() -> quota)));
    } else if (strategy.samples()) {
      sampleStep(predicted, strategy);
    } else {
      prepareStep(() -> quota);
    }
  }

  private void sampleStep(Prediction.Goal predicted, StepStrategy strategy) {
    Speculation speculation =
        new Speculation(
            context,
            dispatcher,
            predicted,
            List.copyOf(counts.getContributions().keySet()),
            advancer.getScanRouting(),
            priority == Priority.BACKGROUND);
    phase = new Predicting(speculation);
    continueWith(
        speculation.start(),
        result ->
            result.ifPresentOrElse(
                prediction -> takeStep(prediction::delta, prediction.supports()),
                () -> {
                  if (strategy.expectsFit()) {
                    takeStep(predicted::quota, NO_ESTIMATES);
                  } else {
                    prepareStep(predicted::quota);
                  }
                }));
  }

  private void takeStep(Supplier<PlanDelta> planner, float[] estimates) {
    extendPlan(0, planner, (plan, _) -> startVersion(plan, estimates, Optional.empty()));
  }

  /** Runs a prediction from {@code itemsetCount} itemsets once its working memory is free. */
  private <T> CompletableFuture<T> submitPrediction(
      int itemsetCount, Supplier<T> prediction, Executor executor) {
    return itemsetCount == 0
        ? CompletableFuture.supplyAsync(prediction, executor)
        : context
            .memory()
            .submitTask(
                itemsetCount,
                (long) StepPlanner.BYTES_PER_ITEMSET * itemsetCount,
                () -> CompletableFuture.supplyAsync(prediction, executor));
  }

  private void extendPlan(
      int polledCount, Supplier<PlanDelta> planner, BiConsumer<SharedPlan, PlanDelta> action) {
    if (phase instanceof Predicting) {
      timer.endStage("sampling");
    }
    phase = new Planning();
    SharedPlan base = counts.getPlan();
    continueWith(
        submitPrediction(polledCount, planner, selectExecutor()),
        delta -> {
          Runnable extension =
              () ->
                  continueWith(
                      CompletableFuture.supplyAsync(() -> base.extend(delta), selectExecutor()),
                      plan -> {
                        timer.endStage("planning");
                        context.metrics().expansionSteps().increment();
                        action.accept(plan, delta);
                      });
          int planSize =
              base.getPlan().size() + delta.itemNames().size() + delta.candidateKeys().length;
          if (planSize > context.memory().getMaxUngrantedSize(StepPlanner.BYTES_PER_ITEMSET)) {
            phase = new Reserving(planSize, extension);
          } else {
            extension.run();
          }
        });
  }

  private Executor selectExecutor() {
    return priority == Priority.BACKGROUND
        ? context.runtime().backgroundWorkers()
        : counts.getExecutor();
  }

  private void prepareStep(Supplier<PlanDelta> planner) {
    extendPlan(0, planner, this::startPreparation);
  }

  private void startPreparation(SharedPlan plan, PlanDelta delta) {
    PlanVersion base = counts.getSettled();
    AdvanceTask.Builder task =
        AdvanceTask.newBuilder()
            .setBaseVersion(base.id())
            .setPlanVersion(plan.getVersion().id())
            .addAllDeltas(plan.getDeltasAfter(base))
            .setMaxExcessCount(
                delta.expandedIndexes().length == 0
                    ? 0
                    : context.settings().maxReportedCandidates())
            .setPrepareOnly(true);
    Call call =
        dispatcher.createCall(
            priority.createRequest().setAdvance(task),
            advancer.getScanRouting(),
            new PreparationHandler(delta.expandedIndexes().length));
    counts
        .getContributions()
        .forEach((site, contribution) -> {
          if (!base.isEmpty()
              && contribution.getSummedState().version().equals(base)
              && !site.isUnreachable()) {
            call.addSite(
                site,
                contribution.state().position(),
                advancer.selectTarget(site, contribution).getPosition());
          }
        });
    call.start();
    phase = new Preparing(plan, call, createBarrier(call::isPending, 0));
    preparationReviewed = false;
  }

  private final class PreparationHandler implements Call.Handler {
    private final int expansionCount;

    PreparationHandler(int expansionCount) {
      this.expansionCount = expansionCount;
    }

    @Override
    public void onReply(Reply reply, List<Site> sites) {}

    @Override
    public void onRefusal(Refusal refusal, Site site) {
      if (!(phase instanceof Preparing preparing)) {
        return;
      }
      LOGGER.info("{} refused a step: {}", site.getName(), refusal.getMessage());
      if (refusal.getReason() == RefusalReason.TOO_MANY_CANDIDATES) {
        preparing.call().cancel();
        // Predicted supersets may have added to the planned expansions.
        int refusedCount = Math.min(maxExpansions, expansionCount);
        maxExpansions =
            maxExpansions == 0 ? -1 : refusedCount / (refusedCount < STEP_RATIO ? 2 : STEP_RATIO);
        phase = new Idle();
      } else {
        preparing.call().removeSite(site);
      }
    }
  }

  private void startVersion(SharedPlan plan, float[] estimates, Optional<Call> preparation) {
    context
        .metrics()
        .polledItemsets()
        .increment(plan.getPlan().size() - counts.getSettled().size());
    counts.startVersion(plan);
    phase = new Advancing(createSettlingBarrier(), estimates, preparation);
    if (estimates.length > 0) {
      // Approximate answers need a snapshot of this plan that does not wait for the replies.
      var _ = counts.takeSnapshot();
    }
  }

  /** Records that the query with {@code probeRound} has waited long enough for {@code sites}. */
  public void recordLateSites(List<String> sites, long probeRound) {
    sites.forEach(site -> lateRoundsBySite.merge(site, probeRound, Math::max));
  }

  /** A site that has counted nothing has caught up with the query once it answers its probe. */
  private boolean isOverdue(Site site) {
    Long round = lateRoundsBySite.get(site.getName());
    Contribution contribution = counts.getContributions().get(site);
    return round != null
        && contribution != null
        && listener.isAwaited()
        && !(contribution.getSummedState().version().isEmpty()
                ? site.getVerified()
                : contribution.position())
            .isFresh(round);
  }

  /** Enters the next phase if the sites have completed this one. */
  public void checkProgress() {
    if (phase instanceof Predicting predicting) {
      predicting.speculation().dropUnreachableSites();
    }

    if (phase instanceof Preparing preparing
        && preparing.barrier().isPassed(priority, this::isOverdue)) {
      // One dense part of the plan must not make all later steps small.
      maxExpansions = Math.clamp((long) STEP_RATIO * maxExpansions, 1, MAX_EXPANSIONS);
      timer.endStage("all prepared");
      advancer.markPrepared(preparing.plan().getVersion());
      startVersion(preparing.plan(), NO_ESTIMATES, Optional.of(preparing.call()));
    }
    if (phase instanceof Advancing advancing
        && advancing.barrier().isPassed(priority, this::isOverdue)
        && (listener.isAwaited() || !backlogs.hasAwaitedSite())
        && counts.prepareNewestBounds()) {
      advancing.preparation().ifPresent(Call::cancel);
      logStep();
      counts.settleVersion();
      phase = new Idle();
    }
  }

  private void logStep() {
    timer.endStage("all counted");
    SharedPlan plan = counts.getPlan();
    LOGGER
        .atLevel(
            timer.getElapsedTime().compareTo(MIN_LOGGED_STEP_TIME) < 0 ? Level.DEBUG : Level.INFO)
        .log(
            "Added {} to {} itemsets with quota support {} ({} bytes, {}): {}",
            plan.getVersion().size() - counts.getSettled().size(),
            counts.getSettled().size(),
            (float) plan.getVersion().quotaSupport(),
            plan.getChain().getDeltasList().getLast().size(),
            priority,
            timer.describeStages());
  }

  /** A site that is already behind catches up by itself, and no step waits for it. */
  private boolean isAtSettledVersion(Site site) {
    Contribution contribution = counts.getContributions().get(site);
    return contribution != null
        && contribution.getSummedState().version().equals(counts.getSettled())
        && (site.getVerified().getSequence() > 0 || !site.hasAnsweredProbe());
  }

  public void close() {
    switch (phase) {
      case Predicting predicting -> predicting.speculation().cancel();
      case Preparing preparing -> preparing.call().cancel();
      case Advancing advancing -> advancing.preparation().ifPresent(Call::cancel);
      default -> {}
    }
    phase = new Closed();
  }
}
