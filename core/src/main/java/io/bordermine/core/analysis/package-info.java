/**
 * Analysis of a mined result: filters, closed and maximal itemsets, top-k, association rules and
 * differences between results. The HTTP API and {@code mine} share it.
 *
 * <p>Start from {@link io.bordermine.core.analysis.FrequentItemsets#selectAll()}. All public types
 * are thread-safe.
 */
package io.bordermine.core.analysis;
