package io.bordermine.cli.ingest;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** Forwards HTTP requests, and runs a task just before one of the PUT requests. */
final class InterceptingProxy implements AutoCloseable {
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final URI target;
  private final AtomicInteger remainingWrites;
  private final AtomicInteger maxBodyBytes = new AtomicInteger();
  private final Runnable task;
  private final List<String> methods = new CopyOnWriteArrayList<>();
  private volatile boolean taskCompleted;
  private volatile Predicate<String> unavailablePaths = _ -> false;

  /** The first PUT request has the {@code writeNumber} 1. */
  InterceptingProxy(URI target, int writeNumber, Runnable task) throws IOException {
    this.target = target;
    this.task = task;
    remainingWrites = new AtomicInteger(writeNumber);
    server.createContext("/", this::forwardRequest);
    server.setExecutor(threads);
    server.start();
  }

  URI getUrl() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  /** Returns the methods of all requests so far. */
  List<String> getMethods() {
    return methods;
  }

  /** Replies with 503 to the requests whose path and query match {@code predicate}. */
  void setUnavailablePaths(Predicate<String> predicate) {
    unavailablePaths = predicate;
  }

  int getMaxBodyBytes() {
    return maxBodyBytes.get();
  }

  boolean hasRunTask() {
    return taskCompleted;
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    methods.add(exchange.getRequestMethod());
    try (exchange) {
      if (unavailablePaths.test(exchange.getRequestURI().toString())) {
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_UNAVAILABLE, -1);
        return;
      }
      byte[] body = exchange.getRequestBody().readAllBytes();
      maxBodyBytes.accumulateAndGet(body.length, Math::max);
      HttpRequest.Builder request =
          HttpRequest.newBuilder(target.resolve(exchange.getRequestURI()))
              .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
      String contentType = exchange.getRequestHeaders().getFirst("Content-Type");
      if (contentType != null) {
        request.header("Content-Type", contentType);
      }
      if (exchange.getRequestMethod().equals("PUT") && remainingWrites.decrementAndGet() == 0) {
        task.run();
        taskCompleted = true;
      }
      HttpResponse<byte[]> response =
          client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()).join();
      exchange.sendResponseHeaders(response.statusCode(), 0);
      exchange.getResponseBody().write(response.body());
    }
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
    client.shutdownNow();
  }
}
