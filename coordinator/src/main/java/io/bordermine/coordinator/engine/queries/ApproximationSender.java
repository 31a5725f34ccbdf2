package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.counts.Approximation;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.coordinator.engine.policy.Demand;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.tiers.Tier;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends the approximate and the converged answers of one query. */
final class ApproximationSender {
  /** A final answer that is ready within this time is the only answer. */
  private static final Duration FIRST_ANSWER_DELAY = Duration.ofMillis(20);

  /** Without any tier, the first answer waits this long for a current cut. */
  private static final Duration EMPTY_ANSWER_DELAY = Duration.ofMillis(250);

  /**
   * The first answer waits this long for a new leader's tiers. Each further tier would bring
   * another answer at the same cut, which needs a copy of that tier's plan and intervals.
   */
  private static final Duration RESTORATION_DELAY = Duration.ofSeconds(2);

  private static final Duration APPROXIMATION_CHECK_INTERVAL = Duration.ofMillis(100);

  private final QueryExecution execution;
  private final QuerySources sources;
  private final EngineContext context;
  private final ClientRequest request;
  private final boolean masksSmallCounts;
  private boolean approximating;
  private long nextCheckNanos;
  private @Nullable Source lastSource;

  /** Counts the answers begun, so that one which a later one has overtaken is dropped. */
  private int answerCount;

  /** What an approximate answer was based on. Another one is sent when this changes. */
  private record Source(long tierId, List<String> unreachableSites) {}

  ApproximationSender(QueryExecution execution, boolean masksSmallCounts) {
    this.execution = execution;
    this.masksSmallCounts = masksSmallCounts;
    sources = execution.sources;
    context = execution.context;
    request = execution.request;
    nextCheckNanos = execution.startNanos + FIRST_ANSWER_DELAY.toNanos();
  }

  /** Returns whether an approximate answer is being computed or published. */
  boolean isBusy() {
    return approximating;
  }

  /** Drops the answers in progress, which must not follow an exact one. */
  void cancelPendingAnswers() {
    answerCount++;
  }

  /** Suppresses approximate answers from {@code tier} until the unreachable sites change. */
  void recordConvergence(Tier tier) {
    lastSource = new Source(tier.getId(), listUnreachableSites());
  }

  private List<String> listUnreachableSites() {
    return sources.directory().selectUnreachableSites(execution.sites).stream()
        .map(Site::getName)
        .toList();
  }

  void sendConverged(Tier tier, AnswerBasis basis, Lag lag, Runnable onEnd) {
    sendApproximation(basis, tier.getSupport(), lag, new float[0], true, onEnd);
  }

  /** Sends an approximate answer if the best tier or the unreachable sites have changed. */
  void sendIfChanged(List<Tier> serving) {
    if (approximating
        || context.nanoTime() < nextCheckNanos
        || !(sources.tiers().isRestored()
            || context.hasElapsed(execution.startNanos, RESTORATION_DELAY))) {
      return;
    }
    Demand demand = execution.getCurrentDemand();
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
        && !context.hasElapsed(execution.startNanos, EMPTY_ANSWER_DELAY)
        && !(sources.tiers().isRestored() && execution.haveReachableSitesAnswered())) {
      return;
    }
    nextCheckNanos = context.nanoTime() + APPROXIMATION_CHECK_INTERVAL.toNanos();
    // Listing a whole deep tier would delay the refusal by seconds.
    if (serving.isEmpty() && sources.tiers().expectsRefusal(demand)) {
      return;
    }
    Source source = new Source(tier.map(Tier::getId).orElse(0L), listUnreachableSites());
    if (source.equals(lastSource)
        || (request.lastApproximation != null && tier.isPresent() && !reserveCopy(tier.get()))) {
      return;
    }
    approximating = true;
    int earlierAnswerCount = answerCount;
    float[] estimates = tier.map(Tier::getEstimates).orElse(new float[0]);
    double support = tier.map(Tier::getSupport).orElse(Double.POSITIVE_INFINITY);
    execution.readSnapshot(
        tier.map(present -> present.getCounts().takeRecentSnapshot(estimates.length))
            .orElseGet(
                () -> CompletableFuture.completedFuture(TierSnapshot.createEmpty(demand.space()))),
        () -> approximating = false,
        basis -> {
          // A newer cut would make the snapshot of a final answer in progress too old.
          if (!execution.isWaiting() || answerCount != earlierAnswerCount) {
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

  /** Predicted estimates need a copy of the intervals, and so does refining an earlier answer. */
  private boolean reserveCopy(Tier tier) {
    return sources
        .approximations()
        .tryReserve(request, tier.getCounts().getPlan().getPlan().size());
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
    SearchSpace space = execution.getCurrentDemand().space();
    long maskedCountLimit = context.settings().minDisclosedCount();
    long minDisclosedCount =
        masksSmallCounts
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
                  : previous.refineSuccessor(basis.cut(), current, space);
            },
            execution.getExecutor(basis));
    execution.continueWith(
        content.thenCombine(
            execution.publishCut(basis.cut(), basis.cutTimeMillis()), (result, _) -> result),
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
            execution.deliverAnswer(
                basis.createAnswer(
                    execution.membership,
                    lag,
                    approximation.getSpace(),
                    approximation.getListing(),
                    unlistedUpperBound,
                    converged,
                    unmasked));
          }
        });
  }
}
