/**
 * Presents a few real sites to real coordinators as hundreds or thousands; see
 * benchmarks/README.md.
 */
package io.bordermine.benchmarks.multiplied;
