package io.bordermine.coordinator.engine.tiers;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.SizeCurve;
import io.bordermine.coordinator.engine.policy.Demand;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads the sizes of the restricted spaces that queries wait for from tiers that include them. */
final class RestrictedCurves {
  /** A demand goes on without its curve after this time, and may still be refused later. */
  private static final Duration MAX_DELAY = Duration.ofMillis(250);

  private final EngineContext context;
  private final Function<SearchSpace, Optional<Tier>> sources;
  private final Map<SearchSpace, Long> deadlines = new HashMap<>();
  private final Map<SearchSpace, SizeCurve> curves = new HashMap<>();

  /** {@code sources} returns the deepest current tier that includes a space and has another. */
  RestrictedCurves(EngineContext context, Function<SearchSpace, Optional<Tier>> sources) {
    this.context = context;
    this.sources = sources;
  }

  Map<SearchSpace, SizeCurve> getCurves() {
    return curves;
  }

  /** Starts reading the missing curves, and returns the demands that need not wait for one. */
  List<Demand> selectReadyDemands(Collection<Demand> demands) {
    Set<SearchSpace> spaces =
        demands.stream()
            .map(Demand::space)
            .filter(SearchSpace::isRestricted)
            .collect(Collectors.toSet());
    deadlines.keySet().retainAll(spaces);
    curves.keySet().retainAll(spaces);
    return demands.stream()
        .filter(demand ->
            !demand.space().isRestricted()
                || deadlines.computeIfAbsent(demand.space(), this::readCurve) <= context.nanoTime()
                || curves.containsKey(demand.space()))
        .toList();
  }

  /** Returns the time until which the demands of {@code space} wait for it. */
  private long readCurve(SearchSpace space) {
    Optional<Tier> source = sources.apply(space);
    source.ifPresent(tier ->
        context.continueWith(
            tier.getCounts()
                .takeAnySnapshot()
                .thenApplyAsync(
                    snapshot -> new SizeCurve(snapshot, space), context.runtime().workers()),
            curve -> curves.put(space, curve),
            _ -> {}));
    return context.nanoTime() + (source.isPresent() ? MAX_DELAY.toNanos() : 0);
  }
}
