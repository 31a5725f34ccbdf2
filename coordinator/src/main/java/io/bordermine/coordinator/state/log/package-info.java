/**
 * The state log's interface, its implementation for one coordinator, and the proof that a disk is
 * current.
 */
package io.bordermine.coordinator.state.log;
