package io.bordermine.benchmarks.delivery;

import io.bordermine.client.ClientTls;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

/**
 * Times queries of a {@link DeliveryServer} up to the last byte of the compressed result.
 * Arguments: its directory, the analysts, their mean think time and the duration in seconds, the
 * lowest support, the share of the queries at it, and the format. The other queries follow the mix
 * of {@code replay}. With {@code -Dhttp.keepAlive=false}, each request has a new connection.
 */
public final class DeliveryLoad {
  private static final double STANDARD_SUPPORT = 0.0005;
  private static final double HIGHEST_SUPPORT = 0.005;
  private static final double STANDARD_SHARE = 0.55 / 0.95;
  private static final Pattern EXACT_LINE =
      Pattern.compile("\"exact\",\"resultId\":\"([^\"]+)\".*?\"itemsetCount\":(\\d+)");

  private record Sample(long firstNanos, long totalNanos, long rowCount, long byteCount) {}

  private final String url;
  private final String token;
  private final String format;
  private final SSLSocketFactory sockets;
  private final BlockingQueue<Sample> newSamples = new LinkedBlockingQueue<>();
  private final AtomicInteger refusalCount = new AtomicInteger();

  private DeliveryLoad(String url, String token, Path caFile, String format) {
    this.format = format;
    this.url = url;
    this.token = token;
    sockets = ClientTls.createContext(caFile).getSocketFactory();
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    System.setProperty("http.maxConnections", arguments[1]);
    Path directory = Path.of(arguments[0]);
    List<String> server = Files.readAllLines(directory.resolve("server.txt"));
    double[] numbers = Arrays.stream(arguments, 1, 6).mapToDouble(Double::parseDouble).toArray();
    var load =
        new DeliveryLoad(server.get(0), server.get(1), directory.resolve("ca.pem"), arguments[6]);
    ProcessHandle process = ProcessHandle.of(Long.parseLong(server.get(2))).orElseThrow();
    long deadlineNanos = System.nanoTime() + (long) (1e9 * numbers[2]);
    try (var analysts = Executors.newCachedThreadPool()) {
      List<CompletableFuture<Void>> runs =
          new SplittableRandom(1)
              .splits((long) numbers[0])
              .map(random ->
                  CompletableFuture.runAsync(
                      () ->
                          load.runAnalyst(
                              random, numbers[1], deadlineNanos, numbers[3], numbers[4]),
                      analysts))
              .toList();
      load.measurePeriod("first third", numbers[2] / 3, process);
      load.measurePeriod("rest", numbers[2] * 2 / 3, process);
      runs.forEach(CompletableFuture::join);
    }
  }

  private void measurePeriod(String name, double seconds, ProcessHandle server)
      throws InterruptedException {
    Duration startCpu = server.info().totalCpuDuration().orElseThrow();
    Thread.sleep((long) (1000 * seconds));
    List<Sample> samples = new ArrayList<>();
    newSamples.drainTo(samples);
    System.out.print(name + ": ");
    printReport(samples, seconds, server.info().totalCpuDuration().orElseThrow().minus(startCpu));
  }

  private void runAnalyst(
      RandomGenerator random,
      double thinkSeconds,
      long deadlineNanos,
      double lowestSupport,
      double lowestShare) {
    while (true) {
      long thinkNanos = (long) (1e9 * thinkSeconds * random.nextExponential());
      if (System.nanoTime() + thinkNanos > deadlineNanos) {
        return;
      }
      LockSupport.parkNanos(thinkNanos);
      double support =
          random.nextDouble() < lowestShare
              ? lowestSupport
              : random.nextDouble() < STANDARD_SHARE
                  ? STANDARD_SUPPORT
                  : lowestSupport * Math.pow(HIGHEST_SUPPORT / lowestSupport, random.nextDouble());
      try {
        newSamples.add(runQuery(support));
      } catch (RefusedException e) {
        refusalCount.incrementAndGet();
        LockSupport.parkNanos(1_000_000_000);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static final class RefusedException extends IOException {}

  private Sample runQuery(double support) throws IOException {
    long startNanos = System.nanoTime();
    long firstNanos;
    Matcher exact;
    try (var lines =
        new BufferedReader(
            new InputStreamReader(
                sendRequest("/v1/queries", "{\"minSupport\": " + support + "}"),
                StandardCharsets.UTF_8))) {
      String first = lines.readLine();
      firstNanos = System.nanoTime() - startNanos;
      exact = EXACT_LINE.matcher(lines.lines().reduce(first, (_, later) -> later));
    }
    if (!exact.find()) {
      throw new RefusedException();
    }
    try (InputStream result =
        sendRequest("/v1/results/" + exact.group(1) + "?format=" + format, "")) {
      long byteCount = result.transferTo(OutputStream.nullOutputStream());
      return new Sample(
          firstNanos, System.nanoTime() - startNanos, Long.parseLong(exact.group(2)), byteCount);
    }
  }

  private InputStream sendRequest(String path, String body) throws IOException {
    var connection = (HttpsURLConnection) URI.create(url + path).toURL().openConnection();
    connection.setSSLSocketFactory(sockets);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    connection.setRequestProperty("Accept-Encoding", "zstd");
    if (!body.isEmpty()) {
      connection.setDoOutput(true);
      connection.getOutputStream().write(body.getBytes(StandardCharsets.UTF_8));
    }
    if (connection.getResponseCode() == 503) {
      connection.getErrorStream().close();
      throw new RefusedException();
    }
    return connection.getInputStream();
  }

  private void printReport(List<Sample> samples, double seconds, Duration serverCpu) {
    double rowCount = (double) samples.stream().mapToLong(Sample::rowCount).sum();
    System.out.printf(
        "%.1f queries/s, %d refused; first answer %s; last byte %s; %.0f rows a query, %.1f bytes a row; server CPU %.2f cores, %.1f ms a query%n",
        samples.size() / seconds,
        refusalCount.getAndSet(0),
        formatQuantiles(samples, Sample::firstNanos),
        formatQuantiles(samples, Sample::totalNanos),
        rowCount / samples.size(),
        samples.stream().mapToLong(Sample::byteCount).sum() / rowCount,
        serverCpu.toMillis() / 1e3 / seconds,
        (double) serverCpu.toMillis() / samples.size());
  }

  private static String formatQuantiles(List<Sample> samples, ToLongFunction<Sample> nanos) {
    long[] millis =
        samples.stream().mapToLong(nanos).map(TimeUnit.NANOSECONDS::toMillis).sorted().toArray();
    return millis.length == 0
        ? "none"
        : "p50 %d, p99 %d, max %d ms"
            .formatted(
                millis[millis.length / 2],
                millis[(int) (0.99 * millis.length)],
                millis[millis.length - 1]);
  }
}
