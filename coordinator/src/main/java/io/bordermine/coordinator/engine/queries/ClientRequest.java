package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.Progress;
import io.bordermine.core.BordermineException;
import io.bordermine.runtime.Cancellable;
import java.time.Duration;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client's request. It outlives a change of membership, which starts another execution of it. */
public final class ClientRequest implements Cancellable {
  private final Duration timeout;
  private final long startNanos;
  private final Consumer<BordermineException> onError;
  final Consumer<Progress> onProgress;
  private final BiFunction<QuerySources, ClientRequest, Execution> executionFactory;
  private volatile boolean finished;

  /** Confined to the event loop. */
  @Nullable SentApproximation lastApproximation;

  Execution.@Nullable Start lastStart;

  public ClientRequest(
      long startNanos,
      Duration timeout,
      Consumer<BordermineException> onError,
      Consumer<Progress> onProgress,
      BiFunction<QuerySources, ClientRequest, Execution> executionFactory) {
    this.startNanos = startNanos;
    this.timeout = timeout;
    this.onError = onError;
    this.onProgress = onProgress;
    this.executionFactory = executionFactory;
  }

  public Execution createExecution(QuerySources sources) {
    return executionFactory.apply(sources, this);
  }

  Duration getTimeout() {
    return timeout;
  }

  boolean hasTimedOut(long nowNanos) {
    return Duration.ofNanos(nowNanos - startNanos).compareTo(timeout) >= 0;
  }

  public boolean isFinished() {
    return finished;
  }

  /** Ends the request without an error. Any thread may call it. */
  public void finish() {
    finished = true;
  }

  @Override
  public void cancel() {
    finish();
  }

  /** Moves the last approximation of {@code previous}, if it still has one, to this request. */
  public void takeApproximation(ClientRequest previous) {
    if (previous.lastApproximation != null) {
      lastApproximation = previous.lastApproximation;
      previous.lastApproximation = null;
    }
  }

  public void fail(BordermineException error) {
    if (!finished) {
      finish();
      onError.accept(error);
    }
  }
}
