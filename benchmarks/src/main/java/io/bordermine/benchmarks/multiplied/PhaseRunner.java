package io.bordermine.benchmarks.multiplied;

import io.bordermine.benchmarks.multiplied.Phase.Trait;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.client.ClusterFile;
import io.bordermine.core.Validation;
import io.bordermine.workload.history.History;
import io.bordermine.workload.replay.AnalystPool;
import io.bordermine.workload.replay.Distribution;
import io.bordermine.workload.replay.GeneratedBatches;
import io.bordermine.workload.replay.QuerySample;
import io.bordermine.workload.replay.Scenario;
import io.bordermine.workload.replay.SideRequests;
import io.bordermine.workload.replay.StatusMonitor;
import io.bordermine.workload.replay.Tasks;
import io.bordermine.workload.replay.WaitTable;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Runs phases, and prints the report of each. A phase ends when its last query has ended. */
final class PhaseRunner implements AutoCloseable {
  private static final Duration EVENT_DELAY = Duration.ofSeconds(5);
  private static final Duration EXPIRY_SPREAD = Duration.ofSeconds(5);

  /** A site's automatic window notices midnight within this time. */
  private static final Duration WINDOW_CHECK_DELAY = Duration.ofSeconds(5);

  private static final int SKIPPED_REQUEST_COUNT = 100;
  private static final int MASS_EXPIRY_DAYS = 14;
  private static final Duration MASS_EXPIRY_SPREAD = Duration.ofMillis(500);
  private static final double MASS_RETURN_FRACTION = 0.75;
  private static final double FAILOVER_FRACTION = 1.0 / 3;

  private static final Duration MAX_MIDNIGHT_WAIT = Duration.ofMinutes(30);

  /** The time for the connected sites to report a day of changes. */
  private static final Duration BACKLOG_LEAD = Duration.ofSeconds(30);

  /** One in this many results is kept for the recount. */
  private static final int RETENTION_INTERVAL = 150;

  private final Scenarios scenarios;
  private final ClientSettings settings;
  private final RealSiteWriters writers;
  private final BordermineClient client;
  private final MultiplierClient multiplier;
  private final SiteFaults faults;
  private final AddedSite addedSite;
  private final CoordinatorUsage coordinators;
  private final boolean usesTrees;

  /** When the clones will have repeated all real commits. */
  private long spreadEndNanos = System.nanoTime();

  private volatile long phaseStartNanos;
  private int limitPhaseCount;

  /** The time of the phase's fault or return, once it has happened. */
  private volatile OptionalLong eventNanos = OptionalLong.empty();

  private final List<QuerySample> recoverySamples = new ArrayList<>();

  PhaseRunner(
      Scenarios scenarios,
      ClusterFile cluster,
      ClientSettings settings,
      RealSiteWriters writers,
      boolean ndjson) {
    this.scenarios = scenarios;
    this.settings = settings;
    this.writers = writers;
    client = new BordermineClient(settings);
    multiplier = new MultiplierClient(scenarios.topology(), settings.retryTimeout());
    faults = new SiteFaults(multiplier, scenarios.topology());
    addedSite = new AddedSite(scenarios.topology(), client);
    coordinators = new CoordinatorUsage(cluster, settings);
    multiplier.setPhase("warm-up", 0);
    usesTrees = !ndjson && AnalystPool.acceptsTreeFormat(client);
  }

  /** Returns when the lowest threshold has been answered with all sites. */
  void prepareCluster(double settleSeconds) {
    long startNanos = System.nanoTime();
    resetUsage();
    GeneratedBatches.uploadCatalog(client);
    try (var analysts =
            new AnalystPool(scenarios.createForWarmUp(), usesTrees, settings, () -> "warm-up", 1);
        var status = new StatusMonitor(client)) {
      analysts.lowerThreshold(scenarios.getStandardSupport());
      status.awaitSettledTier(settleSeconds);
      analysts.lowerThreshold(scenarios.lowestSupport());
      multiplier.setPhase("none", 0);
      printReport("warm-up", startNanos, analysts.getSamples(), _ -> "warm-up");
    }
  }

  List<QuerySample> runPhase(Phase phase) {
    prepareConditions(phase);
    eventNanos = OptionalLong.empty();
    recoverySamples.clear();
    Scenario scenario = scenarios.createForAnalysts(phase);
    try (var analysts =
            new AnalystPool(
                scenario,
                usesTrees,
                settings,
                () -> getEventAt(phase, System.nanoTime()),
                RETENTION_INTERVAL);
        var sideRequests = new SideRequests(scenario, settings, new History())) {
      resetUsage();
      long startNanos = System.nanoTime();
      phaseStartNanos = startNanos;
      CountDownLatch stop = new CountDownLatch(1);
      CompletableFuture<Void> writes = Tasks.startTask(() -> runWrites(phase, stop));
      analysts.setReconnecting(phase.hasTrait(Phase.Trait.RECONNECT));
      analysts.markAnswered(scenarios.lowestSupport());
      analysts.excludeFromScopes(addedSite.getName());
      if (phase.isAtLimit()) {
        // Each phase continues at another point of the analysts' sequences.
        analysts.skipRequests(SKIPPED_REQUEST_COUNT * ++limitPhaseCount);
      }
      analysts.startQueries();
      if (phase.hasTrait(Trait.DAY_MIX)) {
        sideRequests.startRequests();
      }
      String eventReport = runEvents(phase, startNanos, analysts);
      CompletableFuture<String> recovery =
          CompletableFuture.supplyAsync(() -> measureRecovery(phase), Thread::startVirtualThread);
      Tasks.sleepUntil(startNanos + phase.computeOffsetNanos(1));
      // A download or a count request at the paused leader would wait for minutes.
      multiplier.restartPausedCoordinators();
      eventReport += recovery.join();
      analysts.stopQueries(0);
      multiplier.updateConditions(current -> current.withMachinesLost(false));
      stop.countDown();
      Tasks.joinTask(writes);
      spreadEndNanos =
          System.nanoTime() + Duration.ofMillis(phase.getCommitPeriodMillis()).toNanos();
      sideRequests.stopRequests();
      multiplier.setPhase("none", phase.getCommitPeriodMillis());
      multiplier.awaitPauseCount(0);
      printReport(
          phase.name(), startNanos, analysts.getSamples(), nanos -> getEventAt(phase, nanos));
      System.out.print(eventReport);
      sideRequests.getErrors().stream().limit(2).forEach(error -> System.out.println("  " + error));
      if (phase.hasTrait(Trait.DAY_EVENTS)) {
        addedSite.retireMember();
      }
      return Stream.concat(analysts.getSamples().stream(), recoverySamples.stream()).toList();
    }
  }

  private String getEventAt(Phase phase, long nanos) {
    if (phase.hasTrait(Trait.DAY_EVENTS)) {
      return DayEvent.findLatest(phase, nanos - phaseStartNanos).getLabel();
    }
    return eventNanos.stream().anyMatch(event -> nanos - event >= 0) ? "recovery" : phase.name();
  }

  /** Returns the lines that the events add to the report. */
  private String runEvents(Phase phase, long startNanos, AnalystPool analysts) {
    if (phase.hasTrait(Trait.DAY_EVENTS)) {
      return runDay(phase, startNanos, analysts);
    } else if (phase.hasTrait(Trait.FROZEN_LEADER)) {
      Tasks.sleepUntil(startNanos + EVENT_DELAY.toNanos());
      freezeLeader();
    } else if (phase.hasTrait(Trait.LOST_MACHINES)) {
      Tasks.sleepUntil(startNanos + EVENT_DELAY.toNanos());
      multiplier.updateConditions(current -> current.withMachinesLost(true));
    } else if (phase.hasTrait(Trait.BACKLOG)) {
      Tasks.sleepUntil(startNanos + EVENT_DELAY.toNanos());
      faults.endOutage();
      markEvent(phase);
    } else if (phase.hasTrait(Trait.MASS_RETURN)) {
      multiplier.updateConditions(
          current -> current.withOffSites(scenarios.topology().selectThirdOfSites()));
      Tasks.sleepUntil(startNanos + phase.computeOffsetNanos(MASS_RETURN_FRACTION));
      analysts.setOutage(false);
      faults.endOutage();
      markEvent(phase);
    } else if (phase.hasTrait(Trait.MASS_EXPIRY)) {
      Tasks.sleepUntil(startNanos + EVENT_DELAY.toNanos());
      writers.expireOldestDays(MASS_EXPIRY_DAYS);
      markEvent(phase);
      multiplier.setPhase(phase.name() + "/recovery", MASS_EXPIRY_SPREAD.toMillis());
      // The clones have committed the expiry after this delay.
      Tasks.sleepUntil(
          System.nanoTime() + MASS_EXPIRY_SPREAD.plus(RealSite.COMMIT_DELAY).toNanos());
      multiplier.setPhase(phase.name() + "/recovery", phase.getCommitPeriodMillis());
    } else if (phase.hasTrait(Trait.FAILOVER)) {
      Tasks.sleepUntil(startNanos + phase.computeOffsetNanos(FAILOVER_FRACTION));
      freezeLeader();
      markEvent(phase);
    } else if (phase.hasTrait(Trait.RESTART)) {
      Tasks.sleepUntil(startNanos + EVENT_DELAY.toNanos());
      multiplier.pauseCoordinators(Conditions.ALL_PROCESSES, settings.queryUrls().size());
      multiplier.restartPausedCoordinators();
      markEvent(phase);
    }
    return "";
  }

  private void markEvent(Phase phase) {
    eventNanos = OptionalLong.of(System.nanoTime());
    multiplier.setPhase(phase.name() + "/recovery", multiplier.getConditions().spreadMillis());
  }

  /** Returns the lines of the report about the time after the event, if the phase has one. */
  private String measureRecovery(Phase phase) {
    if (eventNanos.isEmpty()) {
      return "";
    }
    try (var analysts =
        new AnalystPool(scenarios.createForRecovery(), usesTrees, settings, () -> "recovery", 1)) {
      String report =
          new RecoveryTimer(settings, analysts, eventNanos.getAsLong())
              .measureRecovery(phase, scenarios.listTierSupports(phase));
      recoverySamples.addAll(analysts.getSamples());
      return "  event at %.1f s%n%s"
          .formatted((eventNanos.getAsLong() - phaseStartNanos) / 1e9, report);
    }
  }

  /** Causes the events that are not writes. Returns the coordinators' usage until the failure. */
  private String runDay(Phase day, long startNanos, AnalystPool analysts) {
    String report = "  NO LEADER FAILURE: there is only one coordinator\n";
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    for (DayEvent event : DayEvent.values()) {
      Tasks.sleepUntil(startNanos + event.computeOffsetNanos(day));
      multiplier.setPhase("day/" + event.getLabel(), day.getCommitPeriodMillis());
      switch (event) {
        case STEADY, EXPIRY, FILE_LOAD, LAUNCH -> {}
        case SLOW_SITE -> {
          long endNanos = startNanos + DayEvent.DEAD_COPY.computeOffsetNanos(day);
          tasks.add(Tasks.startTask(() -> faults.runSlowSite(endNanos)));
        }
        case DEAD_COPY -> faults.setPrimaryDead(true);
        case SITES_RETURN, LAUNCH_RETURN -> faults.swapOffGroups();
        case ADDED_SITE -> tasks.add(Tasks.startTask(addedSite::addMember));
        case PEAK -> analysts.setThinkTimeFactor(0.5);
        case LEADER_LOSS -> {
          if (settings.queryUrls().size() > 1) {
            report =
                coordinators.drainSummary(fetchLeader()).replaceAll("(?m)^  ", "  until failure, ");
            freezeLeader();
          }
        }
        case AFTER_PEAK -> {
          analysts.setThinkTimeFactor(1);
          faults.setPrimaryDead(false);
          multiplier.restartPausedCoordinators();
        }
      }
    }
    tasks.forEach(Tasks::joinTask);
    return report;
  }

  private void freezeLeader() {
    multiplier.pauseCoordinators(fetchLeader(), 1);
  }

  private void prepareConditions(Phase phase) {
    faults.prepareOutage(phase.hasTrait(Trait.OUTAGE));
    if (phase.hasTrait(Trait.BACKLOG)) {
      Tasks.sleepUntil(spreadEndNanos);
      multiplier.setPhase("none", 0);
      writers.advanceByDay();
      Tasks.sleepUntil(System.nanoTime() + BACKLOG_LEAD.toNanos());
    }
    if (phase.hasTrait(Trait.EXPIRY)) {
      // Clones at two positions would make each real site undo its expiry and count it again.
      Tasks.sleepUntil(spreadEndNanos);
      if (scenarios.midnight() != null) {
        awaitMidnight(scenarios.midnight().toInstant());
      }
      multiplier.setPhase(phase.name(), EXPIRY_SPREAD.toMillis());
    } else if (phase.hasTrait(Trait.MASS_EXPIRY)) {
      Tasks.sleepUntil(spreadEndNanos);
      multiplier.setPhase(phase.name(), Conditions.HOLD_COMMITS);
    } else {
      multiplier.setPhase(phase.name(), phase.getCommitPeriodMillis());
    }
  }

  private static void awaitMidnight(Instant midnight) {
    Duration delay = Duration.between(Instant.now(), midnight).minus(EVENT_DELAY);
    Validation.checkRange(
        "the seconds until the phase expiry", delay.toSeconds(), 0, MAX_MIDNIGHT_WAIT.toSeconds());
    Tasks.sleepUntil(System.nanoTime() + delay.toNanos());
  }

  private void runWrites(Phase phase, CountDownLatch stop) {
    if (phase.hasTrait(Trait.EXPIRY)) {
      Tasks.sleepUntil(System.nanoTime() + EVENT_DELAY.toNanos());
      if (scenarios.midnight() == null) {
        writers.expireOldestDays(1);
      } else {
        Tasks.sleepUntil(System.nanoTime() + WINDOW_CHECK_DELAY.toNanos());
      }
      Tasks.sleepUntil(System.nanoTime() + EXPIRY_SPREAD.toNanos());
      multiplier.setPhase(phase.name(), phase.getCommitPeriodMillis());
    }
    if (phase.hasTrait(Trait.MASS_EXPIRY)) {
      // A writer is not thread-safe, so the inserts start after the expiry.
      while (eventNanos.isEmpty()) {
        Tasks.sleepUntil(System.nanoTime() + RealSite.COMMIT_DELAY.toNanos());
      }
      Tasks.sleepUntil(System.nanoTime() + EXPIRY_SPREAD.toNanos());
    }
    if (phase.commitRate() > 0) {
      writers.streamBatches(phase, stop);
    }
  }

  private String fetchLeader() {
    return StatusMonitor.fetchStatus(client).path("coordinator").asString();
  }

  private void resetUsage() {
    coordinators.drainSummary(fetchLeader());
    multiplier.drainUsage();
  }

  private void printReport(
      String name, long startNanos, List<QuerySample> samples, LongFunction<String> getEventAt) {
    System.out.printf("== %s (%.0f s)%n", name, (System.nanoTime() - startNanos) / 1e9);
    System.out.print(WaitTable.formatSamples(samples, scenarios.lowestSupport()));
    System.out.print(WaitTable.formatPhases(samples));
    System.out.print(WaitTable.formatSlowestQueries(samples, startNanos, getEventAt));
    Distribution millis = writers.summarizeAcknowledgements(startNanos);
    System.out.printf(
        "  acknowledgements: %d; median %.0f ms, p99 %.0f ms, max %.0f ms%n",
        millis.count(), millis.p50(), millis.p99(), millis.max());
    System.out.print(coordinators.drainSummary(fetchLeader()));
    System.out.println("  multiplier: " + multiplier.drainUsage());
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
    multiplier.restartPausedCoordinators();
    coordinators.close();
    multiplier.close();
    client.close();
  }
}
