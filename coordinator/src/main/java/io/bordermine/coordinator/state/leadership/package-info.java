/** One period of leadership: its log entries, and which sites' published positions it knows. */
package io.bordermine.coordinator.state.leadership;
