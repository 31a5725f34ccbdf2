/** Keeps frequent sets current through drift summaries, without all their counts. */
package io.bordermine.coordinator.engine.monitor;
