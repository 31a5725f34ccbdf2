package io.bordermine.server;

import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Collects the endpoints of a server. Each request has its own thread, so a handler may block. To
 * stream, write to {@code context.res().getOutputStream()} and flush. To fail before the first
 * flush, throw {@link io.bordermine.core.BordermineException}.
 */
public final class Routes {
  private final Map<Endpoint, Handler> handlers = new LinkedHashMap<>();
  private final Map<Endpoint, JsonExchange.Handler> directHandlers = new LinkedHashMap<>();

  /** {@code path} uses Javalin's syntax, such as {@code /v1/sites/{site}/log}. */
  record Endpoint(String method, String path, Access access) {}

  /** A handler that is also told of the requests whose token lacks its access. */
  public interface DenialListener extends Handler {
    void onDenied(Context context);
  }

  public void get(String path, Access access, Handler handler) {
    handlers.put(new Endpoint("GET", path, access), handler);
  }

  public void post(String path, Access access, Handler handler) {
    handlers.put(new Endpoint("POST", path, access), handler);
  }

  public void put(String path, Access access, Handler handler) {
    handlers.put(new Endpoint("PUT", path, access), handler);
  }

  public void delete(String path, Access access, Handler handler) {
    handlers.put(new Endpoint("DELETE", path, access), handler);
  }

  /**
   * Adds an endpoint that bypasses Javalin and the servlet layer, which cost more than a small
   * write does; see journal/measurements/small-batch-cost.md.
   */
  public void addDirect(String method, String path, Access access, JsonExchange.Handler handler) {
    directHandlers.put(new Endpoint(method, path, access), handler);
  }

  Map<Endpoint, Handler> getHandlers() {
    return handlers;
  }

  Map<Endpoint, JsonExchange.Handler> getDirectHandlers() {
    return directHandlers;
  }
}
