package io.bordermine.workload.replay;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The analysts of a replay, and one more who sends the probes, such as a lower threshold. */
public final class AnalystPool implements AutoCloseable {
  private static final long POLL_NANOS = 50_000_000;
  private static final double THINK_TIME_LOG_DEVIATION = 0.7;

  private final Scenario scenario;
  private final List<Analyst> analysts;
  private final List<SplittableRandom> randoms;
  private final Supplier<Analyst> analystFactory;
  private final int retentionInterval;
  private final Queue<QuerySample> samples = new ConcurrentLinkedQueue<>();
  private final AtomicInteger warmQueryCount = new AtomicInteger();
  private final AtomicReference<BigDecimal> lowestAnswered = new AtomicReference<>(BigDecimal.ONE);
  private final CountDownLatch stop = new CountDownLatch(1);
  private CompletableFuture<?> running = CompletableFuture.allOf();
  private List<Request> scopedRequests;
  private volatile double thinkTimeFactor = 1;
  private volatile boolean isReconnecting;
  private int skippedRequestCount;
  private volatile Analyst.Goal goal;

  public AnalystPool(
      Scenario scenario,
      boolean usesTrees,
      ClientSettings settings,
      Supplier<String> phaseName,
      int retentionInterval) {
    this.scenario = scenario;
    this.retentionInterval = retentionInterval;
    goal = selectGoal(scenario.hasOutage());
    scopedRequests = scenario.workload().hasTargets() ? Request.createScoped(scenario) : List.of();
    ResultSpool spool = new ResultSpool();
    randoms =
        Stream.generate(new SplittableRandom(scenario.seed())::split)
            .limit(scenario.analystCount() + 1L)
            .toList();
    analystFactory = () -> new Analyst(scenario, usesTrees, settings, spool, phaseName);
    analysts = Stream.generate(analystFactory).limit(randoms.size()).toList();
  }

  /**
   * Returns false for release 0.4.0. It checks the parameters of a download before its result id.
   */
  public static boolean acceptsTreeFormat(BordermineClient client) {
    try {
      return client.downloadResult("none", Map.of("format", "tree"), _ -> true);
    } catch (BordermineException e) {
      return e.getCode() != ErrorCode.INVALID_ARGUMENT;
    }
  }

  public void lowerThreshold(BigDecimal support) {
    runProbe(Request.createPlain(support));
  }

  /** Lets the analysts go down to {@code support}, which an earlier pool has had answered. */
  public void markAnswered(BigDecimal support) {
    lowestAnswered.accumulateAndGet(support, BigDecimal::min);
  }

  void runProbe(Request request) {
    runQuery(0, request, goal);
  }

  /** Runs a probe that waits for unreachable sites. */
  QuerySample awaitExactAnswer(BigDecimal support) {
    return runQuery(0, Request.createPlain(support), Analyst.Goal.EXACT);
  }

  /** Runs a probe that also lets no slow site lag. */
  public QuerySample awaitCurrentAnswer(BigDecimal support) {
    return runQuery(0, Request.createPlain(support), Analyst.Goal.CURRENT);
  }

  /** Sets whether later queries end at the converged answer while a site is unreachable. */
  public void setOutage(boolean hasOutage) {
    goal = selectGoal(hasOutage);
  }

  private static Analyst.Goal selectGoal(boolean hasOutage) {
    return hasOutage ? Analyst.Goal.CONVERGED : Analyst.Goal.EXACT;
  }

  /** Keeps a site that is not always a member out of the scopes of later {@link #startQueries}. */
  public void excludeFromScopes(String site) {
    if (!scopedRequests.isEmpty()) {
      scopedRequests = Request.createScoped(scenario, List.of(site));
    }
  }

  public void setThinkTimeFactor(double factor) {
    thinkTimeFactor = factor;
  }

  /** Gives each query a client of its own, as the command line does. */
  public void setReconnecting(boolean reconnecting) {
    isReconnecting = reconnecting;
  }

  /**
   * Has each analyst of later {@link #startQueries} omit its first {@code requestCount} requests.
   * An analyst needs many steps to reach the deep tier, so a short run would otherwise seldom use
   * it.
   */
  public void skipRequests(int requestCount) {
    skippedRequestCount = requestCount;
  }

  public void startQueries() {
    running =
        runOnAllAnalysts(index -> {
          SplittableRandom random = randoms.get(index);
          Supplier<Request> mix = createMix(random);
          Stream.generate(mix).limit(skippedRequestCount).forEach(_ -> {});
          long previousNanos = System.nanoTime();
          while (Tasks.waitUntil(previousNanos + drawThinkNanos(random), stop)) {
            previousNanos = runQuery(index, mix.get(), goal).completedNanos();
          }
        });
  }

  /** Except in the day, analysts stay at or above the lowest threshold that has been answered. */
  private Supplier<Request> createMix(SplittableRandom random) {
    return scenario.workload().hasDayMix()
        ? new DayMix(random, scenario.lowestSupport(), scopedRequests)
        : () ->
            Request.createPlain(
                ThresholdMix.drawSupport(random, scenario.lowestSupport())
                    .max(lowestAnswered.get()));
  }

  private long drawThinkNanos(SplittableRandom random) {
    return (long)
        (thinkTimeFactor
            * scenario.thinkSeconds()
            * 1e9
            * Math.exp(random.nextGaussian(0, THINK_TIME_LOG_DEVIATION)));
  }

  /** Returns once {@code minQueryCount} warm queries were sent and every query has ended. */
  public void stopQueries(int minQueryCount) {
    while (warmQueryCount.get() < minQueryCount && !running.isDone()) {
      Tasks.sleepUntil(System.nanoTime() + POLL_NANOS);
    }
    stop.countDown();
    Tasks.joinTask(running);
  }

  void runBurst() {
    runOnAllAnalysts(index ->
            runQuery(
                index,
                Request.createPlain(
                    ThresholdMix.drawSupport(randoms.get(index), scenario.lowestSupport())),
                Analyst.Goal.EXACT))
        .join();
  }

  public List<QuerySample> getSamples() {
    return List.copyOf(samples);
  }

  /** Platform threads, so that one analyst's compression never delays another's timestamps. */
  private CompletableFuture<Void> runOnAllAnalysts(IntConsumer action) {
    return CompletableFuture.allOf(
        IntStream.range(1, analysts.size())
            .mapToObj(index ->
                CompletableFuture.runAsync(
                    () -> action.accept(index), Thread.ofPlatform().daemon()::start))
            .toArray(CompletableFuture<?>[]::new));
  }

  private QuerySample runQuery(int analystIndex, Request request, Analyst.Goal queryGoal) {
    boolean cold = request.isPlain() && request.support().compareTo(lowestAnswered.get()) < 0;
    boolean sampled = cold || warmQueryCount.getAndIncrement() % retentionInterval == 0;
    Analyst.Retention retention = sampled ? Analyst.Retention.RESULTS : Analyst.Retention.HEADERS;
    QuerySample sample;
    try (Analyst temporary = isReconnecting ? analystFactory.get() : null) {
      sample =
          Objects.requireNonNullElse(temporary, analysts.get(analystIndex))
              .runQuery(
                  request,
                  cold,
                  queryGoal,
                  analystIndex == 0 ? Analyst.Retention.PROBE : retention);
    }
    if (request.isPlain() && sample.error() == null) {
      markAnswered(request.support());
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
