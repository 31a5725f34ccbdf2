/**
 * The coordinator's half of the mining protocol. {@link
 * io.bordermine.coordinator.engine.MiningEngine} is the entry point.
 *
 * <p>A query probes every site for its committed position, waits until a tier has counted up to
 * those positions, and is exact if the tier bounds all untracked itemsets below its threshold.
 * Otherwise it waits for an expansion. All state is confined to the event loop; workers see only
 * snapshots, or a tier that an expansion owns.
 */
package io.bordermine.coordinator.engine;
