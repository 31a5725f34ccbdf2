package io.bordermine.benchmarks.multiplied;

import io.bordermine.benchmarks.multiplied.Phase.Trait;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.core.BordermineException;
import io.bordermine.workload.replay.AnalystPool;
import io.bordermine.workload.replay.QuerySample;
import io.bordermine.workload.replay.StatusMonitor;
import io.bordermine.workload.replay.Tasks;
import io.bordermine.workload.replay.ThresholdMix;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * Times the recovery from an event at {@code eventNanos}.
 *
 * @param analysts their queries wait for every site
 */
record RecoveryTimer(ClientSettings settings, AnalystPool analysts, long eventNanos) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** Asks for each of {@code supports} in turn, and describes when each answer was complete. */
  String measureRecovery(Phase phase, List<BigDecimal> supports) {
    Map<String, Double> statusSeconds = new LinkedHashMap<>();
    CountDownLatch stop = new CountDownLatch(phase.hasTrait(Trait.RESTART) ? 1 : 0);
    CompletableFuture<Void> polling = Tasks.startTask(() -> pollStatus(statusSeconds, stop));
    Map<String, Double> exactSeconds = new LinkedHashMap<>();
    for (BigDecimal support : supports) {
      analysts.lowerThreshold(support);
      QuerySample sample = analysts.getSamples().getLast();
      exactSeconds.put(
          ThresholdMix.formatSupport(support),
          (sample.sentNanos() - eventNanos) / 1e9 + sample.getExactMillis() / 1e3);
    }
    stop.countDown();
    Tasks.joinTask(polling);
    return formatTimes("exact with all sites", exactSeconds)
        + (statusSeconds.isEmpty() ? "" : formatTimes("ready", statusSeconds));
  }

  /** Records when a leader first answered, and when each tier was first ready. */
  private void pollStatus(Map<String, Double> seconds, CountDownLatch stop) {
    try (var client =
        new BordermineClient(
            new ClientSettings(
                settings.queryUrls(),
                Map.of(),
                settings.token(),
                settings.caFile(),
                Duration.ZERO))) {
      while (Tasks.waitUntil(System.nanoTime() + POLL_INTERVAL.toNanos(), stop)) {
        try {
          JsonNode status = StatusMonitor.fetchStatus(client);
          double elapsedSeconds = (System.nanoTime() - eventNanos) / 1e9;
          seconds.putIfAbsent("leader", elapsedSeconds);
          for (JsonNode tier : status.path("tiers")) {
            if (tier.path("ready").asBoolean(false)) {
              seconds.putIfAbsent(
                  "%.1g%%".formatted(100 * tier.path("floorSupport").asDouble(1)), elapsedSeconds);
            }
          }
        } catch (BordermineException e) {
          // No coordinator leads yet.
        }
      }
    }
  }

  private static String formatTimes(String title, Map<String, Double> seconds) {
    return seconds.entrySet().stream()
        .map(entry -> "%s %.1f s".formatted(entry.getKey(), entry.getValue()))
        .collect(Collectors.joining(", ", "  recovery: " + title + ": ", "\n"));
  }
}
