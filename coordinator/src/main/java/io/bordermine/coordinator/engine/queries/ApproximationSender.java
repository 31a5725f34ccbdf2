package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.counts.Approximation;
import io.bordermine.coordinator.engine.counts.CutChanges;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.coordinator.engine.policy.Demand;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.tiers.Tier;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.result.CountSnapshot;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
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

  /** A late site that arrives outdates a preview, which is retained like any result. */
  private static final int MAX_PREVIEW_COUNT = 2;

  private static final Duration APPROXIMATION_CHECK_INTERVAL = Duration.ofMillis(100);

  /** A check visits all sites. */
  private static final Duration RELEASE_CHECK_INTERVAL = Duration.ofMillis(500);

  /** A plan that is the union of two answers' plans. */
  private static final long BYTES_PER_COPIED_ITEMSET = 22;

  private final QueryExecution execution;
  private final QuerySources sources;
  private final EngineContext context;
  private final ClientRequest request;
  private final boolean masksSmallCounts;
  private final boolean isTopKStep;
  private final boolean needsConvergedAnswer;
  private boolean approximating;
  private int convergingCount;
  private boolean hasConverged;
  private long nextCheckNanos;
  private @Nullable Source lastSource;

  /** Counts the answers begun, so that one which a later one has overtaken is dropped. */
  private int answerCount;

  private @Nullable Content preparedContent;
  private int remainingPreviewCount;
  private long nextReleaseNanos;

  /** All that the content of a converged answer depends on. */
  private record ContentKey(
      TierSnapshot snapshot,
      Cut cut,
      CutChanges widening,
      long minCount,
      long minDisclosedCount,
      @Nullable SentApproximation previous) {
    ContentKey withPrevious(SentApproximation later) {
      return new ContentKey(snapshot, cut, widening, minCount, minDisclosedCount, later);
    }
  }

  private enum Kind {
    INTERIM,
    /** An interim answer with the content of a converged one. */
    PREVIEW,
    CONVERGED
  }

  private record Content(ContentKey key, CompletableFuture<Approximation> result) {}

  /** What an approximate answer was based on. Another one is sent when this changes. */
  private record Source(long tierId, List<String> unreachableSites) {}

  ApproximationSender(QueryExecution execution, QueryEngine.Query query) {
    this.execution = execution;
    masksSmallCounts = query.masksSmallCounts();
    isTopKStep = query.expectsFewRows();
    remainingPreviewCount = query.exactOnly() || isTopKStep ? 0 : MAX_PREVIEW_COUNT;
    sources = execution.sources;
    context = execution.context;
    request = execution.request;
    nextCheckNanos = execution.startNanos + FIRST_ANSWER_DELAY.toNanos();
    nextReleaseNanos = execution.startNanos;
    needsConvergedAnswer = query.stopWhenConverged() || isTopKStep;
    sources.approximations().retainContent(request, request.lastApproximation);
  }

  /**
   * Releases what no later answer needs, while none is in progress. Only an answer at the same cut
   * reads the content of the last one, and a tier does not return to a cut that it has passed.
   */
  void releaseUnneededContent(List<Tier> serving) {
    preparedContent = null;
    SentApproximation last = request.lastApproximation;
    if (last == null
        || last.content() == null
        || serving.isEmpty()
        || context.nanoTime() - nextReleaseNanos < 0) {
      return;
    }
    nextReleaseNanos = context.nanoTime() + RELEASE_CHECK_INTERVAL.toNanos();
    Cut counted = serving.getFirst().getCounts().getCut();
    if (counted.positions().entrySet().stream()
        .anyMatch(site ->
            last.cut().positions().containsKey(site.getKey())
                && site.getValue().sequence() > last.cut().getPosition(site.getKey()).sequence())) {
      sources.approximations().retainContent(request, last.withoutContent());
    }
  }

  /** Only the next step of a topK search refines the answers of a finished request. */
  void releaseMemory() {
    SentApproximation last = request.lastApproximation;
    if (last != null && request.isFinished() && !isTopKStep) {
      request.lastApproximation = last.withoutContent();
    }
    sources.approximations().release(request);
    sources.approximations().releaseContent(request);
  }

  private boolean canSendAt(Cut cut) {
    return request.lastApproximation == null || request.lastApproximation.permitsSuccessor(cut);
  }

  /**
   * Returns whether a converged answer at {@code cut} may follow the last one. Otherwise the query
   * waits for a later cut, or fails if it needs that answer and no such cut is in sight.
   */
  boolean admitConvergedAnswer(Cut cut, Lag lag) {
    boolean isAdmitted = canSendAt(cut);
    if (!isAdmitted
        && needsConvergedAnswer
        && !hasConverged
        && !lag.unreachableSites().isEmpty()
        && !Execution.hasLaterCommit(execution.sites, cut)) {
      request.fail(
          new BordermineException(
              ErrorCode.OVERLOADED,
              "the approximate answers of waiting queries use all their memory; repeat the query"));
    }
    return isAdmitted;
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

  /**
   * Starts the listing that {@link #sendConverged} will need if it gets the same basis. That of a
   * deep tier is also sent as an approximate answer, which the client can download while it waits.
   */
  void prepareLaggingAnswer(Tier tier, AnswerBasis basis, Lag lag) {
    if (!canSendAt(basis.cut())) {
      return;
    }
    if (remainingPreviewCount > 0
        && tier.isDeep()
        && execution.isIdle()
        && listsNoLess(tier.getSupport(), basis)) {
      remainingPreviewCount--;
      approximating = true;
      sendApproximation(
          basis,
          tier.getSupport(),
          Lag.ofInterimAnswer(lag.unreachableSites()),
          new float[0],
          Kind.PREVIEW,
          () -> approximating = false);
    } else if (!(lag.permitsExact() && basis.isExact()) && execution.sendsConvergedAnswer(lag)) {
      preparedContent =
          computeContent(basis.narrowBasketCount(request.lastApproximation), new float[0], true);
    }
  }

  void sendConverged(Tier tier, AnswerBasis basis, Lag lag) {
    convergingCount++;
    sendApproximation(
        basis, tier.getSupport(), lag, new float[0], Kind.CONVERGED, () -> convergingCount--);
  }

  /** Returns whether a converged answer is being computed or published. */
  boolean isConverging() {
    return convergingCount > 0;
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
          if (!execution.isWaiting()
              || answerCount != earlierAnswerCount
              || !canSendAt(basis.cut())) {
            return;
          }
          lastSource = source;
          if (listsNoLess(support, basis)) {
            approximating = true;
            sendApproximation(
                basis,
                support,
                Lag.ofInterimAnswer(source.unreachableSites()),
                estimates,
                Kind.INTERIM,
                () -> approximating = false);
          }
        });
  }

  /**
   * A shallower tier would list less. Its newer cut would also make a tier that is being built at a
   * fixed cut too old for the exact answer.
   */
  private boolean listsNoLess(double support, AnswerBasis basis) {
    return support <= getAnsweredSupport() || !basis.mayOmitFrequentItemsets();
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

  private Content computeContent(AnswerBasis basis, float[] estimates, boolean converged) {
    long minCount = basis.getListedMinCount();
    long minDisclosedCount =
        masksSmallCounts
            ? context.settings().minDisclosedCount()
            : basis.getMinDisclosedCount(context.settings(), converged);
    SentApproximation previous = request.lastApproximation;
    var key =
        new ContentKey(
            basis.snapshot(), basis.cut(), basis.widening(), minCount, minDisclosedCount, previous);
    if (converged && preparedContent != null && preparedContent.key().equals(key)) {
      return preparedContent;
    }
    SearchSpace space = execution.getCurrentDemand().space();
    Supplier<Approximation> task =
        () -> {
          Approximation current =
              converged
                  ? Approximation.createConverged(
                      basis.snapshot(), basis.widening(), minCount, minDisclosedCount)
                  : Approximation.create(
                      basis.snapshot(), basis.widening(), minCount, minDisclosedCount, estimates);
          return previous == null ? current : previous.refineSuccessor(basis.cut(), current, space);
        };
    return new Content(key, CompletableFuture.supplyAsync(task, execution.getExecutor(basis)));
  }

  private static long estimateContentBytes(Approximation content, AnswerBasis basis) {
    CountSnapshot counts = content.getListing().snapshot();
    boolean sharesPlan = counts.getPlan().equals(basis.snapshot().getLayout().plan());
    return counts.getByteCount()
        + (sharesPlan ? 0 : BYTES_PER_COPIED_ITEMSET * counts.getPlan().size());
  }

  /**
   * The next step of a topK search needs this content. It takes precedence over that of searches
   * which have converged and only wait for a site.
   */
  private void retainConvergedContent(SentApproximation sent) {
    hasConverged = true;
    ApproximationBudget budget = sources.approximations();
    while (!budget.tryRetainContent(request, sent)) {
      if (!isTopKStep || !budget.evictOldestContent()) {
        budget.retainContent(request, sent.withoutContent());
        return;
      }
    }
    if (isTopKStep) {
      budget.allowEviction(request, () -> execution.isIdle() && !request.isFinished());
    }
  }

  private void sendApproximation(
      AnswerBasis selected, double support, Lag lag, float[] estimates, Kind kind, Runnable onEnd) {
    int answerNumber = ++answerCount;
    SentApproximation previous = request.lastApproximation;
    AnswerBasis basis = selected.narrowBasketCount(previous);
    Content content = computeContent(basis, estimates, kind != Kind.INTERIM);
    preparedContent = kind == Kind.PREVIEW ? content : null;
    boolean unmasked =
        content.key().minDisclosedCount() < context.settings().minDisclosedCount()
            || (previous != null && previous.unmasked() && previous.cut().equals(basis.cut()));
    SearchSpace space = execution.getCurrentDemand().space();
    int maxSize = context.settings().maxResultItemsets();
    // The query will probably be refused, and otherwise gets its last answer.
    Predicate<Approximation> isTooLarge =
        approximation ->
            kind != Kind.CONVERGED
                && basis.exceedsResultLimit(approximation.getListing(), space, maxSize, isTopKStep);
    execution.continueWith(
        content
            .result()
            .thenApply(result -> Optional.of(result).filter(isTooLarge.negate()))
            .thenCombine(
                execution.publishCut(basis.cut(), basis.cutTimeMillis()), (result, _) -> result),
        result -> {
          onEnd.run();
          if (answerNumber == answerCount && result.isPresent()) {
            Approximation approximation = result.get();
            long unlistedUpperBound =
                basis.raiseIfIncomplete(approximation.getUnlistedBound(), previous);
            var sent =
                new SentApproximation(
                    basis.cut(),
                    basis.basketCountBounds(),
                    Math.min(support, getAnsweredSupport()),
                    approximation,
                    estimateContentBytes(approximation, basis),
                    unlistedUpperBound,
                    unmasked,
                    basis.listPartialSites(previous));
            if (kind == Kind.CONVERGED) {
              retainConvergedContent(sent);
            } else if (!sources.approximations().tryRetainContent(request, sent)) {
              // An interim answer without its content would block the converged one at its cut.
              return;
            }
            if (kind == Kind.PREVIEW) {
              // Refining the same content by itself would change nothing.
              preparedContent = new Content(content.key().withPrevious(sent), content.result());
            }
            execution.deliverAnswer(
                basis.createAnswer(
                    execution.membership,
                    lag,
                    approximation.getSpace(),
                    approximation.getListing(),
                    unlistedUpperBound,
                    kind == Kind.CONVERGED,
                    unmasked,
                    sent.partialSites()));
          }
        });
  }
}
