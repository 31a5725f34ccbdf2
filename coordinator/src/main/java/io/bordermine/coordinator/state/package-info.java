/**
 * The coordinators' irreplaceable state: membership, published cut and item catalog.
 *
 * <p>{@link io.bordermine.coordinator.state.CoordinatorStore} turns requests into entries of a
 * state log, which is a local file with one coordinator and a Raft log with three. The attachments
 * of documents are files outside that log.
 */
package io.bordermine.coordinator.state;
