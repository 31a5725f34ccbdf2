/**
 * The coordinators' irreplaceable state: membership, published cut and documents.
 *
 * <p>{@link io.bordermine.coordinator.state.CoordinatorStore} turns requests into entries of a
 * state log, which is a local file with one coordinator and a Raft log with three. {@link
 * io.bordermine.coordinator.state.MembershipService} changes the membership through it.
 */
package io.bordermine.coordinator.state;
