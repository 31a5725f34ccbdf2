package io.bordermine.coordinator.engine.context;

import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.MemoryAccount;
import io.bordermine.runtime.NodeRuntime;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * What the parts of one term of leadership share.
 *
 * @param onProgress asks the leader to evaluate again everything that waits
 */
public record EngineContext(
    NodeRuntime runtime,
    EngineSettings settings,
    EngineMetrics metrics,
    Runnable onProgress,
    WorkQueue work,
    EngineMemory memory) {
  public EngineContext(
      NodeRuntime runtime,
      EngineSettings settings,
      EngineMetrics metrics,
      MemoryAccount account,
      Runnable onProgress) {
    this(
        runtime,
        settings,
        metrics,
        onProgress,
        new WorkQueue(
            runtime.workers(),
            runtime.parallelism(),
            settings.tuning().largePlanSize(),
            settings.tuning().getDeepPlanSize()),
        new EngineMemory(account, settings.tuning()));
  }

  public EventLoop loop() {
    return runtime.loop();
  }

  public EngineTuning tuning() {
    return settings.tuning();
  }

  public long nanoTime() {
    return loop().nanoTime();
  }

  public boolean hasElapsed(long startNanos, Duration duration) {
    return nanoTime() - startNanos > duration.toNanos();
  }

  /** Handles the outcome of {@code future} on the event loop, and then reports progress. */
  public <T> void continueWith(
      CompletableFuture<T> future, Consumer<T> onResult, Consumer<Throwable> onFailure) {
    loop()
        .whenComplete(
            future,
            onResult.andThen(_ -> onProgress.run()),
            onFailure.andThen(_ -> onProgress.run()));
  }
}
