/**
 * The maintained border of each plan version. {@code PlanRegistry} keeps one {@code LocalCounts}
 * for each version in use. That moves between log positions by counting only the batches between
 * them, and scans the window only for new candidates, or when the bound on its implicit candidates
 * would pass the quota.
 */
package io.bordermine.site.border.plans;
