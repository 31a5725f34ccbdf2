/**
 * Extends a tier's plan, one step at a time.
 *
 * <p>{@code Growth} is the state machine of a step: plan it, reserve its memory, let the sites
 * count it, and settle the new version once {@code SoftBarrier} is passed. Confined to the event
 * loop.
 */
package io.bordermine.coordinator.engine.growth;
