package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.Progress;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.contributions.Contribution;
import io.bordermine.coordinator.engine.contributions.TierCounts;
import io.bordermine.coordinator.engine.counts.Approximation;
import io.bordermine.coordinator.engine.counts.CutChanges;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.coordinator.engine.policy.Demand;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.coordinator.engine.sites.VerifiedPosition;
import io.bordermine.coordinator.engine.tiers.Tier;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.BasketPredicate;
import io.bordermine.core.plan.PlanScope;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Produces the answers to one query for all frequent itemsets. */
public sealed class QueryExecution extends Execution permits WatchExecution {
  /** A final answer that is ready within this time is the only answer. */
  private static final Duration FIRST_ANSWER_DELAY = Duration.ofMillis(20);

  /** Without any tier, the first answer waits this long for a current cut. */
  private static final Duration EMPTY_ANSWER_DELAY = Duration.ofMillis(250);

  private static final Duration APPROXIMATION_CHECK_INTERVAL = Duration.ofMillis(100);

  /**
   * A tier that could not answer is read again after a step, or after this time if it has changed.
   */
  private static final Duration EVALUATION_INTERVAL = Duration.ofMillis(250);

  private final QueryEngine.Query query;

  private final Consumer<Answer> onAnswer;
  private final Map<Long, Evaluation> evaluationsByTier = new HashMap<>();
  private final LagFinder lagFinder;
  private final LagFinder fallbackLagFinder;
  private Demand demand;
  private State state = State.WAITING;
  private boolean demanding;
  private boolean approximating;
  private long nextApproximationNanos;
  private @Nullable Source lastSource;

  /** The unreachable sites of the last converged answer. */
  private List<String> convergedWithout = List.of();

  /** The sites at which the query last accepted counts from before its start. */
  private List<String> laggingSites = List.of();

  /** The sites whose baskets in the date range the demand's basket count lacks. */
  private List<Site> uncountedSites = List.of();

  /** Whether a refusal has rested on such a basket count, so that the query waits for the sites. */
  private boolean awaitsBasketCount;

  /** Whether the sources of a build must be refreshed first. */
  private boolean requiresCurrentSources;

  private boolean subsetReplaced;

  /** Counts the answers begun, so that one which a later one has overtaken is dropped. */
  private int answerCount;

  private enum State {
    WAITING,
    /**
     * A snapshot is being read for an exact or a converged answer, or that answer is being sent.
     */
    ANSWERING
  }

  /** The state of a tier when it last gave no exact answer. */
  private record Evaluation(long revision, PlanVersion settled, Lag lag, long timeNanos) {}

  /** What an approximate answer was based on. Another one is sent when this changes. */
  private record Source(long tierId, List<String> unreachableSites) {}

  public QueryExecution(
      QuerySources sources,
      ClientRequest request,
      QueryEngine.Query query,
      Consumer<Answer> onAnswer) {
    super(sources, request, resolveSites(sources, request, query.scope()));
    this.query = query;
    this.lagFinder = new LagFinder(this, query.allowLag());
    this.fallbackLagFinder = new LagFinder(this, query.allowLag());
    // Only a wider tier has the vector with which an exact answer may hold an unreachable site.
    this.demand =
        query.expectsFewRows()
                && !query.restriction().include().isEmpty()
                && query.allowLag() != QueryEngine.AllowLag.UNREACHABLE
            ? createDemand(query).limitWiderTiers(context.tuning().largePlanSize())
            : createDemand(query);
    this.requiresCurrentSources = demand.space().scope().limitsBaskets();
    this.onAnswer = onAnswer;
    this.nextApproximationNanos = startNanos + FIRST_ANSWER_DELAY.toNanos();
  }

  static Demand createDemand(QueryEngine.Query query) {
    PlanScope scope = query.restriction().restrictScope(query.scope());
    return new Demand(
        new SearchSpace(query.scope().sites(), scope, query.restriction().maxLength()),
        query.threshold());
  }

  @Override
  final BasketPredicate getPredicate() {
    return query.scope().baskets().predicate();
  }

  @Override
  public Optional<Demand> getDemand() {
    return demanding ? Optional.of(demand) : Optional.empty();
  }

  /** A support in a date range has no {@code minCount} until every site has counted its baskets. */
  @Override
  public void refuseDemand(BordermineException error) {
    boolean acceptsUncountedSites =
        this instanceof WatchExecution
            ? query.allowLag() == QueryEngine.AllowLag.UNREACHABLE
                && uncountedSites.stream().allMatch(Site::isUnreachable)
            : query.stopWhenConverged();
    if (error.getCode() == ErrorCode.RESULT_TOO_LARGE
        && demand.threshold() instanceof Threshold.MinSupport
        && !uncountedSites.isEmpty()
        && !acceptsUncountedSites) {
      awaitsBasketCount = true;
      demanding = false;
    } else {
      super.refuseDemand(error);
    }
  }

  final boolean isAwaitingBasketCount() {
    return awaitsBasketCount;
  }

  @Override
  Progress.Stage getStage() {
    if (awaitsBasketCount && uncountedSites.stream().allMatch(Site::isUnreachable)) {
      return Progress.Stage.WAITING_FOR_SITES;
    }
    if (!convergedWithout.isEmpty()
        && convergedWithout.stream()
            .allMatch(name ->
                sources.directory().findSite(name).filter(Site::isUnreachable).isPresent())) {
      return Progress.Stage.WAITING_FOR_SITES;
    }
    if (demanding) {
      return Progress.Stage.COUNTING;
    }
    if (state == State.ANSWERING) {
      return Progress.Stage.ANSWERING;
    }
    return haveReachableSitesAnswered() ? Progress.Stage.REFRESHING : Progress.Stage.PROBING;
  }

  @Override
  Predicate<Site> selectAwaitedSites() {
    Tier tier =
        sources.tiers().findServingTiers(demand).stream()
            .findFirst()
            .or(() ->
                sources.tiers().getTiers().stream()
                    .filter(other ->
                        !other.isServing() && other.getCounts().getSpace().equals(demand.space()))
                    .max(Comparator.comparingDouble(Tier::getSupport)))
            .orElse(null);
    if (tier == null) {
      List<Tier> outdated = listOutdatedBuildSources();
      return site ->
          outdated.isEmpty()
              || outdated.stream().anyMatch(source -> lacksEarlierWrites(source, site));
    }
    if (demanding) {
      return site -> site.isUnreachable() || tier.isStepWaitingFor(site);
    }
    return site -> {
      Contribution contribution = tier.getCounts().getContribution(site);
      return !contribution.position().isFresh(probeRound)
          || tier.getCounts().lacksSettledVersion(contribution);
    };
  }

  @Override
  void takeStep() {
    var _ = getMinimumCut();

    List<Tier> serving = sources.tiers().findServingTiers(demand);
    if (awaitsBasketCount) {
      resumeIfBasketsAreCounted();
    } else if (serving.isEmpty()) {
      demanding =
          (demanding && demand.basketCount().isPresent())
              || ((isPastSlowSiteDelay() || haveReachableSitesAnswered()) && refreshBuildSources());
    } else if (state == State.WAITING) {
      awaitFinalAnswer(serving);
    }
    if (isPastSlowSiteDelay() && query.allowLag() != QueryEngine.AllowLag.NONE) {
      awaitLaggingAnswer(serving);
    }
    sources.tiers().getFailedTiers().forEach(this::reviseDemand);
    if (demanding) {
      fixBasketCount();
    }
    if (state == State.WAITING
        && !approximating
        && !query.exactOnly()
        && context.nanoTime() >= nextApproximationNanos) {
      sendApproximationIfChanged(serving);
    }
  }

  private void fixBasketCount() {
    Demand fixed =
        sources.tiers().findBasketCount(demand.space()).map(demand::fixBasketCount).orElse(demand);
    if (!fixed.equals(demand)) {
      demand = fixed;
      uncountedSites =
          sources
              .tiers()
              .findBasketCountSource(demand.space())
              .map(this::listUncountedSites)
              .orElse(List.of());
    }
  }

  private List<Site> listUncountedSites(Tier tier) {
    return sites.stream()
        .filter(site -> demand.space().scope().limitsBaskets() && lacksEarlierWrites(tier, site))
        .toList();
  }

  /**
   * Returns whether {@code tier} lacks writes that {@code site} is known to have had at the start.
   */
  private boolean lacksEarlierWrites(Tier tier, Site site) {
    VerifiedPosition counted = tier.getCounts().getContribution(site).position();
    return !counted.isFresh(probeRound) && counted.getSequence() < site.getVerified().getSequence();
  }

  private void resumeIfBasketsAreCounted() {
    Optional<Tier> source = sources.tiers().findBasketCountSource(demand.space());
    source.ifPresent(this::requestRefresh);
    // The sites that have returned may already make the result small enough.
    List<Site> remaining = source.map(this::listUncountedSites).orElse(List.of());
    if (uncountedSites.stream()
        .anyMatch(site -> !site.isUnreachable() && !remaining.contains(site))) {
      withdrawDemand();
    }
  }

  /** Returns whether the tiers from which a build starts are as current as the query requires. */
  private boolean refreshBuildSources() {
    if (!requiresCurrentSources) {
      return true;
    }
    List<Tier> outdated = listOutdatedBuildSources();
    outdated.forEach(this::requestRefresh);
    return outdated.stream().allMatch(tier -> findAcceptableLag(tier).isPresent());
  }

  private List<Tier> listOutdatedBuildSources() {
    return sources.tiers().findBuildSources(demand).stream().filter(this::isOutdated).toList();
  }

  private boolean isOutdated(Tier tier) {
    return sites.stream().anyMatch(site -> !site.isUnreachable() && lacksEarlierWrites(tier, site));
  }

  /**
   * A limit that {@code tier} has met on counts from before the query proves nothing. Otherwise the
   * demand takes the tier's basket count, so that it is refused or gets a tier of another support.
   */
  private void reviseDemand(Tier tier) {
    if (!demanding || !tier.getCounts().getSpace().equals(demand.space())) {
      return;
    }
    sources.tiers().findBuildSources(demand).forEach(sources.tiers()::requestRefresh);
    boolean isOutdated =
        sites.stream()
            .filter(site -> hasAnsweredProbe(site) && !site.isUnreachable())
            .filter(site -> !laggingSites.contains(site.getName()))
            .anyMatch(site ->
                tier.getCounts().getContribution(site).position().getSequence() > 0
                    && lacksEarlierWrites(tier, site));
    if (isOutdated) {
      requiresCurrentSources = true;
      withdrawDemand();
    } else {
      demand =
          demand.withBasketCount(
              OptionalLong.of(tier.getLimitFailure().orElseThrow().basketCount()));
      uncountedSites = listUncountedSites(tier);
    }
  }

  private void withdrawDemand() {
    demanding = false;
    awaitsBasketCount = false;
    uncountedSites = List.of();
    demand = demand.withBasketCount(OptionalLong.empty());
    evaluationsByTier.clear();
  }

  private void requestRefresh(Tier tier) {
    sources.tiers().requestRefresh(tier);
    tier.markUsed();
  }

  private Optional<Lag> findAcceptableLag(Tier tier) {
    Optional<Lag> lag = lagFinder.findAcceptableLag(tier);
    lag.ifPresent(accepted -> laggingSites = accepted.sites());
    return lag;
  }

  /**
   * A scoped tier does not follow commits, so other answers may have passed it at a lagging site.
   */
  private boolean replaceIfBehind(Tier tier, Lag lag) {
    if (subsetReplaced || lag.sites().isEmpty() || demand.space().sites().isEmpty()) {
      return false;
    }
    List<Site> lagging =
        sites.stream().filter(site -> lag.sites().contains(site.getName())).toList();
    subsetReplaced = sources.tiers().replaceOutdatedSubset(tier, demand, lagging, getMinimumCut());
    return subsetReplaced;
  }

  /** Tries a larger tier only if the smaller one is current, but must grow or is not exact. */
  private void awaitFinalAnswer(List<Tier> serving) {
    if (serving.size() > 1 && isInteractive() && isPastSlowSiteDelay()) {
      // A slow site then becomes overdue in both tiers at about the same time.
      sources.tiers().requestRefresh(serving.get(1));
    }
    for (Tier tier : serving) {
      requestRefresh(tier);
      Lag lag = findAcceptableLag(tier).orElse(null);
      if (lag == null
          || replaceIfBehind(tier, lag)
          || (!lag.permitsExact() && lag.unreachableSites().equals(convergedWithout))) {
        return;
      }
      if (isEvaluationDue(tier, lag)) {
        evaluateTier(tier, lag, tier.equals(serving.getFirst()));
        return;
      }
      if (!demanding && !lag.permitsExact()) {
        return;
      }
    }
  }

  /** Tries the tiers that only the uncounted baskets of lagging sites keep from serving. */
  private void awaitLaggingAnswer(List<Tier> serving) {
    for (Tier tier : sources.tiers().findTiersWarmAtTheirCut(demand)) {
      if (state == State.WAITING && !serving.contains(tier)) {
        requestRefresh(tier);
        fallbackLagFinder
            .findAcceptableLag(tier)
            .filter(lag -> lag.permitsExact() && isEvaluationDue(tier, lag))
            .ifPresent(lag -> evaluateTier(tier, lag, false));
      }
    }
  }

  private boolean isEvaluationDue(Tier tier, Lag lag) {
    Evaluation last = evaluationsByTier.get(tier.getId());
    TierCounts counts = tier.getCounts();
    return last == null
        || !last.lag().equals(lag)
        || !last.settled().equals(counts.getSettled())
        || (last.revision() != counts.getRevision()
            && context.hasElapsed(last.timeNanos(), EVALUATION_INTERVAL));
  }

  private void evaluateTier(Tier tier, Lag lag, boolean isSmallest) {
    TierCounts counts = tier.getCounts();
    long revision = counts.getRevision();
    PlanVersion settled = counts.getSettled();
    state = State.ANSWERING;
    boolean isStepIncomplete = hasReachableSiteWithoutSettledVersion(counts);
    readSnapshot(
        counts.takeSnapshot(),
        () -> {
          state = State.WAITING;
          evaluationsByTier.put(
              tier.getId(), new Evaluation(revision, settled, lag, context.nanoTime()));
        },
        basis -> {
          demanding = isSmallest ? basis.needsGrowth() : demanding;
          if (lag.permitsExact() && basis.isExact()) {
            sendExactAnswer(basis, lag);
          } else if ((isSmallest || demanding)
              // The lag and isStepIncomplete say nothing about a version that has settled since.
              && basis.snapshot().getLayout().settled().equals(settled)
              && !basis.needsGrowth()
              && !(isStepIncomplete && basis.mayOmitFrequentItemsets())
              && !lag.unreachableSites().isEmpty()
              && !lag.unreachableSites().equals(convergedWithout)) {
            sendConvergedAnswer(tier, basis, lag);
          }
        });
  }

  private static boolean hasReachableSiteWithoutSettledVersion(TierCounts counts) {
    return counts.getContributions().keySet().stream()
        .filter(site -> !site.isUnreachable() && site.getVerified().getSequence() > 0)
        .map(counts::getContribution)
        .anyMatch(contribution ->
            contribution.state().version().isEmpty() || counts.lacksSettledVersion(contribution));
  }

  /** Runs {@code onEnd}, and then {@code action} unless the tier has been discarded meanwhile. */
  private void readSnapshot(
      CompletableFuture<TierSnapshot> snapshot, Runnable onEnd, Consumer<AnswerBasis> action) {
    continueWith(
        snapshot.thenApply(Optional::of).exceptionally(_ -> Optional.empty()),
        taken -> {
          onEnd.run();
          taken.ifPresent(value ->
              action.accept(
                  AnswerBasis.select(
                      value,
                      sites,
                      getMinimumCut(),
                      demand.threshold(),
                      sources.tiers().getAbsentItemBounds())));
        });
  }

  /** Receives the snapshot from which an exact or a converged answer is about to be built. */
  void onFinalSnapshot(TierSnapshot snapshot) {}

  private void sendExactAnswer(AnswerBasis basis, Lag lag) {
    state = State.ANSWERING;
    demanding = false;
    convergedWithout = List.of();
    answerCount++;
    onFinalSnapshot(basis.snapshot());
    // A next leader can repeat this answer only if it has the vectors of the lagging sites.
    CompletableFuture<?> durable =
        CompletableFuture.allOf(
            publishCut(basis.cut(), basis.cutTimeMillis()),
            sources.tiers().flushVectors(lag.unreachableSites()));
    long provenCount = basis.computeProvenCount(sumUncountedChanges(basis, lag));
    continueWith(
        CompletableFuture.supplyAsync(
                () ->
                    basis.listExactResult(
                        demand.space(), context.settings(), provenCount, query.expectsFewRows()),
                getExecutor(basis))
            .thenCombine(durable, (result, _) -> result),
        result ->
            result.ifPresentOrElse(
                listing ->
                    deliverAnswer(
                        basis.createAnswer(
                            membership,
                            lag,
                            basis.snapshot().getLayout().space(),
                            listing,
                            basis.minCount() - 1,
                            /* converged= */ false,
                            /* unmasked= */ false)),
                () -> state = State.WAITING));
  }

  /** Sums the changes of the slow sites, for which a query waits if they may avert its refusal. */
  private CutChanges sumUncountedChanges(AnswerBasis basis, Lag lag) {
    // A refusal makes a topK search raise its threshold, and ends a watch at any cut.
    if (query.expectsFewRows() || !isInteractive()) {
      return CutChanges.NONE;
    }
    return lag.sites().stream()
        .filter(name -> !lag.unreachableSites().contains(name))
        .flatMap(name -> sources.directory().findSite(name).stream())
        .map(site ->
            CutChanges.between(basis.cut().getPosition(site.getName()), site.getVerifiedPosition()))
        .reduce(CutChanges.NONE, CutChanges::add);
  }

  private void sendConvergedAnswer(Tier tier, AnswerBasis basis, Lag lag) {
    convergedWithout = lag.unreachableSites();
    lastSource = new Source(tier.getId(), SiteDirectory.listNames(sites, Site::isUnreachable));
    if (!query.exactOnly() || query.stopWhenConverged()) {
      state = State.ANSWERING;
      onFinalSnapshot(basis.snapshot());
      sendApproximation(
          basis, tier.getSupport(), lag, new float[0], true, () -> state = State.WAITING);
    }
  }

  private void sendApproximationIfChanged(List<Tier> serving) {
    Optional<Tier> tier =
        serving.stream()
            .findFirst()
            .or(() ->
                sources.tiers().getTiers().stream()
                    .filter(candidate ->
                        demand.acceptsTier(
                                candidate.getCounts().getSpace(),
                                candidate.getCounts().getSettled().size())
                            && (candidate.isServing() || candidate.getEstimates().length > 0))
                    .sorted(Comparator.comparingDouble(Tier::getSupport))
                    .filter(candidate -> candidate.isServing() || reserveCopy(candidate))
                    .findFirst());
    if (tier.isEmpty()
        && !context.hasElapsed(startNanos, EMPTY_ANSWER_DELAY)
        && !(sources.tiers().isRestored() && haveReachableSitesAnswered())) {
      return;
    }
    nextApproximationNanos = context.nanoTime() + APPROXIMATION_CHECK_INTERVAL.toNanos();
    // Listing a whole deep tier would delay the refusal by seconds.
    if (serving.isEmpty() && sources.tiers().expectsRefusal(demand)) {
      return;
    }
    Source source =
        new Source(
            tier.map(Tier::getId).orElse(0L), SiteDirectory.listNames(sites, Site::isUnreachable));
    if (source.equals(lastSource)
        || (request.lastApproximation != null && tier.isPresent() && !reserveCopy(tier.get()))) {
      return;
    }
    approximating = true;
    int earlierAnswerCount = answerCount;
    float[] estimates = tier.map(Tier::getEstimates).orElse(new float[0]);
    double support = tier.map(Tier::getSupport).orElse(Double.POSITIVE_INFINITY);
    readSnapshot(
        tier.map(present -> present.getCounts().takeRecentSnapshot(estimates.length))
            .orElseGet(
                () -> CompletableFuture.completedFuture(TierSnapshot.createEmpty(demand.space()))),
        () -> approximating = false,
        basis -> {
          // A newer cut would make the snapshot of a final answer in progress too old.
          if (state != State.WAITING || answerCount != earlierAnswerCount) {
            return;
          }
          lastSource = source;
          // A shallower tier would list less. Its newer cut would also make a tier that is being
          // built at a fixed cut too old for the exact answer.
          if (support <= getAnsweredSupport() || !basis.mayOmitFrequentItemsets()) {
            approximating = true;
            sendApproximation(
                basis,
                support,
                new Lag(List.of(), source.unreachableSites(), false),
                estimates,
                false,
                () -> approximating = false);
          }
        });
  }

  /** Work on a smaller plan goes first. */
  private Executor getExecutor(AnswerBasis basis) {
    return task -> context.work().submitTask(basis.snapshot().getLayout().plan().size(), task);
  }

  /** Predicted estimates need a copy of the intervals, and so does refining an earlier answer. */
  private boolean reserveCopy(Tier tier) {
    return sources
        .approximations()
        .tryReserve(request, tier.getCounts().getPlan().getPlan().size());
  }

  @Override
  public void close() {
    super.close();
    sources.approximations().release(request);
  }

  private double getAnsweredSupport() {
    return request.lastApproximation == null
        ? Double.POSITIVE_INFINITY
        : request.lastApproximation.tierSupport();
  }

  private void sendApproximation(
      AnswerBasis selected,
      double support,
      Lag lag,
      float[] estimates,
      boolean converged,
      Runnable onEnd) {
    int answerNumber = ++answerCount;
    SentApproximation previous = request.lastApproximation;
    AnswerBasis basis = selected.narrowBasketCount(previous);
    long maskedCountLimit = context.settings().minDisclosedCount();
    long minDisclosedCount =
        query.masksSmallCounts()
            ? maskedCountLimit
            : basis.getMinDisclosedCount(context.settings(), converged);
    boolean unmasked =
        minDisclosedCount < maskedCountLimit
            || (previous != null && previous.unmasked() && previous.cut().equals(basis.cut()));
    CompletableFuture<Approximation> content =
        CompletableFuture.supplyAsync(
            () -> {
              Approximation current =
                  converged
                      ? Approximation.createConverged(
                          basis.snapshot(),
                          basis.widening(),
                          basis.getListedMinCount(),
                          minDisclosedCount)
                      : Approximation.create(
                          basis.snapshot(),
                          basis.widening(),
                          basis.getListedMinCount(),
                          minDisclosedCount,
                          estimates);
              return previous == null
                  ? current
                  : previous.refineSuccessor(basis.cut(), current, demand.space());
            },
            getExecutor(basis));
    continueWith(
        content.thenCombine(publishCut(basis.cut(), basis.cutTimeMillis()), (result, _) -> result),
        approximation -> {
          onEnd.run();
          if (answerNumber == answerCount) {
            long unlistedUpperBound =
                basis.raiseIfIncomplete(approximation.getUnlistedBound(), previous);
            request.lastApproximation =
                new SentApproximation(
                    basis.cut(),
                    basis.basketCountBounds(),
                    Math.min(support, getAnsweredSupport()),
                    approximation,
                    unlistedUpperBound,
                    unmasked);
            deliverAnswer(
                basis.createAnswer(
                    membership,
                    lag,
                    approximation.getSpace(),
                    approximation.getListing(),
                    unlistedUpperBound,
                    converged,
                    unmasked));
          }
        });
  }

  private void deliverAnswer(Answer answer) {
    if (query.endsWith(answer)) {
      request.finish();
      reportStage(Progress.Stage.DELIVERING);
    }
    onAnswer.accept(answer);
  }
}
