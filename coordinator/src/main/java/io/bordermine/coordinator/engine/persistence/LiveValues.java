package io.bordermine.coordinator.engine.persistence;

import static java.util.stream.Collectors.groupingBy;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.contributions.Contribution;
import io.bordermine.coordinator.engine.contributions.TierCounts;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.storage.LogParts;
import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.coordinator.engine.storage.VectorStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Lists the vectors and forecasts of one group of sites, without visiting the other sites. */
final class LiveValues {
  private final EngineContext context;
  private final VectorStore vectors;
  private final VectorRepair repair;
  private final Collection<CheckpointWriter> writers;
  private final Map<CheckpointWriter, Partition> partitions = new HashMap<>();

  /**
   * A value in the log, and the task that writes it again as one record.
   *
   * @param byteCount the estimated length of that record
   * @param tailRewriter merges only the {@linkplain SiteVector#selectTail tail}
   */
  public record Value(
      SiteVector records,
      long byteCount,
      Supplier<CompletableFuture<?>> rewriter,
      Supplier<CompletableFuture<?>> tailRewriter) {
    Value limitToTail() {
      return new Value(records, byteCount, tailRewriter, tailRewriter);
    }
  }

  private record Partition(long structureRevision, Map<Integer, List<Site>> sitesByGroup) {}

  LiveValues(
      EngineContext context,
      VectorStore vectors,
      VectorRepair repair,
      Collection<CheckpointWriter> writers) {
    this.context = context;
    this.vectors = vectors;
    this.repair = repair;
    this.writers = writers;
  }

  /** Frees the memory of deleted tiers. */
  void retainCurrentTiers() {
    partitions.keySet().retainAll(writers);
  }

  /**
   * Returns the size of the used forecasts of {@code group} that are still stored. Their successors
   * follow their deletion, so they count as live.
   */
  long countUsedForecastBytes(int group) {
    long byteCount = 0;
    for (CheckpointWriter writer : writers) {
      for (Site site : listSites(writer, group)) {
        Contribution contribution = writer.getTier().getCounts().getContribution(site);
        byteCount +=
            vectors
                .findForecast(writer.getTier().getId(), site)
                .filter(forecast -> forecast.isObsoleteAt(contribution.state().position()))
                .map(forecast -> forecast.getChanges().countBytes())
                .orElse(0L);
      }
    }
    return byteCount;
  }

  /** Returns the readable values of {@code group}, and has the lost vectors fetched again. */
  List<Value> listValues(int group) {
    List<Value> values = new ArrayList<>();
    for (CheckpointWriter writer : writers) {
      PersistentTier tier = writer.getTier();
      for (Site site : listSites(writer, group)) {
        Contribution contribution = tier.getCounts().getContribution(site);
        if (!vectors.isReadable(contribution.vector())) {
          repair.addLostVector(tier, site);
        } else if (!contribution.vector().isEmpty()) {
          values.add(
              describeValue(
                  tier, contribution.vector(), selector -> mergeVector(writer, site, selector)));
        }
        vectors
            .findForecast(tier.getId(), site)
            .filter(forecast -> !forecast.isObsoleteAt(contribution.state().position()))
            .ifPresent(forecast ->
                values.add(
                    describeValue(
                        tier, forecast.getChanges(), _ -> vectors.moveForecast(forecast))));
      }
    }
    return values;
  }

  private List<Site> listSites(CheckpointWriter writer, int group) {
    TierCounts counts = writer.getTier().getCounts();
    Partition partition = partitions.get(writer);
    if (partition == null || partition.structureRevision() != counts.getStructureRevision()) {
      partition =
          new Partition(
              counts.getStructureRevision(),
              counts.getContributions().keySet().stream()
                  .collect(groupingBy(site -> LogParts.computeGroup(site.getName()))));
      partitions.put(writer, partition);
    }
    return partition.sitesByGroup().getOrDefault(group, List.of());
  }

  /** The replies of a tier in construction have no counts in common, so they merge to their sum. */
  private static Value describeValue(
      PersistentTier tier,
      SiteVector vector,
      Function<UnaryOperator<SiteVector>, CompletableFuture<?>> rewriter) {
    return new Value(
        vector,
        tier.isServing() ? vector.largestChunk().countBytes() : vector.countBytes(),
        () -> rewriter.apply(UnaryOperator.identity()),
        () -> rewriter.apply(SiteVector::selectTail));
  }

  private CompletableFuture<Void> mergeVector(
      CheckpointWriter writer, Site site, UnaryOperator<SiteVector> selector) {
    PersistentTier tier = writer.getTier();
    Contribution contribution = tier.getCounts().getContributions().get(site);
    if (contribution == null || contribution.vector().isEmpty() || !writers.contains(writer)) {
      return CompletableFuture.completedFuture(null);
    }
    return vectors
        .mergePrefix(selector.apply(contribution.vector()))
        .thenComposeAsync(
            merged ->
                writers.contains(writer)
                    ? repair.replaceVector(tier, site, merged)
                    : CompletableFuture.completedFuture(null),
            context.loop());
  }
}
