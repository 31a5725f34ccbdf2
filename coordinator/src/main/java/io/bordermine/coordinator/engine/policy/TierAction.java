package io.bordermine.coordinator.engine.policy;

import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Threshold;

/** A decision of the policy. */
public sealed interface TierAction {
  /** Builds a tier from the empty plan. */
  record Create(SearchSpace space, double support, boolean countedAhead) implements TierAction {}

  /** Builds a tier from the counts of another, at a lower support or for some of its sites. */
  record Fork(long parentId, SearchSpace space, double support, boolean countedAhead)
      implements TierAction {}

  /** Takes a tier's next step, toward the {@code threshold} that a query waits for. */
  record GrowForQuery(long tierId, Threshold threshold) implements TierAction {}

  /** Takes a tier's next step toward its own support, with the margin or only the early polls. */
  record GrowInBackground(long tierId, boolean withMargin) implements TierAction {}

  /** Brings a tier up to date, and with it its statistics. */
  record Refresh(long tierId) implements TierAction {}

  /** Ends the queries that wait for {@code demand}. */
  record Refuse(Demand demand, BordermineException error) implements TierAction {}

  /** Keeps a tier warm only for a higher {@code support}. */
  record RaiseSupport(long tierId, double support) implements TierAction {}

  /** Closes a tier. */
  record Discard(long tierId, String reason) implements TierAction {}
}
