package io.bordermine.workload.replay;

import io.bordermine.client.ClientSettings;
import java.math.BigDecimal;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The analysts of a replay, and one more who lowers the threshold. */
final class AnalystPool implements AutoCloseable {
  private static final long POLL_NANOS = 50_000_000;

  private final List<Analyst> analysts;
  private final int retentionInterval;
  private final Queue<QuerySample> samples = new ConcurrentLinkedQueue<>();
  private final AtomicInteger warmQueryCount = new AtomicInteger();
  private final AtomicReference<BigDecimal> lowestAnswered = new AtomicReference<>(BigDecimal.ONE);
  private final CountDownLatch stop = new CountDownLatch(1);
  private CompletableFuture<?> running = CompletableFuture.allOf();
  private volatile String phase = "";

  AnalystPool(Scenario scenario, ClientSettings settings, int retentionInterval) {
    this.retentionInterval = retentionInterval;
    ResultSpool spool = new ResultSpool();
    SplittableRandom random = new SplittableRandom(scenario.seed());
    analysts =
        Stream.generate(() -> new Analyst(scenario, settings, spool, random.split()))
            .limit(scenario.analystCount() + 1L)
            .toList();
  }

  /** Labels the queries that are sent from now on. */
  void setPhase(String name) {
    phase = name;
  }

  void lowerThreshold(BigDecimal support) {
    runQuery(analysts.getFirst(), support);
  }

  /** Starts the analysts, who stay at or above the lowest threshold that has been answered. */
  void startQueries() {
    running =
        runOnAllAnalysts(analyst -> {
          long previousNanos = System.nanoTime();
          while (Tasks.waitUntil(previousNanos + analyst.drawThinkNanos(), stop)) {
            previousNanos =
                runQuery(analyst, analyst.drawSupport().max(lowestAnswered.get())).completedNanos();
          }
        });
  }

  /** Returns once {@code minQueryCount} warm queries were sent and every query has ended. */
  void stopQueries(int minQueryCount) {
    while (warmQueryCount.get() < minQueryCount && !running.isDone()) {
      Tasks.sleepUntil(System.nanoTime() + POLL_NANOS);
    }
    stop.countDown();
    Tasks.joinTask(running);
  }

  void runBurst() {
    runOnAllAnalysts(analyst -> runQuery(analyst, analyst.drawSupport())).join();
  }

  List<QuerySample> getSamples() {
    return List.copyOf(samples);
  }

  /** Platform threads, so that one analyst's compression never delays another's timestamps. */
  private CompletableFuture<Void> runOnAllAnalysts(Consumer<Analyst> action) {
    return CompletableFuture.allOf(
        analysts.stream()
            .skip(1)
            .map(analyst ->
                CompletableFuture.runAsync(
                    () -> action.accept(analyst), Thread.ofPlatform().daemon()::start))
            .toArray(CompletableFuture<?>[]::new));
  }

  private QuerySample runQuery(Analyst analyst, BigDecimal support) {
    boolean cold = support.compareTo(lowestAnswered.get()) < 0;
    boolean retain = cold || warmQueryCount.getAndIncrement() % retentionInterval == 0;
    QuerySample sample = analyst.runQuery(phase, support, cold, retain);
    if (sample.error() == null) {
      lowestAnswered.accumulateAndGet(support, BigDecimal::min);
    }
    samples.add(sample);
    return sample;
  }

  @Override
  public void close() {
    stop.countDown();
    analysts.forEach(Analyst::close);
  }
}
