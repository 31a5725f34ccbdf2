/**
 * Measures one site's border maintenance. The results are in
 * journal/decisions/border-maintenance.md.
 */
package io.bordermine.benchmarks.border;
