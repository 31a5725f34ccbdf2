package io.bordermine.counting;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/** One run of {@link ScanContext#runLoop}. Threads claim indexes from a shared counter. */
final class ParallelLoop<S> {
  private final ScanContext context;
  private final int count;
  private final Supplier<S> stateFactory;
  private final ObjIntConsumer<S> body;
  private final AtomicInteger nextIndex = new AtomicInteger();
  private final AtomicReference<Throwable> failure = new AtomicReference<>();
  private final List<S> states = Collections.synchronizedList(new ArrayList<>());

  /** Terminates when the last working thread leaves, which rejects tasks that start later. */
  private final Phaser workers = new Phaser(1);

  ParallelLoop(ScanContext context, int count, Supplier<S> stateFactory, ObjIntConsumer<S> body) {
    this.context = context;
    this.count = count;
    this.stateFactory = stateFactory;
    this.body = body;
  }

  List<S> run() {
    for (int task = 1; task < Math.min(count, context.parallelism()); task++) {
      try {
        context.executor().execute(this::joinLoop);
      } catch (RejectedExecutionException e) {
        break; // The calling thread does the remaining work.
      }
    }
    runIterations();
    workers.awaitAdvance(0);
    if (failure.get() instanceof RuntimeException exception) {
      throw exception;
    }
    if (failure.get() instanceof Error error) {
      throw error;
    }
    return states;
  }

  private void joinLoop() {
    if (nextIndex.get() < count && workers.register() >= 0) {
      runIterations();
    }
  }

  private void runIterations() {
    try {
      S state = stateFactory.get();
      states.add(state);
      for (int index; (index = nextIndex.getAndIncrement()) < count; ) {
        context.checkCancellation();
        body.accept(state, index);
      }
    } catch (RuntimeException | Error e) {
      failure.compareAndSet(null, e);
      nextIndex.set(count);
    } finally {
      workers.arriveAndDeregister();
    }
  }
}
