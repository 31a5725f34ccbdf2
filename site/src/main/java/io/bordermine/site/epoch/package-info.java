/**
 * Decides which nodes of a site hold its copies. {@link io.bordermine.site.epoch.EpochState} has
 * every transition.
 *
 * <p>An <em>epoch</em> names a primary, a replica and at most one spare process, its
 * <em>voters</em>, and the machines that are its <em>members</em>. A restarted process is no voter,
 * because its disk may be old. Two voters start the next epoch by a <em>succession</em>. Without
 * two voters, a <em>survey</em> of all members does. See journal/decisions/site-epochs.md.
 *
 * <p>The package uses no disk, network, clock or thread, so a test can run any schedule of events.
 */
package io.bordermine.site.epoch;
