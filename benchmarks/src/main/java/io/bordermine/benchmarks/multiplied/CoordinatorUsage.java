package io.bordermine.benchmarks.multiplied;

import io.bordermine.client.ClientSettings;
import io.bordermine.client.ClusterFile;
import io.bordermine.client.ClusterFile.ProcessEntry;
import io.bordermine.core.BordermineException;
import io.bordermine.workload.replay.ClusterCounters;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The CPU time, disk space and counters of each coordinator, from its metrics. */
final class CoordinatorUsage implements AutoCloseable {
  private static final List<String> LEADER_COUNTERS =
      List.of(
          "site_refreshes",
          "repeated_requests",
          "expansion_steps",
          "polled_itemsets",
          "tier_constructions",
          "tier_evictions");

  private final Map<ProcessEntry, ClusterCounters> counters = new LinkedHashMap<>();
  private final Map<ProcessEntry, Double> freeBytes = new LinkedHashMap<>();
  private final Map<ProcessEntry, ReplyLogSampler> logSamplers = new LinkedHashMap<>();
  private long startNanos = System.nanoTime();

  CoordinatorUsage(ClusterFile cluster, ClientSettings settings) {
    cluster.processes().stream()
        .filter(process -> process.role().equals("coordinator"))
        .forEach(process -> counters.put(process, new ClusterCounters(List.of(process), settings)));
    counters.forEach((process, scraper) ->
        logSamplers.put(process, new ReplyLogSampler(() -> scraper.fetchMetrics(process))));
  }

  /** Describes the time since the previous call. */
  String drainSummary(String leader) {
    double elapsedNanos = System.nanoTime() - startNanos;
    startNanos = System.nanoTime();
    StringBuilder text = new StringBuilder();
    counters.forEach((process, scraper) -> {
      Map<String, Long> totals = scraper.scrapeIncrease().totals();
      text.append(
          "  %s: %.1f cores; disk %+.2f GB"
              .formatted(
                  process.id(),
                  totals.getOrDefault("cpu_time_ns/coordinator", 0L) / elapsedNanos,
                  measureDiskGrowth(process, scraper) / 1e9));
      if (process.id().equals(leader)) {
        text.append(
            "; LEADER; replies %.2f GB"
                .formatted(totals.getOrDefault("reply_received_bytes", 0L) / 1e9));
        LEADER_COUNTERS.forEach(
            name -> text.append("; " + name + " " + totals.getOrDefault(name, 0L)));
        text.append(
            "; analysts use %.1f cores"
                .formatted(totals.getOrDefault("cpu_time_ns/driver", 0L) / elapsedNanos));
      }
      text.append('\n');
    });
    text.append("  reply logs (GB at start, peak, end; peak/live) ")
        .append(logSamplers.values().stream().map(ReplyLogSampler::drainSummary).toList())
        .append('\n');
    return text.toString();
  }

  /** Returns the first value of the metric {@code name}, or NaN. */
  static double parseGauge(String metrics, String name) {
    return Pattern.compile("(?m)^" + name + "(?:\\{.*})? (\\S+)$")
        .matcher(metrics)
        .results()
        .mapToDouble(match -> Double.parseDouble(match.group(1)))
        .findFirst()
        .orElse(Double.NaN);
  }

  /** Returns the bytes by which the free space of the file system has shrunk, or NaN. */
  private double measureDiskGrowth(ProcessEntry process, ClusterCounters scraper) {
    try {
      double current = parseGauge(scraper.fetchMetrics(process), "disk_free_bytes");
      double growth = freeBytes.getOrDefault(process, current) - current;
      freeBytes.put(process, current);
      return growth;
    } catch (BordermineException e) {
      return Double.NaN;
    }
  }

  @Override
  public void close() {
    logSamplers.values().forEach(ReplyLogSampler::close);
    counters.values().forEach(ClusterCounters::close);
  }
}
