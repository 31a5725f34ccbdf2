package io.bordermine.site.log.files;

import io.bordermine.runtime.NodeRuntime;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs blocking tasks one at a time, in order. Calls and callbacks are on the event loop. */
public final class DiskQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskQueue.class);

  private final NodeRuntime runtime;
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  /** A blocking task with a result. */
  public interface Task<T> {
    T call() throws IOException;
  }

  /** A blocking task without a result. */
  public interface Action {
    void run() throws IOException;
  }

  public DiskQueue(NodeRuntime runtime) {
    this.runtime = runtime;
  }

  public void submitAction(Action action, Runnable onSuccess, Consumer<String> onFailure) {
    submitTask(
        () -> {
          action.run();
          return onSuccess;
        },
        Runnable::run,
        onFailure);
  }

  public <T> void submitTask(Task<T> task, Consumer<T> onSuccess, Consumer<String> onFailure) {
    tasks.add(() -> {
      Runnable callback = runTask(task, onSuccess, onFailure);
      runtime.loop().execute(() -> finishTask(callback));
    });
    if (tasks.size() == 1) {
      runtime.diskExecutor().execute(tasks.element());
    }
  }

  private static <T> Runnable runTask(
      Task<T> task, Consumer<T> onSuccess, Consumer<String> onFailure) {
    try {
      T result = task.call();
      return () -> onSuccess.accept(result);
    } catch (IOException e) {
      String reason = e.getClass() == IOException.class ? e.getMessage() : e.toString();
      return () -> onFailure.accept(String.valueOf(reason));
    } catch (RuntimeException e) {
      LOGGER.error("disk task failed", e);
      return () -> onFailure.accept("internal error: " + e);
    }
  }

  private void finishTask(Runnable callback) {
    try {
      callback.run();
    } finally {
      tasks.remove();
      if (!tasks.isEmpty()) {
        runtime.diskExecutor().execute(tasks.element());
      }
    }
  }
}
