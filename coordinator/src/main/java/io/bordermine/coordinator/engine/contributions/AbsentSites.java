package io.bordermine.coordinator.engine.contributions;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.context.Futures;
import io.bordermine.coordinator.engine.counts.AbsentBounds;
import io.bordermine.coordinator.engine.counts.AbsentCohorts;
import io.bordermine.coordinator.engine.counts.AbsentSite;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.SiteReport;
import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.storage.VectorStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the bounds of the sites that lack a version of one tier. A large tier uses its sums
 * where it can. Otherwise it decodes a site's vector once, and keeps it for later steps while the
 * memory budget allows. Confined to the event loop.
 */
public final class AbsentSites {
  /** The decoded vectors of one tier take at most the memory for counts divided by this. */
  private static final int MEMORY_DIVISOR = 5;

  /** A count or a pair of bounds, and a share of the excesses. */
  private static final int DECODED_BYTES_PER_ITEMSET = 12;

  private final EngineContext context;
  private final VectorStore vectors;
  private final TierCounts counts;
  private final Map<Key, Decoder> decoders = new HashMap<>();
  private final Map<PlanVersion, Computation> computations = new HashMap<>();

  /** Caches {@link AbsentCohorts#canBound}, which reads a bit for each itemset. */
  private final Map<Step, Boolean> boundableSteps = new HashMap<>();

  /**
   * Identifies a vector's content, however it is stored. A borrowed one is not in the tier's sums,
   * and thus needs other bounds than an equal one that the tier has subtracted.
   */
  private record Key(Site site, SiteState state, boolean borrowed) {
    Key(Site site, Contribution contribution) {
      this(site, contribution.state(), contribution.otherChain() != null);
    }
  }

  private record Step(long baseId, long targetId) {}

  private record Computation(List<Key> keys, CompletableFuture<AbsentBounds> bounds) {}

  /** Starts {@code task} when a thread first needs its result. */
  private static final class Decoder implements Supplier<CompletableFuture<AbsentSite>> {
    private final Supplier<CompletableFuture<AbsentSite>> task;
    private @Nullable CompletableFuture<AbsentSite> site;

    Decoder(Supplier<CompletableFuture<AbsentSite>> task) {
      this.task = task;
    }

    @Override
    public synchronized CompletableFuture<AbsentSite> get() {
      if (site == null) {
        site = task.get();
      }
      return site;
    }
  }

  AbsentSites(EngineContext context, VectorStore vectors, TierCounts counts) {
    this.context = context;
    this.vectors = vectors;
    this.counts = counts;
  }

  /**
   * Computes bounds that need a vector ahead of their use, unless a computation is running, and
   * returns the running one. While many late sites arrive, one computation for each arrival would
   * exhaust the heap.
   */
  CompletableFuture<?> prepareBounds(PlanVersion version) {
    Computation last = computations.get(version);
    if (last != null && !last.bounds().isDone()) {
      return last.bounds();
    }
    Map<Key, Contribution> absent = selectAbsentSites(version);
    return absent.keySet().stream().anyMatch(key -> needsVector(key, version))
        ? computeBounds(version, absent)
        : CompletableFuture.completedFuture(true);
  }

  /**
   * Starts on the vectors of the unreachable sites, which will lack {@code version}. The sums give
   * no bounds until the other sites have reached it.
   */
  void decodeUnreachableSites(PlanVersion version) {
    Map<Key, Contribution> absent = selectAbsentSites(version);
    absent.keySet().removeIf(key -> !key.site().isUnreachable() || !needsVector(key, version));
    var _ = computeBounds(version, absent);
  }

  /** A small plan's vector decodes in milliseconds, and gives narrower bounds than the sums. */
  boolean needsVector(PlanVersion version, PlanVersion target) {
    return target.size() <= context.tuning().largePlanSize()
        || !boundableSteps.computeIfAbsent(
            new Step(version.id(), target.id()), _ -> AbsentCohorts.canBound(version, target));
  }

  private boolean needsVector(Key key, PlanVersion target) {
    return key.borrowed() || needsVector(key.state().version(), target);
  }

  /** Returns the bounds of the sites that lack {@code version} of the tier's plan. */
  CompletableFuture<AbsentBounds> computeBounds(PlanVersion version) {
    return computeBounds(version, selectAbsentSites(version));
  }

  private Map<Key, Contribution> selectAbsentSites(PlanVersion version) {
    Map<Key, Contribution> absent = new LinkedHashMap<>();
    counts
        .getContributions()
        .forEach((site, contribution) -> {
          if (contribution.lacks(version)) {
            absent.put(new Key(site, contribution), contribution);
          }
        });
    return absent;
  }

  private CompletableFuture<AbsentBounds> computeBounds(
      PlanVersion version, Map<Key, Contribution> absent) {
    List<Key> keys = List.copyOf(absent.keySet());
    Computation computation = computations.get(version);
    if (computation == null || !computation.keys().equals(keys)) {
      computation = new Computation(keys, startComputation(version, absent));
      if (computations.keySet().removeIf(other -> other.isBefore(counts.getSettled()))) {
        boundableSteps.clear();
      }
      computations.put(version, computation);
    }
    return computation.bounds();
  }

  private CompletableFuture<AbsentBounds> startComputation(
      PlanVersion version, Map<Key, Contribution> absent) {
    context.metrics().absentBoundComputations().increment(absent.isEmpty() ? 0 : 1);
    decoders.keySet().removeIf(key -> !isCurrent(key));
    int firstIndex =
        absent.values().stream()
            .mapToInt(contribution -> contribution.getSummedState().version().size())
            .reduce(version.size(), Math::min);
    AbsentBounds bounds = new AbsentBounds(counts.getPlan().getPlan(), version, firstIndex);
    List<Supplier<CompletableFuture<AbsentSite>>> sources = new ArrayList<>();
    AbsentCohorts cohorts = new AbsentCohorts();
    absent.forEach((key, contribution) -> {
      if (!needsVector(key, version)) {
        cohorts.addSite(key.state());
        return;
      }
      Supplier<CompletableFuture<AbsentSite>> task = createTask(contribution);
      if (hasMemoryFor(key, version)) {
        decoders.putIfAbsent(key, new Decoder(task));
      }
      sources.add(Objects.requireNonNullElse(decoders.get(key), task));
    });
    boolean ownsResiduals =
        absent.keySet().stream().allMatch(key -> key.borrowed() || !needsVector(key, version));
    CompletableFuture<?> cohortsAdded =
        cohorts.isEmpty()
            ? CompletableFuture.completedFuture(true)
            : counts.readSums(sums -> {
              cohorts.addTo(bounds, sums, ownsResiduals);
              return true;
            });
    Executor workers = counts.getExecutor();
    CompletableFuture<AbsentBounds> result =
        cohortsAdded
            .thenCompose(_ ->
                Futures.runForEach(
                    sources,
                    computeDecodingConcurrency(context),
                    source -> decodeSite(source).thenAcceptAsync(bounds::addSite, workers)))
            .thenApply(_ -> bounds);
    absent.values().forEach(contribution -> vectors.retainUntil(contribution.vector(), result));
    context.continueWith(result, _ -> {}, _ -> {});
    return result;
  }

  long getByteSize() {
    return DECODED_BYTES_PER_ITEMSET
        * decoders.keySet().stream().mapToLong(key -> key.state().version().size()).sum();
  }

  /** A borrowed vector may be far larger than the {@code target} version. */
  private boolean hasMemoryFor(Key key, PlanVersion target) {
    long itemsetCount =
        Stream.concat(decoders.keySet().stream(), Stream.of(key))
            .mapToLong(kept -> Math.max(target.size(), kept.state().version().size()))
            .sum();
    return itemsetCount <= computeMaxDecodedItemsets(context.tuning().memoryBytes());
  }

  /** Decodes no further vector for a discarded tier. */
  private CompletableFuture<AbsentSite> decodeSite(Supplier<CompletableFuture<AbsentSite>> source) {
    return counts.getFailure().map(CompletableFuture::<AbsentSite>failedFuture).orElseGet(source);
  }

  /** Returns how many vectors are decoded at once, which bounds their heap and their workers. */
  public static int computeDecodingConcurrency(EngineContext context) {
    return Math.ceilDiv(context.runtime().parallelism(), 2);
  }

  /** Returns the total size of the decoded vectors that one tier may keep. */
  public static long computeMaxDecodedItemsets(long memoryBytes) {
    return memoryBytes / MEMORY_DIVISOR / DECODED_BYTES_PER_ITEMSET;
  }

  private Supplier<CompletableFuture<AbsentSite>> createTask(Contribution contribution) {
    Supplier<CompletableFuture<SiteReport>> reader = counts.createReportReader(contribution);
    return () ->
        reader.get().thenApply(report -> new AbsentSite(report, contribution.otherChain() != null));
  }

  private boolean isCurrent(Key key) {
    Contribution current = counts.getContributions().get(key.site());
    return current != null && new Key(key.site(), current).equals(key);
  }
}
