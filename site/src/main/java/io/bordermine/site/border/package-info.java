/**
 * The site's half of the mining protocol.
 *
 * <p>{@link io.bordermine.site.border.BorderService} receives requests on the site's event loop.
 * {@code PlanRegistry} keeps one {@code LocalCounts} for each plan in use and schedules the work on
 * it. {@code LocalCounts} is the maintained border: it moves between log positions by counting only
 * the batches between them, and scans the {@code Window} only for new candidates or when the bound
 * on its implicit candidates would pass the quota.
 */
package io.bordermine.site.border;
