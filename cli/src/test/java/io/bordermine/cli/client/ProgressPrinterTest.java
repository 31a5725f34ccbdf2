package io.bordermine.cli.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.client.QueryProgress;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ProgressPrinterTest {
  @Test
  void printsChangesOfASlowQueryOnceASecond() {
    var text = new ByteArrayOutputStream();
    var nanos = new AtomicLong();
    var printer =
        new ProgressPrinter(new PrintStream(text, true, StandardCharsets.UTF_8), nanos::get);
    for (int completedCount : List.of(1, 2, 3, 4, 4, 4, 4)) {
      nanos.addAndGet(500_000_000);
      printer.accept(new QueryProgress("counting", completedCount, 600));
    }
    nanos.addAndGet(500_000_000);
    printer.accept(new QueryProgress("checking", 0, 0));
    assertEquals(
        List.of(
            "1 s: counting, 2 of 600 sites done",
            "2 s: counting, 4 of 600 sites done",
            "4 s: checking"),
        text.toString(StandardCharsets.UTF_8).lines().toList());
  }
}
