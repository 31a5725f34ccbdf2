package io.bordermine.cli.ingest;

import io.bordermine.cli.options.OutputOptions;
import java.time.Duration;
import java.util.function.Supplier;

/** Prints progress to standard error: one updating line on a terminal, else occasional lines. */
final class ProgressLine implements AutoCloseable {
  private static final String ERASE_LINE = "\r\033[K";

  private final boolean interactive = OutputOptions.isTerminal();
  private final Thread thread;
  private boolean closed;

  ProgressLine(Supplier<String> text) {
    thread = Thread.ofPlatform().daemon().start(() -> printPeriodically(text));
  }

  @Override
  public synchronized void close() {
    closed = true;
    thread.interrupt();
    System.err.print(interactive ? ERASE_LINE : "");
  }

  private void printPeriodically(Supplier<String> text) {
    try {
      while (true) {
        Thread.sleep(Duration.ofMillis(interactive ? 200 : 2000));
        printLine(text.get());
      }
    } catch (InterruptedException e) {
      // The line has been closed.
    }
  }

  private synchronized void printLine(String line) {
    if (!closed) {
      System.err.print(interactive ? ERASE_LINE + line : line + "\n");
    }
  }
}
