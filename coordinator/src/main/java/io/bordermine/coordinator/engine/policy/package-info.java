/**
 * Decides which tiers to create, grow and discard, as a pure function of their state and the
 * demand.
 */
package io.bordermine.coordinator.engine.policy;
