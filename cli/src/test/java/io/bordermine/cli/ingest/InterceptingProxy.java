package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.bordermine.core.ErrorCode;
import java.io.IOException;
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
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Forwards HTTP requests, and runs a task just before one of the writes. */
final class InterceptingProxy implements AutoCloseable {
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final URI target;
  private final AtomicInteger remainingWrites;
  private final Runnable task;
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private final List<HttpRequest> delayedRequests = new CopyOnWriteArrayList<>();
  private volatile Predicate<String> delayPredicate = _ -> false;
  private volatile BiConsumer<String, String> observer = (_, _) -> {};
  private volatile boolean taskCompleted;
  private volatile Predicate<String> failingRequests = _ -> false;
  private volatile ErrorCode errorCode = ErrorCode.UNAVAILABLE;
  private volatile String errorMessage = "injected";

  InterceptingProxy(URI target) throws IOException {
    this(target, 0, () -> {});
  }

  /** The first write has the {@code writeNumber} 1. */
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

  /** Returns the method, path and query of all requests so far. */
  List<String> getRequests() {
    return requests;
  }

  /** Replies with {@code code} to the requests whose method, path and query match. */
  void setFailingRequests(ErrorCode code, Predicate<String> predicate) {
    errorCode = code;
    failingRequests = predicate;
  }

  /** Passes the method, path and query of each request, and its body, before any failure. */
  void setObserver(BiConsumer<String, String> requestObserver) {
    observer = requestObserver;
  }

  void setErrorMessage(String message) {
    errorMessage = message;
  }

  /** Closes the connection of each matching request, and keeps the request as a network may. */
  void setDelayedRequests(Predicate<String> predicate) {
    delayPredicate = predicate;
  }

  /** Forwards the delayed requests, whose clients have abandoned them. Returns the statuses. */
  List<Integer> deliverDelayedRequests() {
    List<HttpRequest> delivered = List.copyOf(delayedRequests);
    delayedRequests.removeAll(delivered);
    return delivered.stream()
        .map(request -> client.sendAsync(request, HttpResponse.BodyHandlers.discarding()).join())
        .map(HttpResponse::statusCode)
        .toList();
  }

  boolean hasRunTask() {
    return taskCompleted;
  }

  static boolean isWrite(String request) {
    return request.startsWith("PUT ") && !request.contains("dryRun=true");
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    String line = exchange.getRequestMethod() + " " + exchange.getRequestURI();
    requests.add(line);
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      observer.accept(line, new String(body, UTF_8));
      if (failingRequests.test(line)) {
        exchange.sendResponseHeaders(errorCode.getHttpStatus(), 0);
        String error =
            "{\"error\": {\"code\": \"%s\", \"message\": \"%s\"}}"
                .formatted(errorCode, errorMessage);
        exchange.getResponseBody().write(error.getBytes(UTF_8));
        return;
      }
      HttpRequest.Builder request =
          HttpRequest.newBuilder(target.resolve(exchange.getRequestURI()))
              .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
      String contentType = exchange.getRequestHeaders().getFirst("Content-Type");
      if (contentType != null) {
        request.header("Content-Type", contentType);
      }
      if (delayPredicate.test(line)) {
        delayedRequests.add(request.build());
        return;
      }
      if (isWrite(line) && remainingWrites.decrementAndGet() == 0) {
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
