package io.bordermine.site.ingestion;

import io.bordermine.core.BordermineException;
import io.bordermine.server.LatencyTimers;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.log.index.RetainedDate;
import io.bordermine.site.replication.ReplicatedLog;
import io.bordermine.site.window.AutomaticWindow;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The ingestion, replication and disk metrics of one site copy. */
final class IngestionMetrics {
  private final MeterRegistry registry;
  private final String site;

  /** Shared by the copies of a process, because a histogram has many series. */
  private final Timer acknowledgements;

  IngestionMetrics(MeterRegistry registry, String site, ReplicatedLog log, AutomaticWindow window) {
    this.registry = registry;
    this.site = site;
    acknowledgements =
        LatencyTimers.createBuilder(
                "bordermine.ingestion.acknowledgement", 2, 5, 10, 25, 50, 100, 250, 1000, 5000)
            .description("Time from a parsed write to its durability on both copies")
            .register(registry);
    LogIndex index = log.getIndex();
    addGauge("log.sequence", "Last sequence on this disk", () -> index.getTail().sequence());
    addGauge(
        "log.baskets",
        "Baskets in the window at the last sequence on this disk",
        () -> index.getTail().getBasketCount());
    addGauge(
        "last.insert.timestamp.seconds",
        "When a client last inserted a basket, or 0",
        () -> log.getFeed().getLastInsertMillis() / 1e3);
    addGauge("log.disk.bytes", "Size of all segment files and mapped indexes", log::getDiskBytes);
    addGauge("log.index.bytes", "Off-heap size of the log's indexes", log::getIndexBytes);
    addGauge("log.live.bytes", "Stored size of the unexpired batches", index::getLiveBytes);
    addGauge(
        "retained.baskets",
        "Baskets that are kept after their automatic expiry",
        () -> index.listRetainedDates().stream().mapToLong(RetainedDate::basketCount).sum());
    addGauge(
        "retained.bytes",
        "Stored size of those baskets",
        () -> index.listRetainedDates().stream().mapToLong(RetainedDate::byteCount).sum());
    addGauge(
        "retained.reinsertable.baskets",
        "Those of them whose dates are inside the window, on the primary",
        window::getReinsertableBasketCount);
    addGauge(
        "log.corrupt.batches",
        "Unexpired batches that await repair",
        () -> index.getMissingPayloads().size());
    addGauge(
        "replication.committed.sequence",
        "Last sequence known to be on both copies",
        () -> index.getCommitted().sequence());
    addGauge("replication.epoch", "Epoch of the copy", () -> log.getState().epoch());
    addGauge(
        "replication.serving",
        "1 if the copy may answer queries",
        () -> log.getState().committed() == null ? 0 : 1);
    addGauge(
        "replication.connected",
        "1 if the copy has a reconciled connection to the other",
        () -> log.isReplicating() ? 1 : 0);
    addGauge(
        "window.suspended",
        "1 if a clock problem has stopped automatic expiry",
        () -> window.isSuspended() ? 1 : 0);
  }

  void recordWrite(long nanos, @Nullable Throwable failure) {
    if (failure instanceof BordermineException refusal) {
      registry
          .counter("bordermine.ingestion.refusals", "site", site, "code", refusal.getCode().name())
          .increment();
    } else {
      acknowledgements.record(Duration.ofNanos(nanos));
    }
  }

  private void addGauge(String name, String description, Supplier<Number> value) {
    Gauge.builder("bordermine." + name, value)
        .description(description)
        .tag("site", site)
        .register(registry);
  }
}
