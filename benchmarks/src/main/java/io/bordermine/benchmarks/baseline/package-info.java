/**
 * Count Distribution and FDM, the baselines for cross-site traffic. They run in one process on the
 * generated workloads, and their messages pass through the product's codec.
 */
package io.bordermine.benchmarks.baseline;
