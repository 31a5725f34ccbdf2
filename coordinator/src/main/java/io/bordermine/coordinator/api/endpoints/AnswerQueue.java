package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.Progress;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.http.JsonLineStream;
import io.bordermine.coordinator.api.http.StageTimer;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes answers from the engine to a request's thread. A newer answer replaces one that has not
 * been taken, so a slow client retains at most one.
 */
final class AnswerQueue implements QueryEngine.Listener {
  private final Semaphore events = new Semaphore(0);
  private final AtomicReference<@Nullable Answer> pendingAnswer = new AtomicReference<>();
  private final AtomicReference<@Nullable List<String>> pendingAwaitedSites =
      new AtomicReference<>();
  private volatile @Nullable BordermineException failure;

  private final boolean acceptsProvenSets;

  private final Consumer<Progress> onProgress;

  /** Creates the queue of a query. */
  AnswerQueue(StageTimer stages) {
    this.acceptsProvenSets = false;
    this.onProgress = stages::recordProgress;
  }

  /** Creates the queue of a watch. */
  AnswerQueue(boolean acceptsProvenSets) {
    this.acceptsProvenSets = acceptsProvenSets;
    this.onProgress = _ -> {};
  }

  @Override
  public void onProgress(Progress progress) {
    onProgress.accept(progress);
  }

  @Override
  public boolean acceptsProvenSets() {
    return acceptsProvenSets;
  }

  @Override
  public boolean needsCountChanges() {
    return !acceptsProvenSets;
  }

  /** Releases no event, because frequent events would suppress {@link JsonLineStream#keepAlive}. */
  @Override
  public void onAwaitedSites(List<String> unreachableSites) {
    pendingAwaitedSites.set(unreachableSites);
  }

  @Override
  public void onAnswer(Answer answer) {
    pendingAwaitedSites.set(null);
    pendingAnswer.set(answer);
    events.release();
  }

  @Override
  public void onError(BordermineException error) {
    failure = error;
    events.release();
  }

  /**
   * Returns the newest answer, and keeps {@code stream} alive meanwhile. Throws the engine's error
   * after its last answer, and throws if the client has disconnected.
   */
  Answer awaitAnswer(JsonLineStream stream) {
    return Objects.requireNonNull(awaitAnswer(stream, () -> false));
  }

  /** Returns null as soon as {@code isObsolete} holds. */
  @Nullable Answer awaitAnswer(JsonLineStream stream, BooleanSupplier isObsolete) {
    while (!isObsolete.getAsBoolean()) {
      BordermineException error = failure;
      Answer answer = pendingAnswer.getAndSet(null);
      if (answer != null) {
        return answer;
      }
      if (error != null) {
        throw error;
      }
      List<String> awaitedSites = pendingAwaitedSites.getAndSet(null);
      if (awaitedSites != null) {
        stream.reportAwaitedSites(awaitedSites);
      }
      try {
        if (!events.tryAcquire(stream.getPollMillis(), TimeUnit.MILLISECONDS)) {
          stream.keepAlive();
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new BordermineException(ErrorCode.UNAVAILABLE, "the coordinator is stopping");
      }
    }
    return null;
  }
}
