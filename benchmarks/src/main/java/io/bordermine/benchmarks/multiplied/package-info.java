/**
 * Presents a few real sites to real coordinators as hundreds or thousands; see
 * docs/multiplied-sites.md.
 */
package io.bordermine.benchmarks.multiplied;
