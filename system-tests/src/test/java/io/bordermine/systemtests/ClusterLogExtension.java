package io.bordermine.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;

/** Attaches the end of each process log to the failure of any test that has a cluster. */
public final class ClusterLogExtension implements TestExecutionExceptionHandler {
  private static final int TAIL_LINE_COUNT = 20;

  /** Set by {@link ClusterFixture}. A JVM runs one test at a time. */
  static volatile @Nullable Path logDirectory;

  @Override
  public void handleTestExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    Path directory = logDirectory;
    if (directory != null && Files.exists(directory)) {
      var logs = new Exception(readLogTails(directory));
      logs.setStackTrace(new StackTraceElement[0]);
      failure.addSuppressed(logs);
    }
    throw failure;
  }

  private static String readLogTails(Path directory) throws IOException {
    var text = new StringBuilder();
    try (var files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        // A failed write can leave an incomplete UTF-8 sequence.
        List<String> lines = Files.readAllLines(file, ISO_8859_1);
        text.append('\n').append(file).append(" ends with:");
        lines.stream()
            .skip(Math.max(0, lines.size() - TAIL_LINE_COUNT))
            .forEach(line -> text.append('\n').append(line));
      }
    }
    return text.toString();
  }
}
