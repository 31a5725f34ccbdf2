/**
 * Coded baskets and the counting kernel.
 *
 * <p>A {@link io.bordermine.counting.BasketBatch} is stored as an off-heap {@link
 * io.bordermine.counting.Segment}. One depth-first search over any list of segments serves {@link
 * io.bordermine.counting.PlanCounter}, which follows a plan, and {@link
 * io.bordermine.counting.ItemsetMiner}, which follows a threshold. Builders belong to one thread;
 * all other public types are thread-safe.
 */
package io.bordermine.counting;
