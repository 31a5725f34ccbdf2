/**
 * Each site's contribution to one tier, and the sums of all of them.
 *
 * <p>{@code SiteAdvancer} requests the replies that move a site to the newest plan version and its
 * verified position. {@code TierCounts} records them and takes snapshots. Its methods run on the
 * event loop, and {@code SumsQueue} orders the workers' access to the sums, so a reply counts as
 * applied once it is queued.
 */
package io.bordermine.coordinator.engine.contributions;
