/**
 * The HTTP server of every process: TLS, authorization, the JSON error format, readiness and
 * metrics. Components add endpoints through {@link io.bordermine.server.Routes}.
 */
package io.bordermine.server;
