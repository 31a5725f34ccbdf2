package io.bordermine.benchmarks.multiplied;

import io.bordermine.benchmarks.multiplied.Phase.Trait;
import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.client.ClusterFile;
import io.bordermine.client.RequestBody;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.history.History;
import io.bordermine.workload.replay.AnalystPool;
import io.bordermine.workload.replay.Features;
import io.bordermine.workload.replay.GeneratedBatches;
import io.bordermine.workload.replay.QuerySample;
import io.bordermine.workload.replay.Scenario;
import io.bordermine.workload.replay.SideRequests;
import io.bordermine.workload.replay.StatusMonitor;
import io.bordermine.workload.replay.Tasks;
import io.bordermine.workload.replay.ThresholdMix;
import io.bordermine.workload.replay.WaitTable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;

/** Runs phases, and prints the report of each. A phase ends when its last query has ended. */
final class PhaseRunner implements AutoCloseable {
  /** Exceeds the coordinators' silence timeout of 10 s. */
  private static final Duration OUTAGE_LEAD = Duration.ofSeconds(12);

  private static final Duration EVENT_DELAY = Duration.ofSeconds(5);
  private static final Duration EXPIRY_SPREAD = Duration.ofSeconds(5);

  /** One in this many results is kept for the recount. */
  private static final int RETENTION_INTERVAL = 150;

  private final Scenarios scenarios;
  private final ClientSettings settings;
  private final RealSiteWriters writers;
  private final BordermineClient client;
  private final BordermineClient multiplier;
  private final CoordinatorUsage coordinators;
  private final Features features;
  private int offSiteCount;

  /** When the clones will have repeated all real commits. */
  private long spreadEndNanos = System.nanoTime();

  PhaseRunner(
      Scenarios scenarios, ClusterFile cluster, ClientSettings settings, RealSiteWriters writers) {
    this.scenarios = scenarios;
    this.settings = settings;
    this.writers = writers;
    client = new BordermineClient(settings);
    multiplier =
        new BordermineClient(
            new ClientSettings(
                List.of(scenarios.topology().getControlUrl()),
                Map.of(),
                null,
                null,
                settings.retryTimeout()));
    coordinators = new CoordinatorUsage(cluster, settings);
    setConditions("warm-up", 0, "");
    features = Features.detectFeatures(client);
  }

  /** Returns when the lowest threshold has been answered with all sites. */
  void prepareCluster(double settleSeconds) {
    long startNanos = System.nanoTime();
    resetUsage();
    GeneratedBatches.uploadCatalog(client);
    try (var analysts =
            new AnalystPool(scenarios.createForWarmUp(), features, settings, () -> "warm-up", 1);
        var status = new StatusMonitor(client)) {
      analysts.lowerThreshold(ThresholdMix.STANDARD_SUPPORT.max(scenarios.lowestSupport()));
      status.awaitSettledTier(settleSeconds);
      analysts.lowerThreshold(scenarios.lowestSupport());
      printReport("warm-up", startNanos, analysts.getSamples());
    }
  }

  List<QuerySample> runPhase(Phase phase) {
    prepareConditions(phase);
    Scenario scenario = scenarios.createForAnalysts(phase);
    try (var analysts =
            new AnalystPool(scenario, features, settings, phase::name, RETENTION_INTERVAL);
        var sideRequests = new SideRequests(scenario, settings, new History())) {
      resetUsage();
      long startNanos = System.nanoTime();
      CountDownLatch stop = new CountDownLatch(1);
      CompletableFuture<Void> writes = Tasks.startTask(() -> runWrites(phase, stop));
      analysts.markAnswered(scenarios.lowestSupport());
      analysts.startQueries();
      if (phase.hasTrait(Trait.DAY_MIX)) {
        sideRequests.startRequests();
      }
      if (phase.hasTrait(Trait.FROZEN_LEADER)) {
        Tasks.sleepUntil(startNanos + EVENT_DELAY.toNanos());
        setConditions(phase.name(), phase.getCommitPeriodMillis(), fetchLeader());
      }
      Tasks.sleepUntil(startNanos + (long) (phase.seconds() * 1e9));
      // A download or a count request at the paused leader would wait for minutes.
      setConditions(phase.name(), phase.getCommitPeriodMillis(), "");
      analysts.stopQueries(0);
      stop.countDown();
      Tasks.joinTask(writes);
      spreadEndNanos =
          System.nanoTime() + Duration.ofMillis(phase.getCommitPeriodMillis()).toNanos();
      sideRequests.stopRequests();
      setConditions("none", phase.getCommitPeriodMillis(), "");
      printReport(phase.name(), startNanos, analysts.getSamples());
      sideRequests.getErrors().stream().limit(2).forEach(error -> System.out.println("  " + error));
      return analysts.getSamples();
    }
  }

  private void prepareConditions(Phase phase) {
    int previousCount = offSiteCount;
    offSiteCount =
        phase.hasTrait(Trait.OUTAGE) ? Math.ceilDiv(scenarios.topology().getSiteCount(), 100) : 0;
    if (offSiteCount != previousCount) {
      setConditions("none", 0, "");
      Tasks.sleepUntil(System.nanoTime() + OUTAGE_LEAD.toNanos());
    }
    if (phase.hasTrait(Trait.EXPIRY)) {
      // Clones at two positions would make each real site undo its expiry and count it again.
      Tasks.sleepUntil(spreadEndNanos);
      setConditions(phase.name(), EXPIRY_SPREAD.toMillis(), "");
    } else {
      setConditions(phase.name(), phase.getCommitPeriodMillis(), "");
    }
  }

  private void runWrites(Phase phase, CountDownLatch stop) {
    if (phase.hasTrait(Trait.EXPIRY)) {
      Tasks.sleepUntil(System.nanoTime() + EVENT_DELAY.toNanos());
      writers.expireOldestDay();
      Tasks.sleepUntil(System.nanoTime() + EXPIRY_SPREAD.toNanos());
      setConditions(phase.name(), phase.getCommitPeriodMillis(), "");
    }
    if (phase.commitRate() > 0) {
      writers.streamBatches(
          phase.hasTrait(Trait.LAUNCH) ? BatchKey.Kind.RELEASE : BatchKey.Kind.REGULAR,
          Duration.ofMillis(phase.getCommitPeriodMillis()),
          stop);
    }
  }

  private void setConditions(String phase, long spreadMillis, String frozenProcess) {
    var conditions = new Conditions(phase, spreadMillis, offSiteCount, frozenProcess);
    multiplier.callCoordinator(
        new ApiRequest("PUT", Conditions.PATH, RequestBody.ofJson(conditions)));
  }

  private String fetchLeader() {
    return StatusMonitor.fetchStatus(client).path("coordinator").asString();
  }

  private String drainMultiplierUsage() {
    return multiplier.callCoordinator(ApiRequest.createGet(Usage.PATH)).asString();
  }

  private void resetUsage() {
    coordinators.drainSummary(fetchLeader());
    drainMultiplierUsage();
  }

  private void printReport(String name, long startNanos, List<QuerySample> samples) {
    System.out.printf("== %s (%.0f s)%n", name, (System.nanoTime() - startNanos) / 1e9);
    System.out.print(WaitTable.formatSamples(samples, scenarios.lowestSupport()));
    System.out.print(coordinators.drainSummary(fetchLeader()));
    System.out.println("  multiplier: " + drainMultiplierUsage());
    System.out.println(
        "  tiers (floor, itemsets): "
            + StatusMonitor.fetchStatus(client)
                .path("tiers")
                .valueStream()
                .map(tier ->
                    "%.2g%% %d%s"
                        .formatted(
                            100 * tier.path("floorSupport").asDouble(1),
                            tier.path("trackedItemsetCount").asLong(0),
                            tier.path("ready").asBoolean(false) ? "" : " not ready"))
                .toList());
  }

  @Override
  public void close() {
    coordinators.close();
    multiplier.close();
    client.close();
  }
}
