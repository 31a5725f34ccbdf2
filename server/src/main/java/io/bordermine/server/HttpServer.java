package io.bordermine.server;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.security.Loopback;
import io.bordermine.runtime.security.Token;
import io.bordermine.runtime.transport.ConnectionLimit;
import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.ExceptionHandler;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpResponseException;
import io.javalin.json.JavalinJackson3;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.LocalConnector;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;

/** Serves {@link Routes}, {@code /health} and {@code /metrics} on one port. */
public final class HttpServer implements AutoCloseable {
  /** Platform threads, because handlers compute and virtual threads are not preempted. */
  private static final int MAX_THREADS = 3500;

  /** Reads a 10-minute batch in two system calls; Jetty's default of 8 KiB takes nine. */
  private static final int INPUT_BUFFER_BYTES = 64 << 10;

  /** Holds a list of 1,000 sites or items in a URL, unlike Jetty's default of 8 KiB. */
  static final int MAX_REQUEST_HEADER_BYTES = 32 << 10;

  private static final int NO_PORT = -1;
  private static final int ACCEPT_QUEUE_SIZE = 1024;
  private static final String ROUTE_ATTRIBUTE = "bordermine.route";

  private final Options options;
  private final Routes routes = new Routes();
  private final RequestLatencies latencies;
  private final ConnectionLimit<EndPoint> connections;
  private final RequestGuard guard;
  private final Javalin javalin;

  /**
   * Server settings.
   *
   * @param port 0 selects a free port
   * @param credentials enable TLS and tokens; without them {@code host} must be a loopback address
   * @param trustedOrigins the other servers whose pages may call this one
   * @param notReadyReason returns why the process is not ready, or an empty string when it is
   */
  public record Options(
      String clusterId,
      String host,
      int port,
      @Nullable Credentials credentials,
      List<URI> trustedOrigins,
      PrometheusMeterRegistry metrics,
      Supplier<String> notReadyReason) {
    public Options {
      if (credentials == null) {
        Loopback.requireLoopback(host);
      }
    }
  }

  public HttpServer(Options options, Consumer<Routes> registration) {
    this(options, registration, ConnectionLimit.computeCapacity());
  }

  HttpServer(Options options, Consumer<Routes> registration, int maxConnectionCount) {
    this.options = options;
    connections = new ConnectionLimit<>(maxConnectionCount, EndPoint::close);
    routes.get("/health/live", Access.PUBLIC, context -> context.json(Map.of("live", true)));
    routes.get("/health/ready", Access.PUBLIC, this::serveReadiness);
    routes.get("/metrics", Access.MONITORING, this::serveMetrics);
    routes.get("/v1/endpoints", Access.MONITORING, this::serveEndpoints);
    registration.accept(routes);
    Gauge.builder("bordermine.ready", () -> options.notReadyReason().get().isEmpty() ? 1 : 0)
        .register(options.metrics());
    latencies = new RequestLatencies(options.metrics());
    guard = new RequestGuard(options.credentials(), options.trustedOrigins(), connections);
    javalin = Javalin.start(this::configureJavalin);
    Server server = javalin.jettyServer().server();
    initializeJavalin(server);
    server.getBeans(ServerConnector.class).forEach(connector -> connector.setAccepting(true));
    guard.abortRevokedRequests(server.getScheduler());
  }

  /** Starts a server without credentials on a free loopback port. */
  public static HttpServer startOnLoopback(Consumer<Routes> registration) {
    return startWithoutCredentials(0, registration);
  }

  /** Starts a server without credentials that only {@link #sendLocalRequest} reaches. */
  public static HttpServer startWithoutPort(Consumer<Routes> registration) {
    return startWithoutCredentials(NO_PORT, registration);
  }

  private static HttpServer startWithoutCredentials(int port, Consumer<Routes> registration) {
    var metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    return new HttpServer(
        new Options("", "127.0.0.1", port, null, List.of(), metrics, () -> ""), registration);
  }

  /** Returns the whole HTTP response to {@code request}. The server must have no port. */
  public String sendLocalRequest(String request, Duration timeout) throws Exception {
    var connector = (LocalConnector) javalin.jettyServer().server().getConnectors()[0];
    return Objects.requireNonNullElse(
        connector.getResponse(request, timeout.toMillis(), TimeUnit.MILLISECONDS), "");
  }

  /** Returns the base URL, without a trailing slash. */
  public URI getUrl() {
    String scheme = options.credentials() == null ? "http" : "https";
    return URI.create(scheme + "://" + options.host() + ":" + javalin.port());
  }

  @Override
  public void close() {
    javalin.stop();
  }

  /** Javalin initializes shared state in its first request, without synchronization. */
  private static void initializeJavalin(Server server) {
    var connector = new LocalConnector(server);
    try {
      connector.start();
      connector.getResponse("GET /absent HTTP/1.0\r\n\r\n");
      connector.stop();
    } catch (Exception e) {
      throw new IllegalStateException("the HTTP server's initialization request failed", e);
    }
  }

  private void serveReadiness(Context context) {
    String reason = options.notReadyReason().get();
    if (!reason.isEmpty()) {
      throw new BordermineException(ErrorCode.UNAVAILABLE, reason);
    }
    context.json(Map.of("ready", true, "clusterId", options.clusterId()));
  }

  private void serveMetrics(Context context) {
    context
        .contentType("text/plain; version=0.0.4; charset=utf-8")
        .result(options.metrics().scrape());
  }

  private void serveEndpoints(Context context) {
    context.json(
        Stream.concat(
                routes.getHandlers().keySet().stream(),
                routes.getDirectHandlers().keySet().stream())
            .toList());
  }

  private void configureJavalin(JavalinConfig config) {
    config.startup.showJavalinBanner = false;
    config.startup.showOldJavalinVersionWarning = false;
    config.startup.startupWatcherEnabled = false;
    config.http.compressionStrategy = CompressionStrategy.NONE;
    config.jsonMapper(new JavalinJackson3());
    var threads = new QueuedThreadPool(MAX_THREADS, 4);
    threads.setName("http");
    config.jetty.threadPool = threads;
    config.jetty.addConnector(this::createConnector);
    config.jetty.modifyServer(
        server -> server.insertHandler(new DirectRouter(routes, guard, latencies)));
    config.jetty.modifyServer(server -> server.setErrorHandler(new ProtocolErrorHandler()));
    config.requestLogger.http(this::recordLatency);
    configureRoutes(config.routes);
  }

  private void configureRoutes(RoutesConfig config) {
    ExceptionHandler<Exception> errorHandler =
        (failure, context) -> {
          ErrorResponses.writeResponse(failure, context);
          addResponseHeaders(context);
        };
    config.exception(Exception.class, errorHandler);
    config.exception(HttpResponseException.class, errorHandler);
    config.options("*", this::addResponseHeaders);
    routes
        .getHandlers()
        .forEach((endpoint, handler) -> {
          Handler guarded = context -> serveRequest(context, endpoint, handler);
          config.addHttpHandler(
              HandlerType.findOrCreate(endpoint.method()), endpoint.path(), guarded);
          if (endpoint.method().equals("GET")) {
            // Javalin would answer HEAD with 200, without the guard and the handler.
            config.addHttpHandler(HandlerType.HEAD, endpoint.path(), guarded);
          }
        });
  }

  private void serveRequest(Context context, Routes.Endpoint endpoint, Handler handler)
      throws Exception {
    context.attribute(ROUTE_ATTRIBUTE, endpoint);
    addResponseHeaders(context);
    try {
      guard.runIfAdmitted(
          Requests.getJettyRequest(context),
          endpoint.access(),
          context.pathParamMap(),
          new RequestGuard.Action() {
            @Override
            public void run(@Nullable Token token) throws Exception {
              context.attribute(Requests.TOKEN_ATTRIBUTE, token);
              handler.handle(context);
            }

            @Override
            public void onDenied(Token token) {
              context.attribute(Requests.TOKEN_ATTRIBUTE, token);
              if (handler instanceof Routes.DenialListener listener) {
                listener.onDenied(context);
              }
            }
          });
    } catch (Error e) {
      // Javalin would end a committed response normally, and send an empty 500 otherwise.
      throw new IllegalStateException(e);
    }
  }

  private void addResponseHeaders(Context context) {
    guard.addResponseHeaders(Requests.getJettyRequest(context), context::header);
  }

  private Connector createConnector(Server server, HttpConfiguration http) {
    SslContextFactory.Server tls = null;
    Credentials credentials = options.credentials();
    if (credentials != null) {
      tls = new SslContextFactory.Server();
      tls.setSslContext(credentials.getSslContext());
      http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    }
    // Jetty's header cache takes 100 KB for each connection.
    http.setHeaderCacheSize(0);
    http.setHeaderCacheCaseSensitive(true);
    http.addCustomizer((request, _) -> {
      if (request.getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_1_1) {
        request.addHttpStreamWrapper(ChunkingStream::new);
      }
      return request;
    });
    http.setInputBufferSize(INPUT_BUFFER_BYTES);
    http.setRequestHeaderSize(MAX_REQUEST_HEADER_BYTES);
    // The Location of a redirect repeats the URL.
    http.setMaxResponseHeaderSize(2 * MAX_REQUEST_HEADER_BYTES);
    var factory = new HttpConnectionFactory(http);
    factory.addEventListener(
        new Connection.Listener() {
          @Override
          public void onOpened(Connection connection) {
            connections.addConnection(connection.getEndPoint());
          }

          @Override
          public void onClosed(Connection connection) {
            connections.removeConnection(connection.getEndPoint());
          }
        });
    if (options.port() == NO_PORT) {
      return new LocalConnector(server, factory);
    }
    var connector = new ServerConnector(server, tls, factory);
    connector.setHost(options.host());
    connector.setPort(options.port());
    connector.setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
    connector.setAccepting(false);
    return connector;
  }

  private void recordLatency(Context context, Float millis) {
    Routes.Endpoint endpoint = context.attribute(ROUTE_ATTRIBUTE);
    if (endpoint != null) {
      latencies.recordLatency(endpoint, context.statusCode(), (long) (millis * 1e6));
    }
  }
}
