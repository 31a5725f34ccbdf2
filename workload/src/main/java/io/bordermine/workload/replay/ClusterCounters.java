package io.bordermine.workload.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.client.ClusterFile.ProcessEntry;
import io.bordermine.core.BordermineException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Scrapes the Prometheus counters of every process. */
public final class ClusterCounters implements AutoCloseable {
  static final String SENT_BYTES = "cross_site_sent_bytes";
  static final String HEARTBEAT_BYTES = "cross_site_heartbeat_bytes";
  static final String FAILED_SCRAPES = "failed_scrapes";

  private static final int CONCURRENCY = 128;
  private static final Pattern COUNTER =
      Pattern.compile(
          "^((?:bordermine|process)_(\\w+)_total(?:\\{.*})?) (\\S+)$", Pattern.MULTILINE);
  private static final Pattern LABEL = Pattern.compile("(\\w+)=\"([^\"]*)\"");

  private final List<ProcessEntry> processes;
  private final BordermineClient client;
  private final Map<String, Double> previousValues = new ConcurrentHashMap<>();

  /**
   * Increases between two scrapes.
   *
   * @param totals sums over all processes, under {@code NAME} and under {@code NAME/LABEL_VALUE}
   * @param bytesBySite the bytes that left each site, without heartbeats
   */
  public record Increase(Map<String, Long> totals, Map<String, Long> bytesBySite) {}

  public ClusterCounters(List<ProcessEntry> processes, ClientSettings settings) {
    this.processes = processes;
    client = new BordermineClient(settings.withRetryTimeout(Duration.ZERO));
  }

  /**
   * Returns the increase since the last call. A process that is down is counted when it returns.
   */
  public Increase scrapeIncrease() {
    Increase increase = new Increase(new ConcurrentSkipListMap<>(), new ConcurrentSkipListMap<>());
    Tasks.runConcurrently(processes, CONCURRENCY, process -> scrapeProcess(process, increase));
    addDriverUsage(increase);
    return increase;
  }

  public String fetchMetrics(ProcessEntry process) {
    return client.callProcess(
        process.url(),
        ApiRequest.createGet("/metrics"),
        body -> new String(body.readAllBytes(), UTF_8));
  }

  private void scrapeProcess(ProcessEntry process, Increase increase) {
    try {
      for (Matcher line = COUNTER.matcher(fetchMetrics(process)); line.find(); ) {
        addSeries(
            process, line.group(1), line.group(2), Double.parseDouble(line.group(3)), increase);
      }
    } catch (BordermineException e) {
      increase.totals().merge(FAILED_SCRAPES, 1L, Long::sum);
    }
  }

  /** Adds the CPU and collection time of this process, which can distort its timings. */
  private void addDriverUsage(Increase increase) {
    long cpuNanos =
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    long gcMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    Map.of("cpu_time_ns/driver", cpuNanos, "gc_time_ms/driver", gcMillis)
        .forEach(
            (name, value) -> increase.totals().put(name, updateSeries(name, value.doubleValue())));
  }

  /** Returns the increase. A lower value means that the process has restarted. */
  private long updateSeries(String key, double value) {
    Double previous = previousValues.put(key, value);
    return Math.round(previous == null || value < previous ? value : value - previous);
  }

  private void addSeries(
      ProcessEntry process, String series, String name, double value, Increase increase) {
    long difference = updateSeries(process.id() + " " + series, value);
    increase
        .totals()
        .merge(
            series.startsWith("process_") ? name + "/" + process.role() : name,
            difference,
            Long::sum);
    for (Matcher label = LABEL.matcher(series); label.find(); ) {
      if (!label.group(1).equals("site")) {
        increase.totals().merge(name + "/" + label.group(2), difference, Long::sum);
      } else if (name.equals(SENT_BYTES) || name.equals(HEARTBEAT_BYTES)) {
        increase
            .bytesBySite()
            .merge(label.group(2), name.equals(SENT_BYTES) ? difference : -difference, Long::sum);
      }
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
