package io.bordermine.cli.options;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

final class OutputOptionsTest {
  @TempDir Path directory;
  private final OutputOptions options = new OutputOptions();

  @Test
  void replacesLinkedFileOnlyOnSuccess() throws IOException {
    Path file = Files.writeString(directory.resolve("result.csv"), "previous");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    Path link = Files.createSymbolicLink(directory.resolve("latest.csv"), Path.of("result.csv"));
    options.setFile(link);
    assertExitStatus(
        1,
        () ->
            options.writeOutput(output -> {
              output.write('a');
              throw new IOException("No space left on device");
            }));
    assertEquals("previous", Files.readString(file));

    options.writeOutput(output -> output.write('b'));
    assertEquals("b", Files.readString(file));
    assertTrue(Files.isSymbolicLink(link));
    assertEquals("rw-------", PosixFilePermissions.toString(Files.getPosixFilePermissions(file)));
    try (Stream<Path> entries = Files.list(directory)) {
      assertEquals(2, entries.count());
    }
  }

  @Test
  void missingDirectoryAndCompressedNameAreBadUsage() {
    options.setFile(directory.resolve("missing/result.csv"));
    assertExitStatus(2, () -> options.writeOutput(output -> output.write('a')));
    options.setFile(directory.resolve("result.csv.gz"));
    assertExitStatus(2, options::getFormat);
  }

  @Test
  void arrowFileExtensionIsRefusedForAStream() {
    options.setFile(directory.resolve("result.arrow"));
    assertExitStatus(2, options::getFormat);
    options.setFile(directory.resolve("result.arrows"));
    assertEquals("ARROW", options.getFormat().name());
  }

  /** The message is German only if the C library's translations are installed. */
  @Test
  void closedPipeIsNoErrorInAnyLanguage() throws Exception {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            EndlessWriter.class.getName());
    builder.environment().putAll(Map.of("LC_ALL", "C.UTF-8", "LANGUAGE", "de"));
    Process process = builder.start();
    process.getInputStream().close();
    String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
    assertEquals(0, process.waitFor(), errors);
  }

  static final class EndlessWriter {
    private EndlessWriter() {}

    public static void main(String[] arguments) {
      OutputOptions.writeStandardOutput(output -> {
        while (true) {
          output.write(new byte[4096]);
        }
      });
    }
  }

  private static void assertExitStatus(int expected, Executable action) {
    assertEquals(
        expected, assertThrows(BordermineException.class, action).getCode().getExitStatus());
  }
}
