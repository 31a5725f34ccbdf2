package io.bordermine.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.node.process.CrashHandler;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
final class CrashHandlerTest {
  /** A process that fails as its argument says. */
  static final class FailingProcess {
    private static Object @Nullable [] retained;

    private FailingProcess() {}

    public static void main(String[] arguments) {
      Thread.setDefaultUncaughtExceptionHandler(new CrashHandler());
      if (arguments[0].equals("exception")) {
        throw new IllegalStateException("injected failure");
      }
      while (true) {
        retained = new Object[] {retained};
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"exception, injected failure", "heap, java.lang.OutOfMemoryError"})
  void logsCauseBeforeHalting(String failure, String expectedText) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-XX:+UseG1GC",
                "-cp",
                System.getProperty("java.class.path"),
                FailingProcess.class.getName(),
                failure)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertEquals(1, process.waitFor(), output);
    assertTrue(output.contains(expectedText), output);
  }
}
