package io.bordermine.cli.node;

import io.bordermine.server.Routes;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What the started components of a role give to the HTTP server.
 *
 * @param notReadyReason returns an empty string once the process has caught up
 */
record RoleServices(Consumer<Routes> routes, Supplier<String> notReadyReason) {}
