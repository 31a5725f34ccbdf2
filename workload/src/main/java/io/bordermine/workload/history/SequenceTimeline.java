package io.bordermine.workload.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** For each site, the highest sequence that clients had seen as a function of time. */
public final class SequenceTimeline {
  /** Maps time to sequence; both ascend. */
  private final Map<String, NavigableMap<Long, Long>> stepsBySite = new HashMap<>();

  SequenceTimeline() {}

  public static SequenceTimeline fromAcknowledgements(List<Write> writes) {
    SequenceTimeline timeline = new SequenceTimeline();
    for (Write write : writes) {
      if (write.reply() != null) {
        timeline.addObservation(write.site(), write.completedNanos(), write.reply().sequence());
      }
    }
    return timeline;
  }

  void addObservation(String site, long nanos, long sequence) {
    if (getSequenceBefore(site, nanos + 1) >= sequence) {
      return;
    }
    NavigableMap<Long, Long> laterSteps = getSteps(site).tailMap(nanos, true);
    while (!laterSteps.isEmpty() && laterSteps.firstEntry().getValue() <= sequence) {
      laterSteps.pollFirstEntry();
    }
    laterSteps.put(nanos, sequence);
  }

  long getSequenceBefore(String site, long nanos) {
    Map.Entry<Long, Long> step = getSteps(site).lowerEntry(nanos);
    return step == null ? 0 : step.getValue();
  }

  /** Returns for how long before {@code nanos} clients had seen a sequence beyond {@code cut}. */
  public long computeAgeNanos(Map<String, Long> cut, long nanos) {
    long age = 0;
    for (Map.Entry<String, Long> position : cut.entrySet()) {
      for (Map.Entry<Long, Long> step :
          getSteps(position.getKey()).headMap(nanos, false).descendingMap().entrySet()) {
        if (step.getValue() <= position.getValue()) {
          break;
        }
        age = Math.max(age, nanos - step.getKey());
      }
    }
    return age;
  }

  private NavigableMap<Long, Long> getSteps(String site) {
    return stepsBySite.computeIfAbsent(site, _ -> new TreeMap<>());
  }
}
