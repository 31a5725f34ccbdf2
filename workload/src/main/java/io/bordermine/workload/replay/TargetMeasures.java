package io.bordermine.workload.replay;

import io.bordermine.client.QueryAnswer;
import io.bordermine.workload.history.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Derives the measures of the targets from a finished replay. For a single use. */
final class TargetMeasures {
  private final Scenario scenario;
  private final List<QuerySample> samples;
  private final List<Measure> measures = new ArrayList<>();

  TargetMeasures(Scenario scenario, List<QuerySample> samples) {
    this.scenario = scenario;
    this.samples = samples;
  }

  /** Returns the measures that need only the queries. */
  List<Measure> measureQueries() {
    List<QuerySample> timed = samples.stream().filter(sample -> !sample.probe()).toList();
    switch (scenario.workload()) {
      case DAY -> {
        addWaits("R1", "all queries", timed);
        addWaits("", "R1 without first scoped queries", removeFirstScopedQueries(timed));
      }
      case STEADY -> addWaits(getTarget("R2"), "all queries", timed);
      case EXPIRY -> addWaits("R3", "all queries", timed);
      case LAUNCH -> addWaits(getTarget("R4"), "all queries", timed);
      case PEAK -> addWaits("R9", "all queries", timed);
      case LOWERING -> {
        addLowerings();
        addWaits("", "other queries", timed);
      }
      case FAILOVER -> {
        addPhaseWaits("R10", TargetScript.SITE_LOSS_PHASE, timed);
        addPhaseWaits("R10", TargetScript.LEADER_LOSS_PHASE, timed);
      }
      case LIMITS -> {
        addPhaseWaits("X1", LimitsScript.OUTAGE_PHASE, timed);
        addPhaseWaits("X1", LimitsScript.RETURN_PHASE, timed);
        addPhaseWaits("X2", LimitsScript.EXPIRY_PHASE, timed);
        addPhaseWaits("X3", LimitsScript.FROZEN_LEADER_PHASE, timed);
        addPhaseWaits("X4", LimitsScript.RESTART_PHASE, timed);
      }
      case SCOPES, TAGS -> {
        listProbes(TargetScript.FIRST_SCOPE_PHASE)
            .forEach(probe -> addWait("R12", probe.request().label() + ", first", probe));
        listProbes(TargetScript.REPEATED_SCOPE_PHASE)
            .forEach(probe -> addWait("R12", probe.request().label() + ", repeated", probe));
        addWaits(getTarget("R2"), "default scope", timed);
      }
      default -> throw new IllegalArgumentException(scenario.workload() + " has no target");
    }
    addAnswerKinds(timed);
    addStageWaits(timed);
    listProbes(TargetScript.WIDTH_PHASE)
        .forEach(probe -> measures.addAll(ResultQuality.measureWidths(probe)));
    return measures;
  }

  /** A scoped query is a first one if none of its kind had been answered when it was sent. */
  static List<QuerySample> removeFirstScopedQueries(List<QuerySample> queries) {
    Map<String, Long> answeredNanos = new HashMap<>();
    queries.stream()
        .filter(sample -> sample.error() == null)
        .forEach(sample ->
            answeredNanos.merge(sample.request().label(), sample.completedNanos(), Math::min));
    return queries.stream()
        .filter(sample ->
            !sample.request().isScoped()
                || sample.sentNanos()
                    >= answeredNanos.getOrDefault(sample.request().label(), Long.MAX_VALUE))
        .toList();
  }

  private void addStageWaits(List<QuerySample> timed) {
    for (StageWait wait : StageWait.summarizeStages(timed)) {
      int count = wait.millis().count();
      String name = "stage " + wait.stage();
      measures.add(new Measure("", name + ", p99", wait.millis().p99() / 1e3, "s", count));
      measures.add(
          new Measure(
              "",
              name + ", mean of the slowest 2% of queries",
              wait.tailMeanMillis() / 1e3,
              "s",
              count));
    }
  }

  private String getTarget(String target) {
    return scenario.hasOutage() ? "R7/" + target : target;
  }

  private List<QuerySample> listProbes(String phase) {
    return samples.stream()
        .filter(sample -> sample.probe() && sample.phase().equals(phase))
        .toList();
  }

  private void addLowerings() {
    for (QuerySample probe : listProbes(TargetScript.COLD_PHASE)) {
      addWait(
          getTarget("R6"), "cold " + ThresholdMix.formatSupport(probe.request().support()), probe);
      measures.add(
          new Measure(
              getTarget("R6"),
              "90% precision and recall",
              ResultQuality.computeAccurateSeconds(probe),
              "s",
              1));
    }
    for (QuerySample probe : listProbes(TargetScript.STEP_PHASE)) {
      addWait(
          getTarget("R5"),
          "lowering to " + ThresholdMix.formatSupport(probe.request().support()),
          probe);
    }
  }

  private void addAnswerKinds(List<QuerySample> timed) {
    String firstAnswerTarget =
        scenario.workload() == Scenario.Workload.STEADY ? getTarget("R2") : "";
    measures.add(
        new Measure(
            firstAnswerTarget,
            "first answer, p99",
            Distribution.summarizeValues(timed, QuerySample::getFirstAnswerMillis).p99() / 1e3,
            "s",
            timed.size()));
    if (scenario.hasOutage()) {
      addWaits(
          "",
          "with an unreachable site",
          selectByLastLine(timed, line -> !line.unreachableSites().isEmpty()));
      measures.add(
          Measure.ofShare(
              "",
              "queries that ended at a converged answer",
              selectByLastLine(timed, line -> line.converged() && !line.isExact()).size(),
              timed.size()));
    }
    measures.add(
        Measure.ofShare(
            "",
            "answers with a reachable lagging site",
            timed.stream().filter(QuerySample::hasReachableLag).count(),
            timed.size()));
    String target = scenario.workload() == Scenario.Workload.PEAK ? "R9" : "";
    measures.add(
        Measure.ofShare(
            target,
            "queries refused or timed out",
            timed.stream().filter(sample -> sample.error() != null).count(),
            timed.size()));
    measures.add(
        Measure.ofCount(
            target,
            "queries repeated after a coordinator failed",
            timed.stream().filter(QuerySample::repeated).count()));
  }

  private static List<QuerySample> selectByLastLine(
      List<QuerySample> queries, Predicate<QueryAnswer> condition) {
    return queries.stream()
        .filter(sample ->
            !sample.answers().isEmpty() && condition.test(sample.answers().getLast().line()))
        .toList();
  }

  private void addWait(String target, String name, QuerySample sample) {
    measures.add(new Measure(target, name, sample.getExactMillis() / 1e3, "s", 1));
  }

  private void addPhaseWaits(String target, String phase, List<QuerySample> queries) {
    addWaits(
        target, phase, queries.stream().filter(sample -> sample.phase().equals(phase)).toList());
  }

  private void addWaits(String target, String name, List<QuerySample> queries) {
    Distribution seconds =
        Distribution.summarizeValues(queries, sample -> sample.getExactMillis() / 1e3);
    measures.add(new Measure(target, name + ", p99", seconds.p99(), "s", seconds.count()));
    measures.add(new Measure(target, name + ", slowest", seconds.max(), "s", seconds.count()));
  }

  /**
   * Returns the costs of the idle phase, and the acknowledgement latency at sites without faults.
   */
  static List<Measure> measureSites(
      Scenario scenario, List<PhaseRecorder.Phase> phases, List<Write> writes) {
    List<Measure> measures = new ArrayList<>();
    for (PhaseRecorder.Phase phase : phases) {
      if (phase.name().equals(Replay.IDLE_PHASE)) {
        Map<String, Long> totals = phase.counters().totals();
        int batchCount = phase.selectInserts(writes).size();
        long bytes =
            totals.getOrDefault(ClusterCounters.SENT_BYTES, 0L)
                - totals.getOrDefault(ClusterCounters.HEARTBEAT_BYTES, 0L);
        measures.add(
            new Measure(
                "",
                "background site CPU for each batch",
                totals.getOrDefault("cpu_time_ns/site", 0L) / 1e9 / batchCount,
                "s",
                batchCount));
        measures.add(
            new Measure(
                "",
                "background bytes for each batch",
                (double) bytes / batchCount,
                "B",
                batchCount));
      }
    }
    List<String> faultSites = scenario.listFaultSites();
    GeneratedBatches batches = new GeneratedBatches(scenario);
    List<Write> inserts =
        phases.stream()
            .filter(phase -> !phase.name().equals(PhaseRecorder.LOAD_PHASE))
            .flatMap(phase -> phase.selectInserts(writes).stream())
            .filter(write ->
                !faultSites.contains(write.site())
                    && batches.parseBatchId(write.site(), write.batchId()).kind().isPeriodic())
            .toList();
    measures.add(
        new Measure(
            "",
            "acknowledgement of a 10-minute batch, p99",
            Distribution.summarizeValues(
                    inserts, write -> (write.completedNanos() - write.sentNanos()) / 1e9)
                .p99(),
            "s",
            inserts.size()));
    return measures;
  }
}
