/**
 * Seeded baskets of a grocery chain. {@link io.bordermine.workload.generator.Chain} is the entry
 * point; it is immutable, and each batch is a pure function of the chain and a {@link
 * io.bordermine.workload.generator.BatchKey}.
 */
package io.bordermine.workload.generator;
