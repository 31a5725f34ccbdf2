/** Measures the path from the engine's answer to the client's last byte. */
package io.bordermine.benchmarks.delivery;
