package io.bordermine.workload.replay;

import io.bordermine.workload.history.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Divides a replay into named phases, and records the increase of the cluster's counters in each.
 */
final class PhaseRecorder {
  static final String LOAD_PHASE = "load";

  private final ClusterCounters counters;
  private final Consumer<String> progress;
  private final List<Phase> phases = new ArrayList<>();
  private volatile String name = LOAD_PHASE;
  private long startNanos;

  record Phase(String name, long startNanos, long endNanos, ClusterCounters.Increase counters) {
    List<Write> selectInserts(List<Write> writes) {
      // Operations that an earlier replay left in the log have no duration.
      return writes.stream()
          .filter(write -> write.insert() && write.completedNanos() > write.sentNanos())
          .filter(write -> write.sentNanos() >= startNanos && write.sentNanos() < endNanos)
          .toList();
    }
  }

  PhaseRecorder(ClusterCounters counters, Consumer<String> progress) {
    this.counters = counters;
    this.progress = progress;
  }

  void beginLoad() {
    counters.scrapeIncrease();
    startNanos = System.nanoTime();
    progress.accept("loading the history");
  }

  void beginPhase(String nextName) {
    progress.accept("phase: " + nextName);
    endPhase(nextName);
  }

  /** Ends the last phase and returns all of them. */
  List<Phase> endPhases() {
    endPhase("");
    return List.copyOf(phases);
  }

  /** The next phase starts before the scrape, which waits for seconds if a process is paused. */
  private void endPhase(String nextName) {
    String endedName = name;
    name = nextName;
    long endNanos = System.nanoTime();
    phases.add(new Phase(endedName, startNanos, endNanos, counters.scrapeIncrease()));
    startNanos = endNanos;
  }

  /** Returns the name of the last ended phase that had begun at {@code nanos}. */
  String getNameAt(long nanos) {
    return phases.reversed().stream()
        .filter(phase -> nanos - phase.startNanos() >= 0)
        .map(Phase::name)
        .findFirst()
        .orElse(LOAD_PHASE);
  }

  /** Any thread may call this method. */
  String getName() {
    return name;
  }
}
