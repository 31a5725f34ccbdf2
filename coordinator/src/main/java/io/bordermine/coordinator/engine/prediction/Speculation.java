package io.bordermine.coordinator.engine.prediction;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.context.Futures;
import io.bordermine.coordinator.engine.counts.Floor;
import io.bordermine.coordinator.engine.counts.StepPlanner;
import io.bordermine.coordinator.engine.sites.Call;
import io.bordermine.coordinator.engine.sites.RequestDispatcher;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.protocol.ScopeCodec;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SampleTask;
import io.bordermine.runtime.MemoryAccount;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains one prediction. Sketches of their item supports divide the sites into strata, and one
 * site of each stratum mines a sample. See journal/decisions/speculation.md.
 */
public final class Speculation {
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

  /** The heap that one itemset of one sample takes until the samples are added. */
  private static final int BYTES_PER_SAMPLED_ITEMSET = 24;

  /** The same for decoding one sample, or for selecting and linking the predicted itemsets. */
  private static final int BYTES_PER_PREDICTED_ITEMSET = 112;

  /** The estimates of a million itemsets are rarely further than this below their supports. */
  private static final double STANDARD_ERRORS = 5;

  /** Closer to the quota, the margin would admit nearly all that any sample reports. */
  private static final double MIN_QUOTA_RATIO = 1.15;

  /**
   * A sample is at most this many times its least size, and this fraction of the largest window.
   */
  private static final double MAX_SAMPLE_RATIO = 3;

  private static final double MAX_SAMPLED_FRACTION = 0.25;

  /** The estimate of a regional itemset is less certain than its cap, so it gets this leeway. */
  private static final double JOIN_RATIO = 0.85;

  private final EngineContext context;
  private final RequestDispatcher dispatcher;
  private final Prediction.Goal goal;
  private final Call.Routing routing;
  private final double quotaSupport;
  private final int sampleSize;
  private final List<Site> sketchedSites;
  private final List<Strata.Member> members = new ArrayList<>();
  private final List<MemoryAccount.Reservation> reservations = new ArrayList<>();
  private int largestSampleSize;
  private volatile boolean isOutOfMemory;
  private SampleRound round;
  private boolean background;
  private boolean cancelled;

  public Speculation(
      EngineContext context,
      RequestDispatcher dispatcher,
      Prediction.Goal goal,
      List<Site> sites,
      Call.Routing routing,
      boolean background) {
    this.context = context;
    this.dispatcher = dispatcher;
    this.goal = goal;
    this.routing = routing;
    this.background = background;
    this.quotaSupport = goal.quota().quotaSupport();
    int minSampleSize = (int) (SAMPLE_QUOTA / quotaSupport);
    this.sketchedSites = selectSites(sites, minSampleSize);
    this.sampleSize = selectSampleSize(minSampleSize);
    this.round = createRound(SKETCH_SIZE, this::addMember);
  }

  /** Few sites take larger samples, which cost far less than the scan that repairs a poor plan. */
  private int selectSampleSize(int minSampleSize) {
    long largestWindow =
        sketchedSites.stream().mapToLong(Speculation::countBaskets).max().orElse(0);
    double ratio = Math.min(MAX_SAMPLE_RATIO, MAX_STRATA / 2.0 / Math.max(1, sketchedSites.size()));
    return (int)
        Math.max(
            minSampleSize, Math.min(ratio * minSampleSize, MAX_SAMPLED_FRACTION * largestWindow));
  }

  private List<Site> selectSites(List<Site> sites, int minSampleSize) {
    List<Site> eligible =
        sites.stream()
            .filter(site ->
                !site.isUnreachable()
                    && countBaskets(site) >= (long) MIN_WINDOW_RATIO * minSampleSize)
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(eligible, context.runtime().random());
    return eligible.subList(0, Math.min(eligible.size(), MAX_SKETCHED_SITES));
  }

  private static long countBaskets(Site site) {
    return site.getVerified().getPosition().getBasketCount();
  }

  private SampleRound createRound(int sketchSize, ObjIntConsumer<Reply> onFirstReply) {
    long itemsetBudget =
        context.tuning().memoryBytes()
            / BYTES_PER_SAMPLED_ITEMSET
            / Math.clamp(sketchedSites.size(), 1, MAX_STRATA);
    SampleTask.Builder task =
        SampleTask.newBuilder()
            .setMinSupport(quotaSupport)
            .setMinCount(MIN_SAMPLE_COUNT)
            .setMaxBaskets(sketchSize > 0 ? Math.min(SKETCHED_BASKETS, 2 * sampleSize) : sampleSize)
            .setMaxItemsets(Math.clamp(itemsetBudget, 1, context.settings().maxTrackedItemsets()))
            .setSketchSize(sketchSize)
            .setScope(ScopeCodec.encode(goal.space().scope()))
            .setMaxLength(goal.space().maxLength());
    return new SampleRound(
        context,
        dispatcher,
        Request.newBuilder().setSample(task).setBackground(background).setCold(true),
        routing,
        onFirstReply);
  }

  private void addMember(Reply reply, int index) {
    long[] sketch = new long[SKETCH_SIZE];
    Arrays.setAll(sketch, cell -> cell < reply.getSketchCount() ? reply.getSketch(cell) : 0);
    members.add(new Strata.Member(index, countBaskets(sketchedSites.get(index)), sketch));
  }

  /** Returns the prediction, or nothing if no site can be sampled or it would be too large. */
  public CompletableFuture<Optional<Prediction>> start() {
    Executor workers = context.runtime().backgroundWorkers();
    // Few sites are a stratum each, whatever their sketches are.
    List<Site> askedSites = sketchedSites.size() > MAX_STRATA ? sketchedSites : List.of();
    for (int index = askedSites.size(); index < sketchedSites.size(); index++) {
      addMember(Reply.getDefaultInstance(), index);
    }
    return round
        .start(askedSites.stream().map(List::of).toList())
        .thenApplyAsync(_ -> Strata.divideSites(members, MAX_STRATA), workers)
        .thenComposeAsync(this::sampleStrata, context.loop())
        .thenCompose(sums -> {
          if (isOutOfMemory) {
            return CompletableFuture.completedFuture(Optional.<Prediction>empty());
          }
          double minSupport = computeMinSupport(sums);
          return sums.selectItemsets(minSupport, workers)
              .thenApplyAsync(selection -> buildPrediction(selection, minSupport), workers);
        })
        .whenCompleteAsync((_, _) -> releaseMemory(), context.loop());
  }

  /** Returns false if the sample in {@code reply} does not fit, and for all later ones. */
  private boolean reserveSample(Reply reply) {
    int size = VectorCodec.readSize(reply.getCounts());
    long byteCount =
        SampleSums.BYTES_PER_ENTRY * size
            + (long) BYTES_PER_PREDICTED_ITEMSET * Math.max(0, size - largestSampleSize);
    largestSampleSize = Math.max(largestSampleSize, size);
    var reservation = isOutOfMemory ? null : context.memory().tryReservePrediction(byteCount);
    isOutOfMemory = reservation == null;
    return reservation != null && reservations.add(reservation);
  }

  private void releaseMemory() {
    isOutOfMemory = true;
    reservations.forEach(MemoryAccount.Reservation::close);
  }

  private CompletableFuture<SampleSums> sampleStrata(List<List<Strata.Member>> strata) {
    if (cancelled) {
      throw new CancellationException();
    }
    LOGGER.debug(
        "Support {}: {} sites form {} strata", goal.support(), members.size(), strata.size());
    SampleSums sums = new SampleSums(quotaSupport);
    List<CompletableFuture<Void>> additions = new ArrayList<>();
    round =
        createRound(
            0,
            (reply, index) -> {
              if (reserveSample(reply)) {
                additions.add(
                    CompletableFuture.runAsync(
                        () -> sums.addSample(reply, Strata.countBaskets(strata.get(index))),
                        context.runtime().backgroundWorkers()));
              }
            });
    List<List<Site>> groups =
        strata.stream()
            .map(stratum ->
                stratum.stream()
                    .limit(SITES_PER_STRATUM)
                    .map(member -> sketchedSites.get(member.site()))
                    .toList())
            .toList();
    return round
        .start(groups)
        .thenCompose(_ -> {
          LOGGER.debug("Support {}: received {} samples", goal.support(), additions.size());
          return Futures.collectAll(additions);
        })
        .thenApply(_ -> sums);
  }

  /** Widens the plan if that makes it complete, because one missed itemset costs another scan. */
  private double computeMinSupport(SampleSums sums) {
    double floor = Floor.below(goal.support());
    double widened = goal.support() - STANDARD_ERRORS * sums.computeStandardError(goal.support());

    widened = Math.max(widened, MIN_QUOTA_RATIO * quotaSupport);
    return goal.withMargin() ? Math.min(widened, floor) : widened;
  }

  private Optional<Prediction> buildPrediction(SampleSums.Selection selection, double minSupport) {
    int size = selection.size();
    LOGGER.debug("Support {}: selected {} itemsets", goal.support(), size);
    if (size == 0
        || goal.base().size() + size > StepPlanner.computeMaxPlanSize(context.settings())) {
      return Optional.empty();
    }
    return Optional.of(new PredictionBuilder(selection, goal, JOIN_RATIO * minSupport).build());
  }

  public void dropUnreachableSites() {
    round.dropUnreachableSites();
  }

  public void prioritize() {
    background = false;
    round.getCall().prioritize(/* isCold= */ true);
  }

  public void cancel() {
    cancelled = true;
    round.cancel();
  }
}
