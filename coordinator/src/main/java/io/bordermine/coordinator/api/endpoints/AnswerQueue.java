package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.AwaitedSites;
import io.bordermine.coordinator.Progress;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.http.JsonLineStream;
import io.bordermine.coordinator.api.http.StageTimer;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes answers from the engine to a request's thread. A newer answer replaces one that has not
 * been taken, so a slow client retains at most one, which is charged to {@link PendingAnswers}.
 */
final class AnswerQueue implements QueryEngine.Listener, AutoCloseable {
  final Thread requestThread = Thread.currentThread();
  private final PendingAnswers pending;
  private final Semaphore events = new Semaphore(0);
  private final AtomicReference<@Nullable AwaitedSites> pendingAwaitedSites =
      new AtomicReference<>();
  private volatile @Nullable BordermineException failure;

  private final boolean acceptsProvenSets;

  private final Consumer<Progress> onProgress;

  private @Nullable Answer pendingAnswer;

  /** Whether the request's thread is about to take the next answer, which needs no reservation. */
  private boolean isAwaited;

  private boolean isDropped;
  private boolean isClosed;

  /** The last answer was dropped to free its memory. The engine can compute another. */
  static final class DroppedAnswerException extends BordermineException {
    DroppedAnswerException() {
      super(
          ErrorCode.OVERLOADED,
          "the answers of waiting requests use all their memory; repeat the request");
    }
  }

  /** Creates the queue of a query. */
  AnswerQueue(PendingAnswers pending, StageTimer stages) {
    this.pending = pending;
    this.acceptsProvenSets = false;
    this.onProgress = stages::recordProgress;
  }

  /** Creates the queue of a watch. */
  AnswerQueue(PendingAnswers pending, boolean acceptsProvenSets) {
    this.pending = pending;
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
  public void onAwaitedSites(AwaitedSites sites) {
    pendingAwaitedSites.set(sites);
  }

  @Override
  public void onAnswer(Answer answer) {
    pendingAwaitedSites.set(null);
    synchronized (pending) {
      if (isClosed) {
        return;
      }
      pending.releaseAnswer(this);
      pendingAnswer = answer;
      isDropped = false;
      if (!isAwaited) {
        pending.reserveAnswer(this, answer);
      }
    }
    events.release();
  }

  void dropAnswer() {
    synchronized (pending) {
      pending.releaseAnswer(this);
      pendingAnswer = null;
      isDropped = true;
    }
  }

  @Override
  public void close() {
    synchronized (pending) {
      isClosed = true;
      dropAnswer();
    }
  }

  @Override
  public void onError(BordermineException error) {
    failure = error;
    events.release();
  }

  /**
   * Returns the newest answer, and keeps {@code stream} alive meanwhile. Throws the engine's error
   * after its last answer, a {@link DroppedAnswerException}, or that the client has disconnected.
   */
  Answer awaitAnswer(JsonLineStream stream) {
    return Objects.requireNonNull(awaitAnswer(stream, () -> false));
  }

  /** Returns null as soon as {@code isObsolete} holds. */
  @Nullable Answer awaitAnswer(JsonLineStream stream, BooleanSupplier isObsolete) {
    return awaitAnswer(stream, isObsolete, true);
  }

  /** Waits like {@link #awaitAnswer}, but leaves the answer in the queue, where it is charged. */
  void awaitPendingAnswer(JsonLineStream stream) {
    awaitAnswer(stream, () -> false, false);
  }

  /** Returns whether an answer is pending. */
  private boolean setAwaited(boolean awaited) {
    synchronized (pending) {
      isAwaited = awaited;
      return pendingAnswer != null;
    }
  }

  private @Nullable Answer pollAnswer(boolean removes) {
    synchronized (pending) {
      if (isDropped) {
        throw new DroppedAnswerException();
      }
      Answer answer = pendingAnswer;
      if (removes) {
        pending.releaseAnswer(this);
        pendingAnswer = null;
      }
      return answer;
    }
  }

  private @Nullable Answer awaitAnswer(
      JsonLineStream stream, BooleanSupplier isObsolete, boolean removes) {
    while (!isObsolete.getAsBoolean()) {
      BordermineException error = failure;
      Answer answer = pollAnswer(removes);
      if (answer != null) {
        return answer;
      }
      if (error != null) {
        throw error;
      }
      AwaitedSites awaitedSites = pendingAwaitedSites.getAndSet(null);
      if (awaitedSites != null) {
        stream.reportAwaitedSites(awaitedSites);
      }
      try {
        setAwaited(removes);
        boolean hasEvent = events.tryAcquire(stream.getPollMillis(), TimeUnit.MILLISECONDS);
        // The write may block, so an answer without a reservation is taken first.
        if (!setAwaited(false) && !hasEvent) {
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
