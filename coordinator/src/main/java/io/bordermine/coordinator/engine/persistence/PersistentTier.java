package io.bordermine.coordinator.engine.persistence;

import io.bordermine.coordinator.engine.contributions.TierCounts;
import io.bordermine.coordinator.engine.sites.Call;

/** The part of a tier that is kept in the reply log. */
public interface PersistentTier {
  long getId();

  TierDescription describe();

  TierCounts getCounts();

  boolean isServing();

  /** Returns how requests that make a site scan its window are routed. */
  Call.Routing getScanRouting();
}
