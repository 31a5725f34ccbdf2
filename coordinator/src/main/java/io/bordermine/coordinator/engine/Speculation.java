package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.engine.Strata.Member;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SampleTask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Predicts a plan, so that all sites scan their window once instead of once for each level.
 * Sketches of their item supports divide the sites into strata, and one site of each stratum mines
 * a sample. See journal/speculation.md.
 */
final class Speculation {
  private static final Logger LOGGER = LoggerFactory.getLogger(Speculation.class);
  private static final int SKETCH_SIZE = 64;
  private static final int SKETCHED_BASKETS = 400_000;

  /** Dividing sites into strata takes quadratic time. */
  private static final int MAX_SKETCHED_SITES = 1000;

  private static final int MAX_STRATA = 24;

  /** The fastest of this many sites provides the sample of a stratum. */
  private static final int SITES_PER_STRATUM = 2;

  /** The quota within a sample, which sets the sample's size. */
  private static final int SAMPLE_QUOTA = 16;

  /** Lower counts would be rounded to the quota. Rarer itemsets never leave the site. */
  private static final int MIN_SAMPLE_COUNT = 19;

  /** Sampling pays only if a site's window is at least this many samples. */
  private static final int MIN_WINDOW_RATIO = 2;

  /** The estimates of a million itemsets are rarely further than this below their supports. */
  private static final double STANDARD_ERRORS = 5;

  private static final double MIN_QUOTA_RATIO = 1.1;

  private final SessionContext context;
  private final Expansion.Goal goal;
  private final SitePosition[] cut;
  private final Call.Routing routing;
  private final double quotaSupport;
  private final int sampleSize;
  private final List<Integer> sketchedSites;
  private final List<Member> members = new ArrayList<>();
  private SampleRound round;
  private boolean background;
  private boolean cancelled;
  private volatile @Nullable Prediction estimates;

  Speculation(
      SessionContext context, Expansion.Goal goal, SitePosition[] cut, Call.Routing routing) {
    this.context = context;
    this.goal = goal;
    this.cut = cut;
    this.routing = routing;
    this.quotaSupport = goal.limits().alpha() * goal.floor().support();
    this.sampleSize = (int) (SAMPLE_QUOTA / quotaSupport);
    this.sketchedSites = selectSites();
    this.background = goal.background();
    this.round = createRound(SKETCH_SIZE, this::addMember);
  }

  private List<Integer> selectSites() {
    List<Integer> sites =
        IntStream.range(0, cut.length)
            .filter(site -> cut[site].getBasketCount() >= (long) MIN_WINDOW_RATIO * sampleSize)
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(sites, context.runtime().random());
    return sites.subList(0, Math.min(sites.size(), MAX_SKETCHED_SITES));
  }

  private SampleRound createRound(int sketchSize, ObjIntConsumer<Reply> onFirstReply) {
    SampleTask.Builder task =
        SampleTask.newBuilder()
            .setMinSupport(quotaSupport)
            .setMinCount(MIN_SAMPLE_COUNT)
            .setMaxBaskets(sketchSize > 0 ? SKETCHED_BASKETS : sampleSize)
            .setMaxItemsets(goal.limits().maxReportedCandidates())
            .setSketchSize(sketchSize);
    return new SampleRound(
        context,
        Request.newBuilder().setSample(task).setBackground(background),
        routing,
        onFirstReply);
  }

  private void addMember(Reply reply, int index) {
    int site = sketchedSites.get(index);
    long[] sketch = new long[SKETCH_SIZE];
    Arrays.setAll(sketch, cell -> cell < reply.getSketchCount() ? reply.getSketch(cell) : 0);
    members.add(new Member(site, cut[site].getBasketCount(), sketch));
  }

  /**
   * Returns the prediction, or nothing if no site can be sampled or the plan would be too large.
   */
  CompletableFuture<Optional<Prediction>> start() {
    Executor workers = context.runtime().backgroundWorkers();
    return round
        .start(sketchedSites.stream().map(List::of).toList(), cut)
        .thenApplyAsync(_ -> Strata.divideSites(members, MAX_STRATA), workers)
        .thenComposeAsync(this::sampleStrata, context.loop())
        .thenCompose(sums -> sums.selectItemsets(computeMinSupport(sums), workers))
        .thenApplyAsync(this::buildPrediction, workers);
  }

  private CompletableFuture<SampleSums> sampleStrata(List<List<Member>> strata) {
    if (cancelled) {
      throw new CancellationException();
    }
    LOGGER.debug(
        "Floor {}: {} sites form {} strata", goal.floor().support(), members.size(), strata.size());
    SampleSums sums = new SampleSums(quotaSupport);
    List<CompletableFuture<Void>> additions = new ArrayList<>();
    round =
        createRound(
            0,
            (reply, index) ->
                additions.add(
                    CompletableFuture.runAsync(
                        () -> sums.addSample(reply, Strata.countBaskets(strata.get(index))),
                        context.runtime().backgroundWorkers())));
    List<List<Integer>> groups =
        strata.stream()
            .map(stratum -> stratum.stream().limit(SITES_PER_STRATUM).map(Member::site).toList())
            .toList();
    return round
        .start(groups, cut)
        .thenCompose(_ -> {
          LOGGER.debug("Floor {}: received {} samples", goal.floor().support(), additions.size());
          return CompletableFuture.allOf(additions.toArray(CompletableFuture<?>[]::new));
        })
        .thenApply(_ -> sums);
  }

  /** Widens the plan if that makes it complete, because one missed itemset costs another scan. */
  private double computeMinSupport(SampleSums sums) {
    double threshold = getThreshold();
    double widened = threshold - STANDARD_ERRORS * sums.computeStandardError(threshold);
    // With few samples, the margin would admit nearly all that any of them reports.
    return widened > MIN_QUOTA_RATIO * quotaSupport
        ? Math.min(widened, goal.floor().support())
        : goal.floor().support();
  }

  private Optional<Prediction> buildPrediction(SampleSums.Selection selection) {
    int size = selection.size();
    LOGGER.debug("Floor {}: selected {} itemsets", goal.floor().support(), size);
    if (size == 0 || size > goal.limits().maxTrackedItemsets() / 4) {
      return Optional.empty();
    }
    // The frequent itemsets are about half of the plan, so their estimates are ready sooner.
    context
        .runtime()
        .workers()
        .execute(() ->
            estimates =
                new PredictionBuilder(selection.selectFrequent(getThreshold()))
                    .build(quotaSupport));
    return Optional.of(new PredictionBuilder(selection).build(quotaSupport));
  }

  private double getThreshold() {
    return Floor.at(goal.minCount(), Cuts.countBaskets(cut)).support();
  }

  @Nullable Prediction getEstimates() {
    return estimates;
  }

  boolean isWaitingFor(int site) {
    return round.getCall().isPending(site);
  }

  void prioritize() {
    background = false;
    round.getCall().prioritize();
  }

  void cancel() {
    cancelled = true;
    round.cancel();
  }
}
