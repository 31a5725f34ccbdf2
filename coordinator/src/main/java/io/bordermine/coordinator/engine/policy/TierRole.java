package io.bordermine.coordinator.engine.policy;

import io.bordermine.coordinator.engine.counts.SearchSpace;

/** Why a tier exists. That decides who builds, refreshes and evicts it. */
public enum TierRole {
  /** A rung of the default scope's ladder. Count-ahead builds and keeps it. */
  RUNG,
  /** A query of the default scope asked for it. Its build outlives that query. */
  LOWERED,
  /** It has a scope or a restriction, and works only while a query or a watch uses it. */
  SCOPED;

  public static TierRole of(SearchSpace space, boolean countedAhead) {
    if (!space.equals(SearchSpace.DEFAULT)) {
      return SCOPED;
    }
    return countedAhead ? RUNG : LOWERED;
  }
}
