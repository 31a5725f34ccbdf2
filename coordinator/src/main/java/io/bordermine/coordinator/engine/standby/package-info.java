/**
 * A follower's copy of the tiers, replayed from the reply log.
 *
 * <p>{@code StandbyTiers} applies the records as they arrive and hands the sums to a new leader. A
 * restart takes the same path. Confined to the event loop; workers decode within {@code
 * ReplayBudget}.
 */
package io.bordermine.coordinator.engine.standby;
