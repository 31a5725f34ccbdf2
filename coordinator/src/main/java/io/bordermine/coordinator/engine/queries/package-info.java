/** Answers queries, counts and watches from the tiers. Confined to the event loop. */
package io.bordermine.coordinator.engine.queries;
