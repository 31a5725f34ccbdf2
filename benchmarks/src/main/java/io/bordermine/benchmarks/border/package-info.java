/** Measures one site's border maintenance. The results are in journal/border-maintenance.md. */
package io.bordermine.benchmarks.border;
