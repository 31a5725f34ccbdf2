package io.bordermine.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;

/** Serves the {@linkplain Routes#addDirect direct routes}, and passes other requests to Javalin. */
final class DirectRouter extends Handler.Wrapper {
  private final List<Target> targets;
  private final RequestGuard guard;
  private final RequestLatencies latencies;

  private record Target(Routes.Endpoint endpoint, String[] segments, JsonExchange.Handler handler) {
    /** Returns the path parameters, or null if the request is for another endpoint. */
    @Nullable Map<String, String> matchRequest(Request request) {
      if (!request.getMethod().equals(endpoint.method())) {
        return null;
      }
      // Like Javalin, this ignores a trailing slash and decodes each segment by itself.
      String path = request.getHttpURI().getPath();
      String[] actual =
          path.substring(0, path.length() - (path.endsWith("/") ? 1 : 0)).split("/", -1);
      if (actual.length != segments.length) {
        return null;
      }
      Map<String, String> parameters = new HashMap<>();
      for (int index = 0; index < segments.length; index++) {
        String segment = segments[index];
        if (segment.startsWith("{") && !actual[index].isEmpty()) {
          parameters.put(
              segment.substring(1, segment.length() - 1),
              URLDecoder.decode(actual[index].replace("+", "%2B"), UTF_8));
        } else if (!segment.equals(actual[index])) {
          return null;
        }
      }
      return parameters;
    }
  }

  DirectRouter(Routes routes, RequestGuard guard, RequestLatencies latencies) {
    this.guard = guard;
    this.latencies = latencies;
    targets =
        routes.getDirectHandlers().entrySet().stream()
            .map(route ->
                new Target(route.getKey(), route.getKey().path().split("/", -1), route.getValue()))
            .toList();
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) throws Exception {
    // Jetty accepts this escape, on which the decoders of both routers fail.
    if (String.valueOf(request.getHttpURI().getPath()).contains("%u")) {
      var exchange = new JsonExchange(request, response, Map.of());
      guard.addResponseHeaders(request, response.getHeaders()::put);
      exchange.setError(Requests.createEncodingError("path", request.getHttpURI().getPath()));
      exchange.sendReply();
      callback.succeeded();
      return true;
    }
    for (Target target : targets) {
      Map<String, String> parameters = target.matchRequest(request);
      if (parameters != null) {
        try {
          serveRequest(target, request, response, parameters);
          callback.succeeded();
        } catch (IOException e) {
          callback.failed(new Request.Handler.AbortException(e));
        }
        return true;
      }
    }
    return super.handle(request, response, callback);
  }

  private void serveRequest(
      Target target, Request request, Response response, Map<String, String> parameters)
      throws IOException {
    long startNanos = System.nanoTime();
    var exchange = new JsonExchange(request, response, parameters);
    guard.addResponseHeaders(request, response.getHeaders()::put);
    try {
      guard.runIfAdmitted(
          request,
          target.endpoint.access(),
          parameters,
          token -> {
            exchange.setToken(token);
            target.handler.handleRequest(exchange);
          });
    } catch (Exception | Error failure) {
      exchange.setError(failure);
    }
    latencies.recordLatency(target.endpoint, response.getStatus(), System.nanoTime() - startNanos);
    exchange.sendReply();
  }
}
