/**
 * Reads requests and writes replies, independently of any endpoint.
 *
 * <p>A handler reads each parameter from {@link
 * io.bordermine.coordinator.api.http.RequestParameters}, or a common group from {@link
 * io.bordermine.coordinator.api.http.QueryParameters}, and then calls {@code rejectUnknownNames},
 * so that a misspelled name is an error. It replies with {@link
 * io.bordermine.coordinator.api.http.JsonReplies}, or with a {@link
 * io.bordermine.coordinator.api.http.JsonLineStream} of answers and heartbeats. {@link
 * io.bordermine.coordinator.api.http.LeaderRouter} and {@link
 * io.bordermine.coordinator.api.http.DocumentRouter} wrap handlers, and redirect what only another
 * coordinator can serve.
 */
package io.bordermine.coordinator.api.http;
