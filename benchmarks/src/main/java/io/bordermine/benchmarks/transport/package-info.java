/** Measurements of the node transport on loopback. */
package io.bordermine.benchmarks.transport;
