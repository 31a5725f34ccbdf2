/**
 * The Java client of the HTTP API. The entry point is {@link
 * io.bordermine.client.BordermineClient}, which is thread-safe and repeats every request whose
 * outcome is unknown.
 */
package io.bordermine.client;
