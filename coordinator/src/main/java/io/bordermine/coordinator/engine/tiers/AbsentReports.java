package io.bordermine.coordinator.engine.tiers;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.contributions.Contribution;
import io.bordermine.coordinator.engine.contributions.TierCounts;
import io.bordermine.coordinator.engine.counts.SiteReport;
import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.sites.Site;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps the decoded vectors of unreachable sites between count requests. Decoding one of the
 * deepest tier takes seconds. Confined to the event loop.
 */
public final class AbsentReports {
  /** The reports take at most the memory for counts divided by this. */
  private static final int MEMORY_DIVISOR = 5;

  private static final int BYTES_PER_ITEMSET = 20;

  private final EngineContext context;
  private final Map<Site, Entry> entries = new HashMap<>();
  private long lastUseNanos;

  private record Entry(SiteState state, CompletableFuture<SiteReport> report) {}

  AbsentReports(EngineContext context) {
    this.context = context;
  }

  /**
   * Returns the largest vector that a request decodes for each of {@code siteCount} sites. All of
   * them take at most twice the budget, so that a wide outage costs no minutes of decoding.
   */
  int computeMaxVectorSize(int siteCount) {
    long itemsetCount = 2 * context.tuning().memoryBytes() / MEMORY_DIVISOR / BYTES_PER_ITEMSET;
    return Math.clamp(itemsetCount / Math.max(1, siteCount), 0, Integer.MAX_VALUE);
  }

  /** Starts to decode the vector of an unreachable {@code site}, if the budget can keep it. */
  public void prepareReport(Site site, TierCounts source) {
    lastUseNanos = context.nanoTime();
    Contribution contribution = source.getContribution(site);
    SiteState state = contribution.state();
    entries.computeIfPresent(site, (_, entry) -> entry.state().equals(state) ? entry : null);
    if (site.isUnreachable() && !entries.containsKey(site) && hasMemoryFor(state)) {
      entries.put(site, new Entry(state, source.createReportReader(contribution).get()));
    }
  }

  private boolean hasMemoryFor(SiteState state) {
    return getByteSize() + (long) BYTES_PER_ITEMSET * state.version().size()
        <= context.tuning().memoryBytes() / MEMORY_DIVISOR;
  }

  long getByteSize() {
    return BYTES_PER_ITEMSET
        * entries.values().stream().mapToLong(entry -> entry.state().version().size()).sum();
  }

  /** Returns a task that any thread may start. */
  public Supplier<CompletableFuture<SiteReport>> createReader(Site site, TierCounts source) {
    prepareReport(site, source);
    Entry entry = entries.get(site);
    return entry == null ? source.createReportReader(source.getContribution(site)) : entry::report;
  }

  void removeUnusedReports() {
    boolean isIdle = context.hasElapsed(lastUseNanos, context.tuning().activePeriod());
    entries
        .entrySet()
        .removeIf(entry ->
            isIdle
                || !entry.getKey().isUnreachable()
                || entry.getValue().report().isCompletedExceptionally());
  }
}
