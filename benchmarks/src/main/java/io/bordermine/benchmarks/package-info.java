/**
 * Benchmarks that need no package of their own, and shared measurements. See benchmarks/README.md.
 */
package io.bordermine.benchmarks;
