package io.bordermine.coordinator.engine.monitor;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.contributions.Contribution;
import io.bordermine.coordinator.engine.contributions.TierCounts;
import io.bordermine.coordinator.engine.counts.TierLayout;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.coordinator.engine.sites.RequestDispatcher;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.coordinator.engine.tiers.Tier;
import io.bordermine.coordinator.engine.tiers.TierManager;
import io.bordermine.core.Cut;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import io.bordermine.protocol.DriftSteps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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

  private static final double MIN_REFRESH_BULK_RATIO = 2.5;

  private final EngineContext context;
  private final RequestDispatcher dispatcher;
  private final TierManager tiers;
  private final Tier tier;
  private final TierCounts counts;
  private DriftSum.@Nullable Task task;
  private @Nullable DriftSum drift;
  private @Nullable Evaluation evaluation;
  private Cut target = Cut.EMPTY;
  private long roundDeadlineNanos;
  private long evaluatedRevision = -1;
  private boolean evaluating;
  private boolean closed;
  private boolean watched;

  /**
   * What is known at {@code cut}.
   *
   * @param sets the proven sets
   * @param unprovable the thresholds that an untracked itemset may reach, or that new steps have
   *     not proven either
   * @param summarized the intervals that follow from drift summaries, if any were used
   * @param newTask the steps to use from now on, if they change
   */
  record Evaluation(
      Cut cut,
      long planVersion,
      List<Threshold> thresholds,
      Map<Threshold, FrequentSet> sets,
      List<Threshold> unprovable,
      Optional<TierSnapshot> summarized,
      DriftSum.@Nullable Task newTask) {}

  TierMonitor(EngineContext context, RequestDispatcher dispatcher, TierManager tiers, Tier tier) {
    this.context = context;
    this.dispatcher = dispatcher;
    this.tiers = tiers;
    this.tier = tier;
    this.counts = tier.getCounts();
  }

  Optional<TierSnapshot> findSummarizedSnapshot() {
    return drift == null || evaluation == null ? Optional.empty() : evaluation.summarized();
  }

  @Nullable Evaluation getEvaluation() {
    return evaluation;
  }

  void setWatched(boolean watched) {
    this.watched = watched;
  }

  /** Takes the next step. While the tier is {@code followingCommits}, no request is needed. */
  void advance(List<Threshold> thresholds, boolean followingCommits) {
    if (evaluating) {
      return;
    }
    if (drift != null && drift.hasFailed()) {
      refreshTier();
    } else if (drift != null
        && (followingCommits || drift.getBaseRevision() != counts.getRevision())) {
      discardDrift();
    }
    TierCounts current = drift == null ? counts : drift.getEstimates();
    if (context.nanoTime() < roundDeadlineNanos && !current.getCut().includes(target)) {
      return;
    }
    if (evaluation == null
        || evaluatedRevision != current.getRevision()
        || !evaluation.thresholds().equals(thresholds)) {
      evaluatedRevision = current.getRevision();
      startEvaluation(thresholds, followingCommits);
    } else {
      startRound(evaluation, followingCommits);
    }
  }

  private void startEvaluation(List<Threshold> thresholds, boolean followingCommits) {
    CompletableFuture<DriftEstimate> estimate =
        drift == null
            ? counts.takeSnapshot().thenApply(DriftEstimate::ofExactCounts)
            : drift.takeEstimate();
    Evaluation previous = evaluation;
    long taskId = context.runtime().random().nextLong() | 1;
    evaluating = true;
    context.continueWith(
        estimate.thenApplyAsync(
            taken -> evaluateThresholds(taken, thresholds, previous, taskId), counts.getExecutor()),
        result -> {
          evaluating = false;
          evaluation = result;
          if (result.newTask() != null) {
            context.metrics().driftStepSelections().increment();
            task = result.newTask();
            discardDrift();
          }
          if (result.sets().size() + result.unprovable().size() < result.thresholds().size()) {
            // Only a second evaluation finds a threshold unprovable, and no commit may cause one.
            evaluatedRevision = -1;
          }
          if (!closed && tier.isServing()) {
            startRound(result, followingCommits);
          }
        },
        _ -> {
          evaluating = false;
          discardDrift();
        });
  }

  private static Evaluation evaluateThresholds(
      DriftEstimate estimate,
      List<Threshold> thresholds,
      @Nullable Evaluation previous,
      long taskId) {
    TierLayout layout = estimate.snapshot().getLayout();
    long version = layout.settled().id();
    boolean hasSteps =
        previous != null
            && previous.thresholds().equals(thresholds)
            && previous.planVersion() == version;
    Map<Threshold, FrequentSet> sets = new LinkedHashMap<>();
    List<Threshold> unprovable = new ArrayList<>();
    for (Threshold threshold : thresholds) {
      Optional<FrequentSet> set = estimate.proveSet(threshold);
      if (set.isPresent()) {
        sets.put(threshold, set.get());
      } else if (estimate.mayOmitFrequentItemsets(threshold)
          || (previous != null && hasSteps && !previous.sets().containsKey(threshold))) {
        unprovable.add(threshold);
      }
    }
    DriftSum.Task newTask = null;
    if (!hasSteps || sets.size() + unprovable.size() < thresholds.size()) {
      DriftSteps steps = estimate.selectSteps(thresholds);
      newTask = new DriftSum.Task(taskId, steps, steps.encode(version));
    }
    return new Evaluation(
        layout.cut(),
        version,
        thresholds,
        sets,
        unprovable,
        estimate.boundCounts(sets.keySet()),
        newTask);
  }

  private void startRound(Evaluation last, boolean followingCommits) {
    List<Site> changedSites =
        counts.getContributions().keySet().stream()
            .filter(site ->
                site.getVerified().getSequence()
                        > counts.getContribution(site).position().getSequence()
                    && !site.isUnreachable())
            .toList();
    target = SiteDirectory.createCut(changedSites, site -> site.getVerified().getPosition());
    roundDeadlineNanos = context.nanoTime() + ROUND_TIMEOUT.toNanos();
    if (followingCommits || changedSites.isEmpty()) {
      return;
    }
    if (!last.unprovable().isEmpty()
        || counts.getSpace().scope().limitsBaskets()
        || last.planVersion() != counts.getPlan().getVersion().id()
        || changedSites.stream().anyMatch(this::needsRefresh)) {
      refreshTier();
      return;
    }
    if (drift == null) {
      drift = new DriftSum(context, dispatcher, counts, requireNonNull(task));
      evaluatedRevision = drift.getEstimates().getRevision();
    }
    drift.requestSummaries();
  }

  private boolean needsRefresh(Site site) {
    Contribution contribution = counts.getContribution(site);
    SitePosition verified = site.getVerified().getPosition();
    return counts.lacksSettledVersion(contribution)
        || contribution.state().version().isEmpty()
        || verified.countChangesSince(contribution.state().position())
            > Math.max(
                MIN_REFRESH_BULK_RATIO * context.tuning().bulkChangeCount(),

                // A watch publishes the summaries' cuts. If a site then fails, its backlog widens
                // all intervals.
                watched ? 0 : MAX_CHANGED_FRACTION * verified.getBasketCount());
  }

  private void refreshTier() {
    discardDrift();
    tiers.requestRefresh(tier);
  }

  private void discardDrift() {
    if (drift != null) {
      drift.cancel();
      drift = null;
      evaluatedRevision = -1;
    }
  }

  void close() {
    closed = true;
    discardDrift();
  }
}
