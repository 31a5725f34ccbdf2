/** Keeps each site's replies on disk, where they survive a restart and reach the followers. */
package io.bordermine.coordinator.engine.storage;
