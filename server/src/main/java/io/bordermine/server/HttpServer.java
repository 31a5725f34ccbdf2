package io.bordermine.server;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.HttpResponseException;
import io.javalin.json.JavalinJackson3;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.URI;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** Serves {@link Routes}, {@code /health/ready} and {@code /metrics} on one port. */
public final class HttpServer implements AutoCloseable {
  /** Platform threads, because handlers compute and virtual threads are not preempted. */
  private static final int MAX_THREADS = 2000;

  private final Javalin javalin;
  private final Options options;

  /**
   * Server settings.
   *
   * @param port 0 selects a free port
   * @param notReadyReason returns why the process is not ready, or an empty string when it is
   */
  public record Options(
      String host, int port, PrometheusMeterRegistry metrics, Supplier<String> notReadyReason) {}

  private HttpServer(Options options, Routes routes) {
    this.options = options;
    javalin = Javalin.start(config -> configureJavalin(config, options, routes));
  }

  public static HttpServer start(Options options, Consumer<Routes> registration) {
    Routes routes = new Routes();
    registerProcessRoutes(routes, options);
    registration.accept(routes);
    return new HttpServer(options, routes);
  }

  /** Starts a server without credentials on a free loopback port. */
  public static HttpServer startOnLoopback(Consumer<Routes> registration) {
    var metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    return start(new Options("127.0.0.1", 0, metrics, () -> ""), registration);
  }

  /** Returns the base URL, without a trailing slash. */
  public URI getUrl() {
    return URI.create("http://" + options.host() + ":" + javalin.port());
  }

  @Override
  public void close() {
    javalin.stop();
  }

  private static void registerProcessRoutes(Routes routes, Options options) {
    routes.get(
        "/health/ready",
        Access.PUBLIC,
        context -> {
          String reason = options.notReadyReason().get();
          if (!reason.isEmpty()) {
            throw new BordermineException(ErrorCode.UNAVAILABLE, reason);
          }
          context.json(Map.of("ready", true));
        });
    routes.get(
        "/metrics",
        Access.ANALYST,
        context ->
            context
                .contentType("text/plain; version=0.0.4; charset=utf-8")
                .result(options.metrics().scrape()));
  }

  private static void configureJavalin(JavalinConfig config, Options options, Routes routes) {
    config.startup.showJavalinBanner = false;
    config.startup.showOldJavalinVersionWarning = false;
    config.startup.startupWatcherEnabled = false;
    config.http.compressionStrategy = CompressionStrategy.NONE;
    config.jsonMapper(new JavalinJackson3());
    var threads = new QueuedThreadPool(MAX_THREADS, 4);
    threads.setName("http");
    config.jetty.threadPool = threads;
    config.jetty.host = options.host();
    config.jetty.port = options.port();
    config.routes.exception(Exception.class, ErrorResponses::writeResponse);
    config.routes.exception(HttpResponseException.class, ErrorResponses::writeResponse);
    for (Routes.Route route : routes.toList()) {
      config.routes.addHttpHandler(route.method(), route.path(), route.handler());
    }
  }
}
