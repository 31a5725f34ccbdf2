package io.bordermine.coordinator.engine;

import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SampleTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Predicts a plan from samples that a few sites mine, so that all sites scan their window once
 * instead of once for each level. See journal/speculation.md.
 */
final class Speculation implements Call.Handler {
  private static final Logger LOGGER = LoggerFactory.getLogger(Speculation.class);
  private static final int MAX_SAMPLED_SITES = 48;

  /**
   * The quota within a sample, which sets the sample's size. Rarer itemsets never leave the site.
   */
  private static final int SAMPLE_QUOTA = 16;

  /** Sampling pays only if a site's window is at least this many samples. */
  private static final int MIN_WINDOW_RATIO = 2;

  /** The first samples give estimates some seconds before all of them give a plan. */
  private static final int PREVIEW_SAMPLES = 16;

  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final SessionContext context;
  private final Expansion.Goal goal;
  private final double quotaSupport;
  private final double thresholdSupport;
  private final SampleSums sums;
  private final Map<String, Long> pendingWeights = new HashMap<>();

  private final List<CompletableFuture<Void>> additions = new ArrayList<>();
  private final CompletableFuture<Void> sampled = new CompletableFuture<>();
  private final Call call;
  private final int quorum;

  /** Later samples are added only after the preview has read the sums. */
  private CompletableFuture<?> sumsAvailable = CompletableFuture.completedFuture(null);

  private volatile @Nullable Prediction preview;

  Speculation(
      SessionContext context, Expansion.Goal goal, SitePosition[] cut, Call.Routing routing) {
    this.context = context;
    this.goal = goal;
    this.quotaSupport = goal.limits().alpha() * goal.floor().support();
    this.thresholdSupport = Floor.at(goal.minCount(), Cuts.countBaskets(cut)).support();
    this.sums = new SampleSums(quotaSupport);
    int sampleSize = (int) (SAMPLE_QUOTA / quotaSupport);
    SampleTask.Builder task =
        SampleTask.newBuilder()
            .setMinSupport(quotaSupport)
            .setMinCount(SAMPLE_QUOTA + 1)
            .setMaxBaskets(sampleSize)
            .setMaxItemsets(goal.limits().maxReportedCandidates());
    this.call =
        new Call(
            context,
            Request.newBuilder().setSample(task).setBackground(goal.background()),
            routing,
            this);
    selectSites(cut, sampleSize);
    // Only the few slowest sites are left out, because slow links can cover a whole region.
    this.quorum = Math.ceilDiv(7 * pendingWeights.size(), 8);
  }

  /** Draws sites with a probability in proportion to their size. */
  private void selectSites(SitePosition[] cut, int sampleSize) {
    double[] drawTimes =
        Arrays.stream(cut)
            .mapToDouble(position ->
                context.runtime().random().nextExponential() / position.getBasketCount())
            .toArray();
    long minWeight = Cuts.countBaskets(cut) / MAX_SAMPLED_SITES;
    IntStream.range(0, cut.length)
        .filter(site -> cut[site].getBasketCount() >= (long) MIN_WINDOW_RATIO * sampleSize)
        .boxed()
        .sorted(Comparator.comparingDouble(site -> drawTimes[site]))
        .limit(MAX_SAMPLED_SITES)
        .forEach(site -> {
          pendingWeights.put(
              context.sites().getName(site), Math.max(minWeight, cut[site].getBasketCount()));
          call.addSite(site, SitePosition.ORIGIN, cut[site]);
        });
  }

  /**
   * Returns the prediction, or nothing if no site can be sampled or the plan would be too large.
   */
  CompletableFuture<Optional<Prediction>> start() {
    call.start();
    context.runtime().loop().schedule(TIMEOUT, this::finishSampling);
    finishIfSufficient();

    return sampled
        .thenCompose(_ -> selectItemsets(goal.floor().support()))
        .thenApplyAsync(this::buildPrediction, context.runtime().backgroundWorkers());
  }

  private CompletableFuture<SampleSums.Selection> selectItemsets(double minSupport) {
    int sampleCount = additions.size();
    return CompletableFuture.allOf(additions.toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(
            _ -> sums.selectItemsets(minSupport, sampleCount),
            context.runtime().backgroundWorkers());
  }

  private void startPreview() {
    CompletableFuture<SampleSums.Selection> selection = selectItemsets(thresholdSupport);
    sumsAvailable = selection;
    var _ =
        selection.thenAcceptAsync(
            selected -> preview = buildPrediction(selected).orElse(null),
            context.runtime().workers());
  }

  @Nullable Prediction getPreview() {
    return preview;
  }

  Call getCall() {
    return call;
  }

  void cancel() {
    sampled.cancel(false);
  }

  @Override
  public void onReply(Reply reply, int[] sites) {
    Long weight = pendingWeights.remove(reply.getRanges(0).getSite());
    if (weight != null) {
      additions.add(
          sumsAvailable.thenRunAsync(
              () -> sums.addSample(reply, weight), context.runtime().backgroundWorkers()));
      if (additions.size() == PREVIEW_SAMPLES
          && quorum >= 2 * PREVIEW_SAMPLES
          && !goal.background()) {
        startPreview();
      }
      finishIfSufficient();
    }
  }

  @Override
  public void onRefusal(Refusal refusal) {
    pendingWeights.remove(refusal.getSite());
    finishIfSufficient();
  }

  private void finishIfSufficient() {
    if (additions.size() >= quorum || pendingWeights.isEmpty()) {
      finishSampling();
    }
  }

  private void finishSampling() {
    call.cancel();
    if (sampled.complete(null)) {
      LOGGER.debug("Floor {}: received {} samples", goal.floor().support(), additions.size());
    }
  }

  private Optional<Prediction> buildPrediction(SampleSums.Selection selection) {
    LOGGER.debug(
        "Floor {}: selected {} itemsets", goal.floor().support(), selection.hashes().length);
    boolean usable =
        selection.hashes().length > 0
            && selection.hashes().length <= goal.limits().maxTrackedItemsets() / 4;
    return usable
        ? Optional.of(new PredictionBuilder(selection).build(quotaSupport))
        : Optional.empty();
  }
}
