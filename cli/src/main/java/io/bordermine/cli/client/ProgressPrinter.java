package io.bordermine.cli.client;

import io.bordermine.client.QueryProgress;
import java.io.PrintStream;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Prints what a slow query waits for, whenever that changes, at most once a second. */
final class ProgressPrinter implements Consumer<QueryProgress> {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final PrintStream output;
  private final LongSupplier nanoClock;
  private final long startNanos;
  private long printNanos;
  private @Nullable QueryProgress printed;

  ProgressPrinter(PrintStream output, LongSupplier nanoClock) {
    this.output = output;
    this.nanoClock = nanoClock;
    startNanos = nanoClock.getAsLong();
    printNanos = startNanos;
  }

  @Override
  public void accept(QueryProgress progress) {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - printNanos >= INTERVAL_NANOS && !progress.equals(printed)) {
      printNanos = nowNanos;
      printed = progress;
      String sites =
          progress.siteCount() == 0
              ? ""
              : ", %d of %d sites done"
                  .formatted(progress.completedSiteCount(), progress.siteCount());
      output.printf(
          "%d s: %s%s%n",
          Duration.ofNanos(nowNanos - startNanos).toSeconds(), progress.stage(), sites);
    }
  }
}
