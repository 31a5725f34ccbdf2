package io.bordermine.site.border.resources;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** The meters of one copy, each tagged with its site. Thread-safe. */
public final class BorderMetrics {
  private final MeterRegistry registry;
  private final Tags tags;
  private final Set<Meter> meters = ConcurrentHashMap.newKeySet();
  private final Counter scans;
  private final Counter updatedBaskets;

  public BorderMetrics(MeterRegistry registry, String site) {
    this.registry = registry;
    this.tags = Tags.of("site", site);
    this.scans = getCounter("bordermine.window.scans");
    this.updatedBaskets = getCounter("bordermine.border.updated.baskets");
  }

  public <T> void registerCounter(String name, T source, ToDoubleFunction<T> getter) {
    meters.add(FunctionCounter.builder(name, source, getter).tags(tags).register(registry));
  }

  public void registerGauge(String name, Supplier<Number> getter) {
    meters.add(Gauge.builder(name, getter).tags(tags).register(registry));
  }

  /** Records one pass over the whole window. */
  public void recordScan(String cause, long basketCount) {
    scans.increment();
    getCounter("bordermine.window.scanned.baskets", "cause", cause).increment((double) basketCount);
  }

  /** Records that one plan's counts were updated from inserted or expired baskets. */
  public void recordUpdate(long basketCount) {
    updatedBaskets.increment((double) basketCount);
  }

  public void recordReply(String task, int byteCount) {
    getCounter("bordermine.cross.site.replies", "task", task).increment();
    getCounter("bordermine.cross.site.reply.bytes", "task", task).increment(byteCount);
  }

  /** Records that a checkpoint was {@code written} or {@code restored}. */
  public void recordCheckpoint(String event) {
    getCounter("bordermine.border.checkpoints", "event", event).increment();
  }

  /** Records that the baskets read for a reply differed in number from those of the log. */
  public void recordMismatch() {
    getCounter("bordermine.window.mismatches").increment();
  }

  public void recordRefusal(String reason) {
    getCounter("bordermine.cross.site.refusals", "reason", reason).increment();
  }

  public void close() {
    meters.forEach(registry::remove);
  }

  private Counter getCounter(String name, String... extraTags) {
    Counter counter = registry.counter(name, tags.and(extraTags));
    meters.add(counter);
    return counter;
  }
}
