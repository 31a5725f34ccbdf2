package io.bordermine.coordinator.engine.context;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** The engine's counters. */
public record EngineMetrics(
    Counter polledItemsets,
    Counter reportedCandidates,
    Counter expansionSteps,
    Counter tierConstructions,
    Counter tierEvictions,
    Counter siteRefreshes,
    Counter deferredReplies,
    Counter heldReplies,
    Counter heldCatchUps,
    Counter driftSummaries,
    Counter driftStepSelections,
    Counter repeatedRequests,
    Counter replyBytes,
    Counter siteVisits,
    Counter decodedVectors,
    Counter absentBoundComputations) {
  public static EngineMetrics register(MeterRegistry registry) {
    return new EngineMetrics(
        registry.counter("bordermine.polled.itemsets"),
        registry.counter("bordermine.reported.candidates"),
        registry.counter("bordermine.expansion.steps"),
        registry.counter("bordermine.tier.constructions"),
        registry.counter("bordermine.tier.evictions"),
        registry.counter("bordermine.site.refreshes"),
        registry.counter("bordermine.deferred.replies"),
        registry.counter("bordermine.held.replies"),
        registry.counter("bordermine.held.catchups"),
        registry.counter("bordermine.drift.summaries"),
        registry.counter("bordermine.drift.step.selections"),
        registry.counter("bordermine.repeated.requests"),
        registry.counter("bordermine.reply.received.bytes"),
        registry.counter("bordermine.site.visits"),
        registry.counter("bordermine.decoded.vectors"),
        registry.counter("bordermine.absent.bound.computations"));
  }
}
