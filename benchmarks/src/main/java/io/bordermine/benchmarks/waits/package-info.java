/**
 * Shows where the time of a run went; {@link io.bordermine.benchmarks.waits.WaitReport} runs it.
 */
package io.bordermine.benchmarks.waits;
