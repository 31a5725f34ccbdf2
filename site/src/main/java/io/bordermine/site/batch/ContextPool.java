package io.bordermine.site.batch;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Supplier;

/** Keeps a Zstandard context for each core: creating one runs CPUID, which a hypervisor traps. */
final class ContextPool<T extends Closeable> {
  private final Queue<T> idle =
      new ArrayBlockingQueue<>(Runtime.getRuntime().availableProcessors());
  private final Supplier<T> factory;

  ContextPool(Supplier<T> factory) {
    this.factory = factory;
  }

  T acquireContext() {
    T context = idle.poll();
    return context == null ? factory.get() : context;
  }

  void releaseContext(T context) {
    try {
      if (!idle.offer(context)) {
        context.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
