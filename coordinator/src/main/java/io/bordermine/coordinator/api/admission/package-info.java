/**
 * Shares the coordinator's memory and cores among clients, so that overload ends in a quick {@code
 * OVERLOADED} and never exhausts the heap.
 *
 * <p>A {@link io.bordermine.coordinator.api.admission.ClientConnection} identifies the client of a
 * request, and detects that it has stalled or disconnected. A {@link
 * io.bordermine.coordinator.api.admission.ResourceLimit} bounds a quantity, such as concurrent
 * requests or bytes; {@link io.bordermine.coordinator.api.admission.RequestMemory} charges a
 * request's parameters to one. {@link io.bordermine.coordinator.api.admission.FairScheduler} grants
 * turns on the cores in round-robin order of the clients, and {@link
 * io.bordermine.coordinator.api.admission.BacklogLimit} delays the large results of a client with a
 * long queue.
 *
 * <p>Limits and schedulers are thread-safe. A reservation belongs to its request's thread.
 */
package io.bordermine.coordinator.api.admission;
