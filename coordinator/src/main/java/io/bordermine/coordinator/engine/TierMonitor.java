package io.bordermine.coordinator.engine;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import io.bordermine.protocol.DriftSteps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the frequent sets of one tier current. Each round moves to the verified cut, by drift
 * summaries if possible and otherwise by a refresh, and then evaluates the thresholds there.
 */
final class TierMonitor {
  /** After this time a round is evaluated without its late sites. */
  private static final Duration ROUND_TIMEOUT = Duration.ofSeconds(5);

  /**
   * The tier is refreshed once a site's inserts and expiries since the base reach this fraction of
   * its window. The site then still retains those batches, and counts them faster than its window.
   */
  private static final double MAX_CHANGED_FRACTION = 0.06;

  private static final long MIN_REFRESH_CHANGES = 50_000;

  private final SessionContext context;
  private final Prober prober;
  private final Tier tier;
  private DriftSum.@Nullable Task task;
  private @Nullable DriftSum drift;
  private @Nullable Evaluation evaluation;
  private SitePosition[] target;
  private long roundDeadlineNanos;
  private boolean evaluating;
  private boolean evaluationDue;
  private boolean closed;

  /**
   * What is known at {@code cut}.
   *
   * @param sets the proven sets
   * @param unprovable the thresholds that need growth, or that new steps have not proven either
   * @param newTask the steps to use from now on, if they change
   */
  record Evaluation(
      SitePosition[] cut,
      List<Threshold> thresholds,
      Map<Threshold, FrequentSet> sets,
      List<Threshold> unprovable,
      DriftSum.@Nullable Task newTask) {}

  TierMonitor(SessionContext context, Prober prober, Tier tier) {
    this.context = context;
    this.prober = prober;
    this.tier = tier;
    this.target = tier.getCounts().getCut().clone();
  }

  @Nullable Evaluation getEvaluation() {
    return evaluation;
  }

  /** Takes the next step. While the tier is {@code followingCommits}, no request is needed. */
  void advance(List<Threshold> thresholds, boolean followingCommits) {
    if (evaluating) {
      return;
    }
    if (drift != null && drift.hasFailed()) {
      refreshTier();
    } else if (drift != null
        && (followingCommits || !Arrays.equals(drift.getBase(), tier.getCounts().getCut()))) {
      discardDrift();
    }
    SitePosition[] cut = drift == null ? tier.getCounts().getCut() : drift.getCut();
    if (!Cuts.includes(cut, target) && context.nanoTime() < roundDeadlineNanos) {
      return;
    }
    if (evaluation == null
        || evaluationDue
        || !Arrays.equals(evaluation.cut(), cut)
        || !evaluation.thresholds().equals(thresholds)) {
      startEvaluation(thresholds, followingCommits);
    } else {
      startRound(evaluation, followingCommits);
    }
  }

  private void startEvaluation(List<Threshold> thresholds, boolean followingCommits) {
    DriftEstimate estimate =
        drift == null ? DriftEstimate.ofExactCounts(tier.getCounts()) : drift.takeEstimate();
    Evaluation previous = evaluation;
    long taskId = context.dispatcher().allocateRequestId();
    evaluating = true;
    evaluationDue = false;
    context
        .loop()
        .whenComplete(
            CompletableFuture.supplyAsync(
                () -> evaluateThresholds(estimate, thresholds, previous, taskId),
                context.runtime().workers()),
            result -> {
              evaluating = false;
              evaluation = result;
              if (result.newTask() != null) {
                context.metrics().driftStepSelections().increment();
                task = result.newTask();
                discardDrift();
              }
              if (!closed && !tier.isClosed()) {
                startRound(result, followingCommits);
              }
            },
            failure -> tier.discard("cannot evaluate its thresholds: " + failure));
  }

  private static Evaluation evaluateThresholds(
      DriftEstimate estimate,
      List<Threshold> thresholds,
      @Nullable Evaluation previous,
      long taskId) {
    SitePosition[] cut = estimate.counts().getCut();
    boolean sameThresholds = previous != null && previous.thresholds().equals(thresholds);

    Map<Threshold, FrequentSet> sets = new LinkedHashMap<>();
    List<Threshold> unprovable = new ArrayList<>();
    for (Threshold threshold : thresholds) {
      Optional<FrequentSet> set = estimate.proveSet(threshold);
      if (set.isPresent()) {
        sets.put(threshold, set.get());
      } else if (estimate.needsGrowth(threshold)
          || (previous != null && sameThresholds && !previous.sets().containsKey(threshold))) {
        unprovable.add(threshold);
      }
    }
    DriftSum.Task newTask = null;
    if (!sameThresholds || sets.size() + unprovable.size() < thresholds.size()) {
      DriftSteps steps = estimate.selectSteps(thresholds);
      newTask =
          new DriftSum.Task(taskId, steps, steps.encode(estimate.counts().getPlan().getVersion()));
    }
    return new Evaluation(cut, thresholds, sets, unprovable, newTask);
  }

  private void startRound(Evaluation last, boolean followingCommits) {
    target = prober.getVerifiedCut();
    roundDeadlineNanos = context.nanoTime() + ROUND_TIMEOUT.toNanos();
    if (followingCommits || Cuts.includes(tier.getCounts().getCut(), target)) {
      return;
    }
    if (!last.unprovable().isEmpty()
        || IntStream.range(0, target.length).anyMatch(this::isBaseOutdated)) {
      refreshTier();
      return;
    }
    if (drift == null) {
      drift = new DriftSum(context, tier, requireNonNull(task));
    }
    drift.requestSummaries(target);
  }

  private boolean isBaseOutdated(int site) {
    long changes =
        Cuts.countChanges(target[site]) - Cuts.countChanges(tier.getCounts().getCut()[site]);
    return changes
        > Math.max(
            MIN_REFRESH_CHANGES, (long) (MAX_CHANGED_FRACTION * target[site].getBasketCount()));
  }

  private void refreshTier() {
    discardDrift();
    tier.refreshStaleSites(prober);
  }

  private void discardDrift() {
    if (drift != null) {
      drift.cancel();
      drift = null;
      evaluationDue = true;
    }
  }

  void close() {
    closed = true;
    discardDrift();
  }
}
