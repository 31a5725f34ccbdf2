package io.bordermine.workload.replay;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The timed phases of the workload {@code limits}, for the targets X1 to X4. A process cannot cut
 * its own links, so the script follows an outage that the operator causes.
 */
final class LimitsScript {
  static final String OUTAGE_PHASE = "wide outage";
  static final String RETURN_PHASE = "wide return";
  static final String EXPIRY_PHASE = "large expiry";
  static final String FROZEN_LEADER_PHASE = "frozen leader";
  static final String RESTART_PHASE = "restart";

  /** A probe covers only the writes that were acknowledged before it was sent. */
  private static final long PROBE_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  private final Scenario scenario;
  private final AnalystPool analysts;
  private final StatusMonitor status;
  private final PhaseRecorder phases;
  private final long originNanos;
  private final List<CompletableFuture<Measure>> measures = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();

  LimitsScript(
      Scenario scenario,
      AnalystPool analysts,
      StatusMonitor status,
      PhaseRecorder phases,
      long originNanos) {
    this.scenario = scenario;
    this.analysts = analysts;
    this.status = status;
    this.phases = phases;
    this.originNanos = originNanos;
  }

  /** Returns the time from each event to an exact answer with all sites, for each tier. */
  List<Measure> runPhases() {
    if (scenario.faults()) {
      followOutage();
    }
    beginPhaseAt(Timeline.LIMITS_EXPIRY, EXPIRY_PHASE);
    probeAfter("X2", "the expiry", Timeline.LIMITS_EXPIRY);
    beginPhaseAt(Timeline.LIMITS_LAUNCH, "heavy launch");
    beginPhaseAt(Timeline.LIMITS_FROZEN_LEADER_PHASE, FROZEN_LEADER_PHASE);
    probeAfter("X3", "the leader froze", Timeline.LIMITS_FROZEN_LEADER);
    beginPhaseAt(Timeline.LIMITS_LAUNCH_END, "after the launch");
    beginPhaseAt(Timeline.LIMITS_RESTART_PHASE, RESTART_PHASE);
    probeAfter("X4", "the coordinators were killed", Timeline.LIMITS_RESTART);
    return measures.stream().map(CompletableFuture::join).toList();
  }

  /** Returns the reasons for which the run is not the one that the scenario describes. */
  List<String> getErrors() {
    return List.copyOf(errors);
  }

  private void followOutage() {
    int minSiteCount = Math.ceilDiv(scenario.siteCount(), 4);
    analysts.setOutage(true);
    if (!status.awaitUnreachableCount(
        count -> count >= minSiteCount, computeNanos(Timeline.LIMITS_FIRST_LEADER_FAILURE))) {
      errors.add(
          "NO_OUTAGE: fewer than %d sites were unreachable before the first leader failure"
              .formatted(minSiteCount));
      analysts.setOutage(false);
      return;
    }
    phases.beginPhase(OUTAGE_PHASE);
    // A new leader reports no site as unreachable during its first silence timeout.
    Tasks.sleepUntil(
        computeNanos(Timeline.LIMITS_FIRST_LEADER_FAILURE + Timeline.LIMITS_LEADER_FAILURE_LENGTH));
    long deadlineNanos = computeNanos(Timeline.LIMITS_OUTAGE_END);
    boolean hasReturned =
        status.awaitUnreachableCount(count -> count < minSiteCount, deadlineNanos);
    long returnNanos = System.nanoTime();
    analysts.setOutage(false);
    startProbes("X1", "the first sites returned", returnNanos);
    // The new phase first scrapes all processes, which would delay the next poll.
    CompletableFuture<Void> phaseStart = Tasks.startTask(() -> phases.beginPhase(RETURN_PHASE));
    if (hasReturned && status.awaitUnreachableCount(count -> count == 0, deadlineNanos)) {
      measures.add(
          CompletableFuture.completedFuture(
              new Measure(
                  "X1",
                  "from the first sites' return to the last one's",
                  (System.nanoTime() - returnNanos) / 1e9,
                  "s",
                  1)));
    } else {
      errors.add("NO_RETURN: sites were still unreachable at the end of the outage's phase");
    }
    Tasks.joinTask(phaseStart);
  }

  private void probeAfter(String target, String event, double fraction) {
    Tasks.sleepUntil(computeNanos(fraction) + PROBE_DELAY_NANOS);
    startProbes(target, event, computeNanos(fraction));
  }

  private void startProbes(String target, String event, long eventNanos) {
    BigDecimal lowest = scenario.lowestSupport();
    Stream.of(
            ThresholdMix.STANDARD_SUPPORT.max(lowest), lowest, lowest.multiply(DayMix.DEEP_FACTOR))
        .distinct()
        .forEach(support ->
            measures.add(
                CompletableFuture.supplyAsync(
                    () -> {
                      QuerySample probe = analysts.awaitCurrentAnswer(support);
                      return new Measure(
                          target,
                          "%s exact with all sites after %s"
                              .formatted(ThresholdMix.formatSupport(support), event),
                          (probe.sentNanos() - eventNanos) / 1e9 + probe.getExactMillis() / 1e3,
                          "s",
                          1);
                    },
                    Thread::startVirtualThread)));
  }

  private void beginPhaseAt(double fraction, String name) {
    Tasks.sleepUntil(computeNanos(fraction));
    phases.beginPhase(name);
  }

  private long computeNanos(double fraction) {
    return originNanos + scenario.computeOffsetNanos(fraction);
  }
}
