/**
 * Keeps an analyst token from learning about fewer than {@code minDisclosedCount} baskets.
 *
 * <p>Endpoints ask {@link io.bordermine.coordinator.api.disclosure.DisclosurePolicy} before and
 * after they count. It refuses a scope if {@link
 * io.bordermine.coordinator.api.disclosure.ScopeIsolation} finds that sums and differences of
 * permitted scopes could isolate a few baskets, and it returns the mask for small counts. {@link
 * io.bordermine.coordinator.api.disclosure.SiteCountMask} also hides the counts of sites that a
 * total would reveal. {@link io.bordermine.coordinator.api.disclosure.SavedScopes} applies the same
 * checks to an administrator's results, and {@link
 * io.bordermine.coordinator.api.disclosure.AuditLog} records each request for counts.
 *
 * <p>Every field of a scope narrows the baskets, so a new field must enter these checks.
 */
package io.bordermine.coordinator.api.disclosure;
