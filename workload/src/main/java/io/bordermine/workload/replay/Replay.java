package io.bordermine.workload.replay;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.client.ClusterFile;
import io.bordermine.workload.history.CheckReport;
import io.bordermine.workload.history.History;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs one scenario as a sequence of phases. Writers and analysts continue across them. */
public final class Replay implements AutoCloseable {
  static final String IDLE_PHASE = "idle";
  static final String BURST_PHASE = "burst";

  private final Scenario scenario;
  private final SiteGroup sites;
  private final BordermineClient client;
  private final ClusterCounters counters;
  private final PhaseRecorder phases;
  private final AnalystPool analysts;
  private final History history = new History();
  private final SideRequests sideRequests;
  private final Consumer<String> progress;

  /** The whole results of cold queries and of one in {@code retentionInterval} others are kept. */
  public Replay(
      Scenario scenario,
      SiteGroup sites,
      ClusterFile cluster,
      ClientSettings settings,
      int retentionInterval,
      Consumer<String> progress) {
    this.scenario = scenario;
    this.sites = sites;
    this.progress = progress;
    client = new BordermineClient(settings);
    counters = new ClusterCounters(cluster.processes(), settings);
    phases = new PhaseRecorder(counters, progress);
    analysts =
        new AnalystPool(
            scenario,
            AnalystPool.acceptsTreeFormat(client),
            settings,
            phases::getName,
            retentionInterval);
    sideRequests = new SideRequests(scenario, settings, history);
  }

  /** Runs the scenario and then checks it. Only the {@code faults} workload uses {@code faults}. */
  public ReplayReport runScenario(List<Fault> faults) throws IOException, InterruptedException {
    phases.beginLoad();
    sites.loadHistory();
    if (scenario.workload().hasTargets()) {
      var script = new TargetScript(scenario, client, sites, analysts, phases);
      List<Measure> measures = script.runPhases(history, sideRequests);
      return checkAndSummarize(measures, script.getErrors());
    }
    List<BigDecimal> steps =
        Stream.of(
                ThresholdMix.HIGHEST_SUPPORT,
                ThresholdMix.STANDARD_SUPPORT,
                scenario.lowestSupport())
            .map(scenario.lowestSupport()::max)
            .distinct()
            .toList();
    int initialSteps = scenario.workload() == Scenario.Workload.GROWTH ? 1 : steps.size();
    steps.stream().limit(initialSteps).forEach(this::lowerThreshold);
    if (scenario.idleSeconds() > 0) {
      phases.beginPhase(IDLE_PHASE);
      Tasks.sleepUntil(System.nanoTime() + (long) (scenario.idleSeconds() * 1e9));
    }
    phases.beginPhase("steady");
    long startNanos = System.nanoTime();
    sites.startStreaming(startNanos);
    analysts.startQueries();
    runWorkloadPhases(startNanos, steps.subList(initialSteps, steps.size()), faults);
    Tasks.sleepUntil(startNanos + scenario.computeOffsetNanos(1));
    analysts.stopQueries(scenario.minQueryCount());
    phases.beginPhase(BURST_PHASE);
    analysts.runBurst();
    return checkAndSummarize(List.of(), List.of());
  }

  private void runWorkloadPhases(
      long startNanos, List<BigDecimal> remainingSupports, List<Fault> faults)
      throws IOException, InterruptedException {
    switch (scenario.workload()) {
      case SALE -> {
        beginPhaseAt(startNanos, Timeline.SALE_START, "sale begins");
        beginPhaseAt(startNanos, Timeline.SALE_START + Timeline.EVENT_LENGTH, "sale in window");
        beginPhaseAt(startNanos, Timeline.SALE_EXPIRY_START, "sale expires");
      }
      case GROWTH -> {
        Tasks.sleepUntil(startNanos + scenario.computeOffsetNanos(0.05));
        remainingSupports.forEach(this::lowerThreshold);
        phases.beginPhase("lowered");
        beginPhaseAt(startNanos, Timeline.LAUNCH_START, "new items");
      }
      case ROLLOUT -> beginPhaseAt(startNanos, Timeline.ROLLOUT_START, "new items");
      case FAULTS -> injectFaults(startNanos, faults);
      default -> {}
    }
  }

  /** Gives each fault a phase of equal length, and repairs it in the middle of that phase. */
  private void injectFaults(long startNanos, List<Fault> faults)
      throws IOException, InterruptedException {
    double share = 1.0 / (faults.size() + 1);
    for (int index = 0; index < faults.size(); index++) {
      Fault fault = faults.get(index);
      beginPhaseAt(startNanos, (index + 1) * share, fault.name());
      fault.injection().injectFor(Duration.ofNanos(scenario.computeOffsetNanos(share / 2)));
    }
  }

  private ReplayReport checkAndSummarize(List<Measure> scriptMeasures, List<String> scriptErrors) {
    List<PhaseRecorder.Phase> endedPhases = phases.endPhases();
    List<QuerySample> samples = analysts.getSamples();
    List<QuerySample> timedSamples = samples.stream().filter(sample -> !sample.probe()).toList();
    // The timings stay available if a site's process is lost before the check ends.
    progress.accept(
        "checking the answers; unchecked timings:\n"
            + ReportText.formatLatencies(ReplayReport.summarizeLatencies(scenario, samples))
            + WaitTable.formatSamples(timedSamples, scenario.lowestSupport())
            + WaitTable.formatPhases(timedSamples)
            + WaitTable.formatSlowestQueries(
                timedSamples, endedPhases.getFirst().startNanos(), phases::getNameAt));
    SiteGroup.Recording recording = sites.stopStreaming();
    recording.writes().forEach(history::addWrite);
    samples.forEach(sample -> history.addQuery(sample.toQuery(scenario)));
    samples.stream()
        .flatMap(sample -> sample.answers().stream())
        .map(answer -> answer.line().catalogVersion())
        .distinct()
        .forEach(version ->
            history.addCatalogLevel(
                version, GeneratedBatches.LEVEL, GeneratedBatches.createCategories()));
    CheckReport check = sites.checkHistory(history, recording.logs());
    progress.accept("checked");
    List<Measure> measures = new ArrayList<>();
    if (scenario.workload().hasTargets()) {
      measures.addAll(new TargetMeasures(scenario, samples).measureQueries());
      measures.addAll(scriptMeasures);
      measures.addAll(TargetMeasures.measureSites(scenario, endedPhases, recording.writes()));
    }
    return ReplayReport.summarizeReplay(
        scenario,
        measures,
        endedPhases,
        samples,
        Stream.concat(sideRequests.getErrors().stream(), scriptErrors.stream()).toList(),
        recording.writes(),
        check);
  }

  private void lowerThreshold(BigDecimal support) {
    phases.beginPhase("lower to " + ThresholdMix.formatSupport(support));
    analysts.lowerThreshold(support);
  }

  private void beginPhaseAt(long startNanos, double fraction, String name) {
    Tasks.sleepUntil(startNanos + scenario.computeOffsetNanos(fraction));
    phases.beginPhase(name);
  }

  @Override
  public void close() {
    analysts.close();
    sideRequests.close();
    counters.close();
    client.close();
    sites.repairFaults();
  }
}
