package io.bordermine.node.process;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs an uncaught exception and halts the process. A task that failed halfway may have left counts
 * inconsistent; a restart recomputes them.
 */
public final class CrashHandler implements Thread.UncaughtExceptionHandler {
  private final Logger logger = LoggerFactory.getLogger(CrashHandler.class);
  private final Runtime runtime = Runtime.getRuntime();
  private final FileOutputStream standardError = new FileOutputStream(FileDescriptor.err);
  private final byte[] outOfMemoryLine =
      "halting after java.lang.OutOfMemoryError: the heap limit is %d bytes%n"
          .formatted(runtime.maxMemory())
          .getBytes(StandardCharsets.UTF_8);

  public CrashHandler() {
    // The first execution of a call loads and links classes, which fails on a full heap.
    writeOutOfMemoryLine(new OutOfMemoryError(), 0);
    runtime.removeShutdownHook(Thread.currentThread());
  }

  /** Synchronized, so that a second failure does not halt before the first is logged. */
  @Override
  public synchronized void uncaughtException(Thread thread, Throwable failure) {
    try {
      logger.error("halting after an uncaught exception in thread {}", thread.getName(), failure);
    } catch (Throwable loggingFailure) {
      writeOutOfMemoryLine(loggingFailure, outOfMemoryLine.length);
    } finally {
      runtime.halt(1);
    }
  }

  /** Allocates nothing, unlike the logger. */
  private void writeOutOfMemoryLine(Throwable failure, int byteCount) {
    try {
      if (failure instanceof OutOfMemoryError) {
        standardError.write(outOfMemoryLine, 0, byteCount);
      }
    } catch (IOException e) {
      logger.warn("cannot write to standard error", e);
    }
  }
}
