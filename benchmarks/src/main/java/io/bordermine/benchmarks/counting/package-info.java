/** Benchmarks of the counting kernel, alone and against other miners. */
package io.bordermine.benchmarks.counting;
