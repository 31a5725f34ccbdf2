package io.bordermine.server;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The histograms of request latency, by endpoint and status. Thread-safe. */
final class RequestLatencies {
  private final MeterRegistry registry;
  private final Map<Map.Entry<Routes.Endpoint, Integer>, Timer> timers = new ConcurrentHashMap<>();

  RequestLatencies(MeterRegistry registry) {
    this.registry = registry;
  }

  void recordLatency(Routes.Endpoint endpoint, int status, long nanos) {
    timers
        .computeIfAbsent(Map.entry(endpoint, status), _ -> createTimer(endpoint, status))
        .record(nanos, TimeUnit.NANOSECONDS);
  }

  private Timer createTimer(Routes.Endpoint endpoint, int status) {
    return LatencyTimers.createBuilder(
            "bordermine.http.request", 10, 50, 200, 1000, 2000, 5000, 30_000)
        .tags("route", endpoint.method() + " " + endpoint.path(), "status", String.valueOf(status))
        .register(registry);
  }
}
