/**
 * Turns a retained result into the rows of a reply, within the limits on memory and cores.
 *
 * <p>A {@link io.bordermine.coordinator.api.delivery.PageRequest} names the rows, their order and
 * their format. A request opens a session of the {@link
 * io.bordermine.coordinator.api.delivery.ResultWorkspace}, which reserves memory for what it
 * returns until it is closed. Rows in their stored order are read block by block. Any other filter
 * or order needs the whole table, which the workspace caches, with its {@link
 * io.bordermine.coordinator.api.delivery.SortedRows}, while an analyst browses it.
 *
 * <p>The workspace is thread-safe. A session belongs to its request's thread.
 */
package io.bordermine.coordinator.api.delivery;
