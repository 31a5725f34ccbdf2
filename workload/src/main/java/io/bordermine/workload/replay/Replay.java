package io.bordermine.workload.replay;

import io.bordermine.client.ClientSettings;
import io.bordermine.client.ClusterFile;
import io.bordermine.core.Threshold;
import io.bordermine.workload.history.CheckReport;
import io.bordermine.workload.history.History;
import io.bordermine.workload.history.Query;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs one scenario as a sequence of phases. Writers and analysts continue across them. */
public final class Replay implements AutoCloseable {
  static final String LOAD_PHASE = "load";
  static final String BURST_PHASE = "burst";

  private final Scenario scenario;
  private final SiteGroup sites;
  private final AnalystPool analysts;
  private final ClusterCounters counters;
  private final Consumer<String> progress;
  private final List<Phase> phases = new ArrayList<>();
  private String phaseName = LOAD_PHASE;
  private long phaseStartNanos;

  record Phase(String name, long startNanos, long endNanos, ClusterCounters.Increase counters) {}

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
    this.analysts = new AnalystPool(scenario, settings, retentionInterval);
    this.counters = new ClusterCounters(cluster.processes(), settings);
    this.progress = progress;
  }

  /** Runs the scenario and then checks it. Only the {@code faults} workload uses {@code faults}. */
  public ReplayReport runScenario(List<Fault> faults) throws IOException, InterruptedException {
    counters.scrapeIncrease();
    phaseStartNanos = System.nanoTime();
    progress.accept("loading the history");
    sites.loadHistory();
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
      beginPhase("idle");
      Tasks.sleepUntil(phaseStartNanos + (long) (scenario.idleSeconds() * 1e9));
    }
    beginPhase("steady");
    long startNanos = System.nanoTime();
    sites.startStreaming();
    analysts.startQueries();
    runWorkloadPhases(startNanos, steps.subList(initialSteps, steps.size()), faults);
    Tasks.sleepUntil(startNanos + scenario.computeOffsetNanos(1));
    analysts.stopQueries(scenario.minQueryCount());
    beginPhase(BURST_PHASE);
    analysts.runBurst();
    endPhase();
    return checkAndSummarize();
  }

  private void runWorkloadPhases(
      long startNanos, List<BigDecimal> remainingSupports, List<Fault> faults)
      throws IOException, InterruptedException {
    switch (scenario.workload()) {
      case ORDINARY -> {}
      case SALE -> {
        beginPhaseAt(startNanos, Scenario.SALE_START, "sale begins");
        beginPhaseAt(startNanos, Scenario.SALE_START + Scenario.EVENT_LENGTH, "sale in window");
        beginPhaseAt(startNanos, Scenario.SALE_EXPIRY_START, "sale expires");
      }
      case GROWTH -> {
        Tasks.sleepUntil(startNanos + scenario.computeOffsetNanos(0.05));
        remainingSupports.forEach(this::lowerThreshold);
        beginPhase("lowered");
        beginPhaseAt(startNanos, Scenario.LAUNCH_START, "new items");
      }
      case ROLLOUT -> beginPhaseAt(startNanos, Scenario.ROLLOUT_START, "new items");
      case FAULTS -> injectFaults(startNanos, faults);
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

  private ReplayReport checkAndSummarize() {
    List<QuerySample> samples = analysts.getSamples();
    // The timings stay available if a site's process is lost before the check ends.
    progress.accept(
        "checking the answers; unchecked timings:\n"
            + ReportText.formatLatencies(ReplayReport.summarizeLatencies(scenario, samples)));
    SiteGroup.Recording recording = sites.stopStreaming();
    History history = new History();
    recording.writes().forEach(history::addWrite);
    for (QuerySample sample : samples) {
      history.addQuery(
          new Query(
              new Threshold.MinSupport(sample.support()),
              scenario.allowLag(),
              sample.sentNanos(),
              sample.answers()));
    }
    CheckReport check = sites.checkHistory(history, recording.logs());
    progress.accept("checked");
    return ReplayReport.summarizeReplay(scenario, phases, samples, recording.writes(), check);
  }

  private void lowerThreshold(BigDecimal support) {
    beginPhase("lower to " + ThresholdMix.formatSupport(support));
    analysts.lowerThreshold(support);
  }

  private void beginPhaseAt(long startNanos, double fraction, String name) {
    Tasks.sleepUntil(startNanos + scenario.computeOffsetNanos(fraction));
    beginPhase(name);
  }

  private void beginPhase(String name) {
    endPhase();
    phaseName = name;
    analysts.setPhase(name);
    progress.accept("phase: " + name);
  }

  private void endPhase() {
    ClusterCounters.Increase increase = counters.scrapeIncrease();
    phases.add(new Phase(phaseName, phaseStartNanos, System.nanoTime(), increase));
    phaseStartNanos = phases.getLast().endNanos();
  }

  @Override
  public void close() {
    analysts.close();
    counters.close();
  }
}
