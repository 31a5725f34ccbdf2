package io.bordermine.benchmarks;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedFrame;
import jdk.jfr.consumer.RecordingFile;

/**
 * Prints the {@code jdk.CPUTimeSample} events of a JFR recording by phase and thread pool.
 *
 * <p>Arguments: {@code RECORDING PHASE_LOG [METHOD_COUNT]}. See {@link PhaseLog}. The phase {@code
 * none} is omitted. Phases named {@code WHOLE/PART} are also added up.
 */
public final class ProfileSummary {
  private static final double MIN_CORES = 0.05;
  private static final int SELF_METHOD_COUNT = 10;

  private final Map<String, Pool> pools = new HashMap<>();
  private Instant firstTime = Instant.MAX;
  private Instant lastTime = Instant.MIN;
  private Duration totalPause = Duration.ZERO;
  private Duration longestPause = Duration.ZERO;

  /** The CPU nanoseconds of the threads whose names differ only in a number. */
  private static final class Pool {
    final Map<String, Long> selfNanos = new HashMap<>();
    final Map<String, Long> inclusiveNanos = new HashMap<>();
    long totalNanos;
  }

  private ProfileSummary() {}

  public static void main(String[] arguments) throws IOException {
    NavigableMap<Instant, List<ProfileSummary>> summaries = new TreeMap<>();
    Map<ProfileSummary, String> names = new LinkedHashMap<>();
    Map<String, ProfileSummary> wholePhases = new HashMap<>();
    PhaseLog.readPhases(Path.of(arguments[1]))
        .forEach((start, name) -> {
          ProfileSummary summary = new ProfileSummary();
          List<ProfileSummary> targets = new ArrayList<>(List.of(summary));
          int separatorIndex = name.indexOf('/');
          if (separatorIndex >= 0) {
            String wholeName = name.substring(0, separatorIndex);
            targets.add(wholePhases.computeIfAbsent(wholeName, _ -> new ProfileSummary()));
            names.put(targets.getLast(), wholeName + ", all parts");
          }
          summaries.put(start, targets);
          names.put(summary, name);
        });
    try (var recording = new RecordingFile(Path.of(arguments[0]))) {
      while (recording.hasMoreEvents()) {
        RecordedEvent event = recording.readEvent();
        var entry = summaries.floorEntry(event.getStartTime());
        if (entry != null) {
          entry.getValue().forEach(summary -> summary.addEvent(event));
        }
      }
    }
    int methodCount = arguments.length > 2 ? Integer.parseInt(arguments[2]) : 20;
    names.forEach((summary, name) -> {
      if (!name.equals("none") && !summary.pools.isEmpty()) {
        summary.printPools(name, methodCount);
      }
    });
  }

  private void addEvent(RecordedEvent event) {
    switch (event.getEventType().getName()) {
      case "jdk.CPUTimeSample" -> addSample(event);
      case "jdk.GCPhasePause" -> {
        totalPause = totalPause.plus(event.getDuration());
        longestPause =
            event.getDuration().compareTo(longestPause) > 0 ? event.getDuration() : longestPause;
      }
      default -> {}
    }
  }

  private void addSample(RecordedEvent event) {
    firstTime = event.getStartTime().isBefore(firstTime) ? event.getStartTime() : firstTime;
    lastTime = event.getStartTime().isAfter(lastTime) ? event.getStartTime() : lastTime;
    String thread =
        event.getThread() == null ? "" : String.valueOf(event.getThread().getJavaName());
    // Each event loop has a job of its own.
    String poolName = thread.startsWith("loop-") ? thread : thread.replaceAll("\\d+", "N");
    Pool pool = pools.computeIfAbsent(poolName, _ -> new Pool());
    long nanos = event.getDuration("samplingPeriod").toNanos();
    pool.totalNanos += nanos;
    List<RecordedFrame> frames =
        event.getStackTrace() == null ? List.of() : event.getStackTrace().getFrames();
    pool.selfNanos.merge(
        frames.isEmpty() ? "unknown" : formatFrame(frames.getFirst()), nanos, Long::sum);
    frames.stream()
        .filter(frame -> frame.getMethod().getType().getName().startsWith("io.bordermine"))
        .map(ProfileSummary::formatFrame)
        .filter(method -> !method.contains("$$Lambda") && !method.contains("lambda$"))
        .distinct()
        .forEach(method -> pool.inclusiveNanos.merge(method, nanos, Long::sum));
  }

  private static String formatFrame(RecordedFrame frame) {
    String type = frame.getMethod().getType().getName();
    return type.substring(
            type.lastIndexOf('.', Math.floorMod(type.indexOf('$'), type.length())) + 1)
        + "."
        + frame.getMethod().getName();
  }

  private void printPools(String phase, int methodCount) {
    double elapsedNanos = Duration.between(firstTime, lastTime).toNanos();
    System.out.printf(
        "== %s: %.0f s; Java threads %.2f cores; GC pauses %d ms, the longest %d ms%n",
        phase,
        elapsedNanos / 1e9,
        pools.values().stream().mapToLong(pool -> pool.totalNanos).sum() / elapsedNanos,
        totalPause.toMillis(),
        longestPause.toMillis());
    pools.entrySet().stream()
        .filter(entry -> entry.getValue().totalNanos / elapsedNanos >= MIN_CORES)
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().totalNanos))
        .forEach(entry -> {
          Pool pool = entry.getValue();
          System.out.printf(
              "%s: %.2f cores%n  inclusive:%s%n  self:%s%n",
              entry.getKey(),
              pool.totalNanos / elapsedNanos,
              formatShares(pool.inclusiveNanos, pool.totalNanos, methodCount),
              formatShares(pool.selfNanos, pool.totalNanos, SELF_METHOD_COUNT));
        });
  }

  private static String formatShares(Map<String, Long> nanos, long totalNanos, int methodCount) {
    StringBuilder text = new StringBuilder();
    nanos.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(methodCount)
        .takeWhile(entry -> entry.getValue() >= totalNanos / 50)
        .forEach(entry ->
            text.append(" %s %d%%".formatted(entry.getKey(), 100 * entry.getValue() / totalNanos)));
    return text.toString();
  }
}
