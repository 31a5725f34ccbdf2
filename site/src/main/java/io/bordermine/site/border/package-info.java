/**
 * The site's half of the mining protocol. {@link io.bordermine.site.border.BorderService} receives
 * requests on the site's event loop, and {@code TaskRunner} computes each kind of reply. They use
 * {@code plans}, which keeps {@code counters} current from {@code baskets} within the process's
 * {@code resources}. See site/README.md.
 */
package io.bordermine.site.border;
