package io.bordermine.server;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.EndPoint;

/** Operations on a request that Javalin does not provide. */
public final class Requests {
  private Requests() {}

  /** Returns the socket on which the request arrived. */
  public static EndPoint getEndPoint(Context context) {
    return ServletContextRequest.getServletContextRequest(context.req())
        .getServletChannel()
        .getEndPoint();
  }

  /** Makes the client repeat the request at {@code baseUrl}, which has no trailing slash. */
  public static void redirectRequest(Context context, String baseUrl) {
    String query = context.queryString() == null ? "" : "?" + context.queryString();
    context.redirect(baseUrl + context.path() + query, HttpStatus.TEMPORARY_REDIRECT);
  }
}
