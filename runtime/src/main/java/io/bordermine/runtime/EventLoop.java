package io.bordermine.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * A clock and a serial executor. Protocol state is confined to one event loop, whose tasks must not
 * block. Any thread may call these methods.
 */
public interface EventLoop extends Executor {
  /** Returns monotonic time. */
  long nanoTime();

  /** Returns wall-clock time, which may be wrong and may jump. */
  long currentTimeMillis();

  Cancellable schedule(Duration delay, Runnable task);
}
