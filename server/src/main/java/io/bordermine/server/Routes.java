package io.bordermine.server;

import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects the endpoints of a server. Each request has its own thread, so a handler may block. To
 * stream, write to {@code context.res().getOutputStream()} and flush. To fail before the first
 * flush, throw {@link io.bordermine.core.BordermineException}.
 */
public final class Routes {
  private final List<Route> routes = new ArrayList<>();

  /** One endpoint. {@code path} uses Javalin's syntax, such as {@code /v1/sites/{site}/log}. */
  public record Route(HandlerType method, String path, Access access, Handler handler) {}

  public void get(String path, Access access, Handler handler) {
    routes.add(new Route(HandlerType.GET, path, access, handler));
  }

  public void post(String path, Access access, Handler handler) {
    routes.add(new Route(HandlerType.POST, path, access, handler));
  }

  public void put(String path, Access access, Handler handler) {
    routes.add(new Route(HandlerType.PUT, path, access, handler));
  }

  public void delete(String path, Access access, Handler handler) {
    routes.add(new Route(HandlerType.DELETE, path, access, handler));
  }

  public List<Route> toList() {
    return List.copyOf(routes);
  }
}
