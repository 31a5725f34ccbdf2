package io.bordermine.workload.replay;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Formatter;
import java.util.Locale;
import java.util.Map;

/** Formats a report for a terminal. */
public final class ReportText {
  private ReportText() {}

  public static String formatReport(ReplayReport report) {
    Formatter text = new Formatter(Locale.ROOT);
    Scenario scenario = report.scenario();
    text.format(
        "Workload %s, seed %d: %,d sites, %,d baskets, time compression %.0f, %d analysts, median think time %.1f s, allowLag %s%n%n",
        scenario.workload().name().toLowerCase(Locale.ROOT),
        scenario.seed(),
        scenario.siteCount(),
        scenario.basketCount(),
        scenario.compression(),
        scenario.analystCount(),
        scenario.thinkSeconds(),
        scenario.allowLag());
    text.format("%s%n", formatLatencies(report.latencies()));
    appendAccuracy(text, report);
    appendPhases(text, report);
    if (scenario.workload().hasTargets()) {
      appendSlowestQueries(text, report);
      appendMeasures(text, report);
    }
    report.errors().forEach((error, count) -> text.format("%d failures with %s%n", count, error));
    report.violations().forEach(violation -> text.format("VIOLATION %s%n", violation));
    text.format(
        "Checked %,d exact and %,d approximate whole results and %,d other answers (%,d itemsets): %s%n",
        report.checked().exactAnswers(),
        report.checked().approximateAnswers(),
        report.checked().partialAnswers(),
        report.checked().itemsets(),
        report.violations().isEmpty() ? "no violation" : "FAILED");
    return text.toString();
  }

  static String formatLatencies(Map<String, ReplayReport.Latency> latencies) {
    Formatter text = new Formatter(Locale.ROOT);
    text.format(
        "%-17s %7s %9s %7s %7s %7s %9s %9s %7s %7s%n",
        "Latency (ms)",
        "queries",
        "exact p50",
        "p90",
        "p99",
        "max",
        "line p99",
        "first p50",
        "p99",
        "lagging");
    latencies.forEach((name, latency) -> {
      Distribution exact = latency.exactMs();
      text.format(
          "%-17s %7d %9.0f %7.0f %7.0f %7.0f %9.0f %9.0f %7.0f %7d%n",
          name,
          exact.count(),
          exact.p50(),
          exact.p90(),
          exact.p99(),
          exact.max(),
          latency.exactLineMs().p99(),
          latency.firstAnswerMs().p50(),
          latency.firstAnswerMs().p99(),
          latency.laggingAnswers());
    });
    return text.toString();
  }

  private static void appendSlowestQueries(Formatter text, ReplayReport report) {
    text.format(
        "%-17s %-17s %8s %8s %9s %8s %9s%n",
        "Slowest (ms)", "phase", "sent (s)", "first", "last line", "total", "itemsets");
    for (ReplayReport.SlowQuery query : report.slowestQueries()) {
      text.format(
          "%-17s %-17s %8.1f %8.0f %9.0f %8.0f %9d %.20s%n",
          query.request(),
          query.phase(),
          query.sentSeconds(),
          query.firstAnswerMs(),
          query.lastLineMs(),
          query.totalMs(),
          query.itemsetCount(),
          query.outcome());
    }
  }

  private static void appendMeasures(Formatter text, ReplayReport report) {
    text.format("%n%-6s %-62s %12s %9s%n", "Target", "Measure", "value", "samples");
    for (Measure measure : report.measures()) {
      String value =
          Double.isFinite(measure.value())
              ? BigDecimal.valueOf(measure.value())
                  .setScale(measure.value() < 0.1 ? 5 : 3, RoundingMode.HALF_UP)
                  .stripTrailingZeros()
                  .toPlainString()
              : Double.toString(measure.value());
      text.format(
          "%-6s %-62s %12s %-1s %7d%n",
          measure.target(), measure.name(), value, measure.unit(), measure.sampleCount());
    }
    text.format("%n");
  }

  private static void appendAccuracy(Formatter text, ReplayReport report) {
    text.format(
        "%-17s %16s %11s %13s %10s %12s %10s%n",
        "First answers",
        "max cut age (ms)",
        "approximate",
        "median recall",
        "min",
        "median width",
        "max");
    report
        .firstAnswers()
        .forEach((name, first) -> {
          text.format(
              "%-17s %16.0f %11d", name, first.cutAgeMs().max(), first.listedRecall().count());
          if (first.listedRecall().count() > 0) {
            text.format(
                " %12.2f%% %9.2f%% %11.2f%% %9.2f%%",
                100 * first.listedRecall().p50(),
                100 * first.listedRecall().min(),
                100 * first.medianWidth().p50(),
                100 * first.medianWidth().max());
          }
          text.format("%n");
        });
    report
        .coldAccuracies()
        .forEach((support, accuracy) ->
            text.format(
                "Cold %s after 5 s: precision %.1f%%, recall %.1f%%%n",
                support, 100 * accuracy.estimatePrecision(), 100 * accuracy.estimateRecall()));
  }

  private static void appendPhases(Formatter text, ReplayReport report) {
    text.format(
        "%n%-17s %7s %8s %9s %7s %7s %14s %11s %6s %9s %8s %10s %10s%n",
        "Phase",
        "seconds",
        "warm p99",
        "0.05% p99",
        "batches",
        "ack p99",
        "cross-site B",
        "heartbeat B",
        "scans",
        "polled",
        "site CPU",
        "coord. CPU",
        "driver CPU");
    for (ReplayReport.PhaseSummary phase : report.phases()) {
      Map<String, Long> counters = phase.counters();
      long heartbeatBytes = counters.getOrDefault(ClusterCounters.HEARTBEAT_BYTES, 0L);
      text.format(
          "%-17s %7.1f %8.0f %9.0f %7d %7.0f %,14d %,11d %6d %9d %7.1fs %9.1fs %9.1fs%n",
          phase.name(),
          phase.seconds(),
          phase.warmExactMs().p99(),
          phase.standardExactMs().p99(),
          phase.insertedBatches(),
          phase.acknowledgementMs().p99(),
          counters.getOrDefault(ClusterCounters.SENT_BYTES, 0L) - heartbeatBytes,
          heartbeatBytes,
          counters.getOrDefault("window_scans", 0L),
          counters.getOrDefault("polled_itemsets", 0L),
          counters.getOrDefault("cpu_time_ns/site", 0L) / 1e9,
          counters.getOrDefault("cpu_time_ns/coordinator", 0L) / 1e9,
          counters.getOrDefault("cpu_time_ns/driver", 0L) / 1e9);
      if (counters.containsKey(ClusterCounters.FAILED_SCRAPES)) {
        text.format(
            "  without the metrics of %d processes%n",
            counters.get(ClusterCounters.FAILED_SCRAPES));
      }
    }
    text.format("%n");
  }
}
