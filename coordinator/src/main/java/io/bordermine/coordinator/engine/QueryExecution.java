package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.Cut;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Produces the answers to one query for all frequent itemsets. */
sealed class QueryExecution extends Execution permits WatchExecution {
  /** An exact answer that is ready within this time is the only answer. */
  private static final Duration FIRST_ANSWER_DELAY = Duration.ofMillis(20);

  /** Without any tier, the first answer waits this long for a current cut. */
  private static final Duration EMPTY_ANSWER_DELAY = Duration.ofMillis(250);

  private static final Duration APPROXIMATION_CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration GROWTH_DELAY = Duration.ofSeconds(1);
  private static final Duration SLOW_SITE_DELAY = Duration.ofMillis(1800);

  private final QueryEngine.Query query;
  private final Threshold threshold;
  private final Consumer<Answer> onAnswer;
  private final long startNanos;
  private final long startMillis;

  /** The lowest cut that the next answer may name. */
  private SitePosition @Nullable [] minimumCut;

  private @Nullable Expansion awaitedExpansion;
  private @Nullable Basis lastBasis;
  private @Nullable TierSnapshot lastSnapshot;
  private long lastSnapshotMillis;
  private long nextApproximationNanos;
  private boolean answering;
  private boolean exactAnswerStarted;

  /** What an approximate answer was based on. Another one is sent when this changes. */
  private record Basis(
      double floorSupport, @Nullable SharedPlan predictedPlan, List<String> unreachableSites) {}

  QueryExecution(
      LeaderSession session,
      ClientRequest request,
      QueryEngine.Query query,
      Consumer<Answer> onAnswer) {
    super(session, request);
    this.query = query;
    this.threshold = query.threshold();
    this.onAnswer = onAnswer;
    this.startNanos = context.nanoTime();
    this.startMillis = context.loop().currentTimeMillis();
    this.nextApproximationNanos = startNanos + FIRST_ANSWER_DELAY.toNanos();
  }

  @Override
  @Nullable Expansion getAwaitedExpansion() {
    return awaitedExpansion;
  }

  @Override
  boolean isWaitingForCounts(int site) {
    return awaitedExpansion != null
        ? awaitedExpansion.isWaitingFor(site)
        : getCoveringTiers().stream().anyMatch(tier -> !isFresh(tier, site));
  }

  @Override
  void advance() {
    if (awaitedExpansion != null && awaitedExpansion.isFinished()) {
      awaitedExpansion
          .getFailure(threshold, session.getTiers().getTiers())
          .ifPresent(request::fail);
      awaitedExpansion = null;
    }
    // The exact answer does not wait for an approximate one, which is dropped if it comes second.
    if (!exactAnswerStarted && !request.isFinished()) {
      pursueExactAnswer();
    }
    if (!answering
        && !exactAnswerStarted
        && !query.exactOnly()
        && context.nanoTime() >= nextApproximationNanos) {
      sendApproximationIfChanged();
    }
  }

  /** Receives the live counts from which the exact answer is about to be built. */
  void onExactCounts(TierCounts counts) {}

  private List<Tier> getCoveringTiers() {
    return session.getTiers().getTiers().stream().filter(tier -> tier.covers(threshold)).toList();
  }

  private SitePosition[] getMinimumCut() {
    if (minimumCut == null) {
      minimumCut = session.getPublisher().getPublished();
    }
    return minimumCut;
  }

  private void pursueExactAnswer() {
    SitePosition[] minimum = getMinimumCut();
    if (!isProbeComplete() && !isPastSlowSiteDelay() && query.allowLag() != AllowLag.UNREACHABLE) {
      return;
    }
    TierSet tiers = session.getTiers();
    Tier tierToGrow = null;
    boolean awaitsRefresh = false;
    for (Tier tier : getCoveringTiers()) {
      List<String> laggingSites = findLaggingSites(tier, minimum);
      if (laggingSites == null) {
        awaitsRefresh = true;
      } else if (tier.isExact(threshold)) {
        onExactCounts(tier.getCounts());
        TierSnapshot snapshot = tier.takeSnapshot();
        exactAnswerStarted = true;
        sendAnswer(snapshot.getCut(), startMillis, laggingSites, snapshot::getExactResult);
        return;
      } else if (tierToGrow == null && !awaitsRefresh && !tiers.isSuperseded(tier)) {
        tierToGrow = tier;
      }
    }
    // Growth scans at every site, which a tier that is about to catch up may make unnecessary.
    if (tierToGrow != null
        && (!awaitsRefresh || context.nanoTime() - startNanos > GROWTH_DELAY.toNanos())) {
      awaitedExpansion =
          tiers.requestGrowth(
              tierToGrow, threshold.getMinCount(tierToGrow.getCounts().getBasketCount()), false);
    } else if (awaitedExpansion == null && !awaitsRefresh && isProbeComplete()) {
      awaitedExpansion = tiers.requestConstruction(threshold, session.getProber().getVerifiedCut());
    }
    if (awaitedExpansion != null) {
      awaitedExpansion.prioritize();
    }
  }

  /**
   * Returns the sites at which {@code tier} is not fresh, or null if the query must wait for one.
   */
  private @Nullable List<String> findLaggingSites(Tier tier, SitePosition[] minimum) {
    List<String> laggingSites = new ArrayList<>();
    int slowSiteCount = 0;
    for (int site = 0; site < sites.size(); site++) {
      long countedSequence = tier.getCounts().getCut()[site].sequence();
      if (countedSequence < minimum[site].sequence()) {
        return null;
      }
      if (!isFresh(tier, site)) {
        boolean unreachable = sites.isUnreachable(site);
        if (unreachable ? query.allowLag() != AllowLag.UNREACHABLE : !mayHoldAsSlow(tier, site)) {
          return null;
        }
        slowSiteCount += unreachable ? 0 : 1;
        laggingSites.add(sites.getName(site));
      }
    }
    // If most sites are late, the cause is on this side, such as a pause of the coordinator.
    return slowSiteCount > Math.max(1, sites.size() / 2) ? null : laggingSites;
  }

  private boolean isFresh(Tier tier, int site) {
    long freshSequence = getFreshSequence(site);
    return freshSequence >= 0 && tier.getCounts().getCut()[site].sequence() >= freshSequence;
  }

  private boolean isPastSlowSiteDelay() {
    return context.nanoTime() - startNanos > SLOW_SITE_DELAY.toNanos();
  }

  private boolean mayHoldAsSlow(Tier tier, int site) {
    if (query.allowLag() == AllowLag.NONE
        || !isPastSlowSiteDelay()
        || !sites.hasBeenReachableFor(site, SLOW_SITE_DELAY)) {
      return false;
    }
    // A site that counts a bulk load is busy, not slow.
    return getFreshSequence(site) < 0
        || (tier.isRefreshOverdue(site)
            && !tier.needsBulkRefresh(site, session.getProber().getVerified(site)));
  }

  private void sendApproximationIfChanged() {
    Optional<Tier> tier =
        getCoveringTiers().stream()
            .findFirst()
            .or(() ->
                session.getTiers().getTiers().stream()
                    .min(Comparator.comparingDouble(candidate -> candidate.getFloor().support())));
    if (tier.isEmpty()
        && !isProbeComplete()
        && context.nanoTime() - startNanos < EMPTY_ANSWER_DELAY.toNanos()) {
      return;
    }
    nextApproximationNanos = context.nanoTime() + APPROXIMATION_CHECK_INTERVAL.toNanos();
    Prediction prediction = awaitedExpansion == null ? null : awaitedExpansion.getPrediction();
    Basis basis =
        new Basis(
            tier.map(source -> source.getFloor().support()).orElse(1.0),
            prediction == null ? null : prediction.plan(),
            sites.getNames(sites::isUnreachable));
    if (basis.equals(lastBasis)) {
      return;
    }
    // A newer snapshot of this tier would pass the expansion's cut and delay the exact answer.
    if (lastSnapshot == null
        || lastBasis == null
        || lastBasis.floorSupport() != basis.floorSupport()) {
      lastSnapshot =
          tier.map(Tier::takeSnapshot)
              .orElseGet(() ->
                  new TierSnapshot(
                      context, new TierCounts(SharedPlan.EMPTY, sites.toPositions(Cut.EMPTY))));
      lastSnapshotMillis = tier.map(Tier::getCurrentAtMillis).orElse(0L);
    }
    lastBasis = basis;
    TierSnapshot snapshot = lastSnapshot;
    SitePosition[] knownCut =
        tier.isPresent()
            ? snapshot.getCut()
            : awaitedExpansion != null
                ? awaitedExpansion.getCut()
                : session.getProber().getVerifiedCut();
    SitePosition[] cut = Cuts.merge(getMinimumCut(), knownCut);
    sendAnswer(
        cut,
        lastSnapshotMillis,
        List.of(),
        minCount -> snapshot.getApproximateResult(minCount, cut, prediction));
  }

  private void sendAnswer(
      SitePosition[] positions,
      long cutTimeMillis,
      List<String> laggingSites,
      LongFunction<CompletableFuture<TierSnapshot.Result>> getResult) {
    answering = true;
    minimumCut = positions;
    long minCount = threshold.getMinCount(Cuts.countBaskets(positions));
    List<String> unreachableSites = sites.getNames(sites::isUnreachable);
    CompletableFuture<Answer> future =
        getResult
            .apply(minCount)
            .thenCombine(
                session.getPublisher().publish(positions, cutTimeMillis),
                (result, cut) -> {
                  boolean exact = result.listing().exact();
                  // A site that failed after it had contributed does not affect an exact answer.
                  List<String> named =
                      unreachableSites.stream()
                          .filter(site -> !exact || laggingSites.contains(site))
                          .toList();
                  return new Answer(
                      cut,
                      cutTimeMillis,
                      sites.getMembership(),
                      minCount,
                      result.unlistedUpperBound(),
                      laggingSites,
                      named,
                      result.listing(),
                      cut.getBasketCount(),
                      false,
                      QueryEngine.Restriction.NONE);
                });
    continueWith(
        future,
        answer -> {
          answering = false;
          if (answer.isExact()) {
            request.finish();
          }
          onAnswer.accept(answer);
        });
  }
}
