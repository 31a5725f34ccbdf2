package io.bordermine.workload.replay;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import io.bordermine.workload.history.History;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The phases of the workloads that measure the targets, after the load. */
final class TargetScript {
  static final String COLD_PHASE = "cold query";
  static final String STEP_PHASE = "lower by 20%";
  static final String SITE_LOSS_PHASE = "site power loss";
  static final String LEADER_LOSS_PHASE = "leader power loss";
  static final String FIRST_SCOPE_PHASE = "first scopes";
  static final String REPEATED_SCOPE_PHASE = "repeated scopes";
  static final String WIDTH_PHASE = "widths";

  private static final BigDecimal STEP_FACTOR = new BigDecimal("0.8");
  private static final Duration MAX_MIDNIGHT_WAIT = Duration.ofMinutes(30);

  private final Scenario scenario;
  private final BordermineClient client;
  private final SiteGroup sites;
  private final AnalystPool analysts;
  private final PhaseRecorder phases;
  private final List<Measure> measures = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();
  private long originNanos;

  TargetScript(
      Scenario scenario,
      BordermineClient client,
      SiteGroup sites,
      AnalystPool analysts,
      PhaseRecorder phases) {
    this.scenario = scenario;
    this.client = client;
    this.sites = sites;
    this.analysts = analysts;
    this.phases = phases;
  }

  /** Returns the measures that do not follow from the recorded queries and writes. */
  List<Measure> runPhases(History history, SideRequests sideRequests) {
    try (StatusMonitor status = new StatusMonitor(client)) {
      Runnable addSite =
          FaultSchedule.findAddedSite(scenario)
              .map(site -> retireSite(site, history))
              .orElse(() -> {});
      prepareCluster(status);
      startStreaming();
      status.startMonitoring();
      analysts.startQueries();
      if (scenario.workload().hasDayMix()) {
        sideRequests.startRequests();
      }
      runTimedPhases(addSite, status);
      Tasks.sleepUntil(originNanos + scenario.computeOffsetNanos(1));
      analysts.stopQueries(scenario.minQueryCount());
      measures.add(
          Measure.ofCount(
              scenario.workload() == Scenario.Workload.PEAK ? "R9" : "",
              "leader changes",
              status.getLeaderChangeCount()));
      FaultSchedule.findLeaderFault(scenario).ifPresent(fault -> verifyElection(fault, status));
      measures.addAll(sideRequests.stopRequests());
      if (scenario.hasOutage()) {
        endOutage(status);
      }
      if (scenario.workload() == Scenario.Workload.TAGS) {
        phases.beginPhase("analyses");
        try {
          measures.addAll(new AnalysisRequests(scenario, client, history).runRequests());
        } catch (BordermineException e) {
          errors.add(e.getCode() + " in an analysis: " + e.getMessage());
        }
      }
    }
    return measures;
  }

  /** Returns the reasons for which the run is not the one that the scenario describes. */
  List<String> getErrors() {
    return List.copyOf(errors);
  }

  private void verifyElection(FaultSchedule.Entry fault, StatusMonitor status) {
    boolean elected = status.hasLeaderChangedSince(originNanos + fault.startNanos());
    measures.add(Measure.ofCount("", "elections after the leader's power loss", elected ? 1 : 0));
    if (!elected && StatusMonitor.fetchStatus(client).path("coordinatorUrls").size() > 1) {
      errors.add("NO_ELECTION: no other coordinator led after the leader's power loss was due");
    }
  }

  private BigDecimal getStandardSupport() {
    return ThresholdMix.STANDARD_SUPPORT.max(scenario.lowestSupport());
  }

  private void prepareCluster(StatusMonitor status) {
    GeneratedBatches.uploadCatalog(client);
    phases.beginPhase("first query");
    analysts.lowerThreshold(getStandardSupport());
    phases.beginPhase("count-ahead");
    JsonNode tier = status.awaitSettledTier(scenario.settleSeconds());
    measures.add(
        new Measure(
            "R11",
            "lowest floor after count-ahead",
            100 * tier.path("floorSupport").asDouble(1),
            "%",
            1));
    measures.add(
        Measure.ofCount("R11", "itemsets in its plan", tier.path("trackedItemsetCount").asLong(0)));
    if (scenario.workload() != Scenario.Workload.DAY
        && scenario.workload() != Scenario.Workload.LOWERING) {
      phases.beginPhase("lowest threshold");
      analysts.lowerThreshold(scenario.lowestSupport());
    }
  }

  private void startStreaming() {
    if (scenario.automaticExpiry()) {
      Timeline.listExpiries(scenario).forEach(this::alignWithMidnight);
    }
    long streamStartNanos = System.nanoTime();
    originNanos = streamStartNanos + scenario.computeLeadNanos();
    sites.startStreaming(streamStartNanos);
    if (scenario.idleSeconds() > 0) {
      phases.beginPhase(Replay.IDLE_PHASE);
    }
    if (scenario.hasOutage()) {
      Tasks.sleepUntil(originNanos - Scenario.OUTAGE_LEAD.toNanos());
      phases.beginPhase("silence timeout");
    }
    beginPhaseAt(0, "steady");
  }

  /** Waits until a run that starts now reaches {@code fraction} at midnight UTC. */
  private void alignWithMidnight(double fraction) {
    Instant expiry =
        Instant.now()
            .plusNanos(scenario.computeLeadNanos() + scenario.computeOffsetNanos(fraction));
    Duration delay =
        Duration.between(expiry, expiry.truncatedTo(ChronoUnit.DAYS).plus(Duration.ofDays(1)));
    Validation.checkArgument(
        delay.compareTo(MAX_MIDNIGHT_WAIT) <= 0,
        "--automatic-expiry would wait %d minutes for midnight UTC, but at most %d are allowed"
            .formatted(delay.toMinutes(), MAX_MIDNIGHT_WAIT.toMinutes()));
    Tasks.sleepUntil(System.nanoTime() + delay.toNanos());
  }

  private void runTimedPhases(Runnable addSite, StatusMonitor status) {
    switch (scenario.workload()) {
      case LOWERING -> {
        beginPhaseAt(0.25, COLD_PHASE);
        analysts.lowerThreshold(scenario.lowestSupport());
        phases.beginPhase("lowered");
        Tasks.sleepUntil(System.nanoTime() + scenario.computeOffsetNanos(0.75));
        phases.beginPhase(STEP_PHASE);
        analysts.lowerThreshold(scenario.lowestSupport().multiply(STEP_FACTOR));
      }
      case FAILOVER -> {
        phases.beginPhase(SITE_LOSS_PHASE);
        beginPhaseAt(Timeline.LEADER_PHASE, LEADER_LOSS_PHASE);
      }
      case SCOPES, TAGS -> {
        List<Request> requests = Request.createScoped(scenario);
        beginPhaseAt(0.1, FIRST_SCOPE_PHASE);
        requests.forEach(analysts::runProbe);
        beginPhaseAt(0.7, REPEATED_SCOPE_PHASE);
        requests.forEach(analysts::runProbe);
      }
      case DAY -> {
        beginPhaseAt(Timeline.DAY_EXPIRY, "nightly expiry");
        beginPhaseAt(Timeline.DAY_FILE_LOAD, "file load");
        beginPhaseAt(Timeline.DAY_SLOW_SITE, "slow site");
        beginPhaseAt(Timeline.DAY_DEAD_COPY, "dead copy");
        beginPhaseAt(Timeline.DAY_ADDED_SITE, "added site");
        addSite.run();
        beginPhaseAt(Timeline.LAUNCH_START, "launch and sale");
        beginPhaseAt(Timeline.DAY_PEAK, "peak");
        analysts.setThinkTimeFactor(0.5);
        beginPhaseAt(Timeline.DAY_LEADER_FAILURE, LEADER_LOSS_PHASE);
        beginPhaseAt(Timeline.DAY_PEAK_END, "after the peak");
        analysts.setThinkTimeFactor(1);
      }
      case LIMITS -> {
        var script = new LimitsScript(scenario, analysts, status, phases, originNanos);
        measures.addAll(script.runPhases());
        errors.addAll(script.getErrors());
      }
      default -> {}
    }
  }

  private void beginPhaseAt(double fraction, String name) {
    Tasks.sleepUntil(originNanos + scenario.computeOffsetNanos(fraction));
    phases.beginPhase(name);
  }

  /** Retires a site, and returns the action that adds it again. */
  private Runnable retireSite(String site, History history) {
    List<JsonNode> nodes = new ArrayList<>();
    for (JsonNode member :
        client.callCoordinator(ApiRequest.createGet("/v1/membership")).path("sites")) {
      if (member.path("site").asString().equals(site)) {
        nodes.addAll(List.of(member.path("primary"), member.path("replica")));
        member.path("spares").forEach(nodes::add);
      }
    }
    String path = "/v1/membership/sites/" + site;
    long retiredNanos = System.nanoTime();
    client.callCoordinator(new ApiRequest("DELETE", path, null));
    return () -> {
      client.callCoordinator(
          new ApiRequest("PUT", path, RequestBody.ofJson(Map.of("nodes", nodes))));
      history.allowAbsence(site, retiredNanos, System.nanoTime());
    };
  }

  private void endOutage(StatusMonitor status) {
    phases.beginPhase(WIDTH_PHASE);
    Stream.of(getStandardSupport(), scenario.lowestSupport())
        .distinct()
        .forEach(analysts::lowerThreshold);
    phases.beginPhase("return");
    CompletableFuture<QuerySample> query =
        CompletableFuture.supplyAsync(
            () -> analysts.awaitExactAnswer(getStandardSupport()), Thread::startVirtualThread);
    sites.repairFaults();
    long returnNanos = status.awaitReturn(query);
    QuerySample sample = query.join();
    double seconds = sample.getExactMillis() / 1e3;
    measures.add(new Measure("", "exact after the restart of the absent sites", seconds, "s", 1));
    measures.add(
        new Measure(
            "",
            "exact after the last of them is reachable",
            seconds - Math.max(0, returnNanos - sample.sentNanos()) / 1e9,
            "s",
            1));
  }
}
