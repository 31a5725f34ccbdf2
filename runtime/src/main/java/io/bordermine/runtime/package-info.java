/**
 * The clock, executors, disk and network that protocol code runs on. The subpackages implement them
 * for real processes, and the {@code simulation} module implements them deterministically.
 */
package io.bordermine.runtime;
