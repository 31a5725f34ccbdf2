/**
 * The HTTP interface of {@link io.bordermine.coordinator.QueryEngine}. {@link
 * io.bordermine.coordinator.api.QueryApi} lists the routes, and connects these packages, each of
 * which depends only on earlier ones:
 *
 * <ol>
 *   <li>{@code admission}: whether and when a request gets memory and cores
 *   <li>{@code http}: parameters, JSON replies and redirects
 *   <li>{@code documents}: the catalog and the site groups, and the scopes that refer to them
 *   <li>{@code disclosure}: what an analyst token may see
 *   <li>{@code delivery}: filtering, paging and encoding of results
 *   <li>{@code endpoints}: the analysts' requests
 *   <li>{@code administration}: the operators' requests
 * </ol>
 *
 * <p>Each request blocks its own thread. The engine's event loop only hands answers over, so no
 * client can delay it.
 */
package io.bordermine.coordinator.api;
