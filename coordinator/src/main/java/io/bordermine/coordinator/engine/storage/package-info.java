/**
 * The append-only log of the sites' replies, which survives a restart and reaches the followers.
 */
package io.bordermine.coordinator.engine.storage;
