/**
 * The tiers. Each is a chain of plan versions in which every site stands at its own version and
 * position. {@code TierManager} owns their lifecycle. All classes are confined to the event loop.
 */
package io.bordermine.coordinator.engine.tiers;
