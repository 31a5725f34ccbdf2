/**
 * The HTTP interface of {@link io.bordermine.coordinator.QueryEngine}; {@link
 * io.bordermine.coordinator.api.QueryApi} lists the endpoints.
 *
 * <p>Each request blocks its own thread. The engine's event loop only hands answers over, so no
 * client can delay it.
 */
package io.bordermine.coordinator.api;
