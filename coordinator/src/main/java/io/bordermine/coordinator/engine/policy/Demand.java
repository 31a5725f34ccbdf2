package io.bordermine.coordinator.engine.policy;

import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.core.Threshold;

/** A threshold that a query waits for, because no tier has converged at it. */
public record Demand(SearchSpace space, Threshold threshold) {}
