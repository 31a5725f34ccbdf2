package io.bordermine.cli.options;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.export.OutputFormat;
import java.io.FileDescriptor;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The format and destination of a result. */
public final class OutputOptions {
  /** The limit of Linux. */
  private static final int MAX_LINK_COUNT = 40;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "table, ndjson, csv, excel (CSV for Excel), parquet, arrow or tree. Default: the extension of --output, or table.")
  private @Nullable OutputFormat format;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "Default: standard output.")
  private @Nullable Path file;

  @Option(
      names = "--metadata",
      description = "Add the scope, the threshold and any cut to the output.")
  private boolean metadata;

  /** Writes a whole result. */
  @FunctionalInterface
  public interface ResultWriter {
    void writeResult(OutputStream output) throws IOException;
  }

  public void setFile(Path file) {
    this.file = file;
  }

  public boolean hasMetadata() {
    return metadata;
  }

  public OutputFormat getFormat() {
    String name = String.valueOf(file).toLowerCase(Locale.ROOT);
    Validation.checkArgument(
        !name.endsWith(".arrow"),
        "--output "
            + file
            + " names Arrow's file format, but its stream format is written; use .arrows, or .parquet");
    if (format != null) {
      return format;
    }
    return switch (name.substring(name.lastIndexOf('.') + 1)) {
      case "csv" -> OutputFormat.CSV;
      case "ndjson", "jsonl" -> OutputFormat.NDJSON;
      case "parquet" -> OutputFormat.PARQUET;
      case "arrows" -> OutputFormat.ARROW;
      case "json", "ods", "xls", "xlsx", "gz", "zst", "bz2", "xz", "zip" ->
          throw Validation.createError(
              "--output "
                  + file
                  + " names an unsupported format; use .csv, .ndjson, .parquet or .arrows");
      default -> OutputFormat.TABLE;
    };
  }

  public boolean isTerminalTable() {
    return file == null && getFormat() == OutputFormat.TABLE && isTerminal();
  }

  /** Returns whether standard input and output are a terminal. */
  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null without a terminal, unlike 22 to 24.
  public static boolean isTerminal() {
    return System.console() != null;
  }

  /** Prints {@code text} to standard output in UTF-8, whatever the locale. */
  public static void printText(String text) {
    writeStandardOutput(output -> output.write(text.getBytes(UTF_8)));
  }

  /** Calls {@code writer} with an unbuffered stream. A file is replaced only on success. */
  public void writeOutput(ResultWriter writer) {
    if (file == null) {
      writeStandardOutput(writer);
    } else {
      writeFile(file, writer, false);
    }
  }

  /** Fails if {@link #writeOutput} cannot write a regular file, and leaves that unchanged. */
  public void checkOutput(ResultWriter writer) {
    if (file != null) {
      writeFile(file, writer, true);
    }
  }

  private static void writeFile(Path file, ResultWriter writer, boolean dryRun) {
    try {
      Path destination = findReplaceableFile(file);
      if (destination != null) {
        replaceFile(destination, writer, dryRun);
      } else if (!dryRun || Files.isDirectory(file) || !Files.isWritable(file)) {
        // A dry run opens only a path that fails, because closing a pipe would end its reader.
        try (OutputStream output = new FileOutputStream(file.toFile())) {
          writer.writeResult(output);
        }
      }
    } catch (IOException e) {
      // FileOutputStream throws this subclass if it cannot open the path.
      throw new BordermineException(
          e instanceof FileNotFoundException ? ErrorCode.INVALID_ARGUMENT : ErrorCode.INTERNAL,
          "cannot write --output " + file + ": " + e.getMessage());
    }
  }

  /** Follows links. Returns null for a device, a pipe or an open file, such as /dev/stdout. */
  private static @Nullable Path findReplaceableFile(Path link) throws IOException {
    Path path = link.toAbsolutePath();
    for (int count = 0; Files.isSymbolicLink(path); count++) {
      Path directory = path.resolveSibling("").toRealPath();
      if (directory.startsWith("/proc") || count == MAX_LINK_COUNT) {
        return null;
      }
      path = directory.resolve(Files.readSymbolicLink(path));
    }
    return !path.startsWith("/dev/fd") && (Files.notExists(path) || Files.isRegularFile(path))
        ? path
        : null;
  }

  private static void replaceFile(Path destination, ResultWriter writer, boolean dryRun)
      throws IOException {
    Path temporary = Path.of(destination + "." + ProcessHandle.current().pid() + ".tmp");
    try {
      try (OutputStream output = new FileOutputStream(temporary.toFile())) {
        if (Files.exists(destination)) {
          Files.setPosixFilePermissions(temporary, Files.getPosixFilePermissions(destination));
        }
        writer.writeResult(output);
      }
      if (!dryRun) {
        Files.move(temporary, destination, StandardCopyOption.ATOMIC_MOVE);
      }
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  /** Ends without an error when the reader of a pipe, such as {@code head}, has exited. */
  public static void writeStandardOutput(ResultWriter writer) {
    try {
      writer.writeResult(new FileOutputStream(FileDescriptor.out));
    } catch (IOException e) {
      if (!isBrokenPipe(e)) {
        throw new BordermineException(
            ErrorCode.INTERNAL, "cannot write to standard output: " + e.getMessage());
      }
    }
  }

  /**
   * The JDK has no error number, and the message is translated, so this provokes one to compare.
   */
  private static boolean isBrokenPipe(IOException error) {
    try {
      Pipe pipe = Pipe.open();
      pipe.source().close();
      try (Pipe.SinkChannel sink = pipe.sink()) {
        sink.write(ByteBuffer.allocate(1));
      }
      return false;
    } catch (IOException expected) {
      return Objects.equals(expected.getMessage(), error.getMessage());
    }
  }
}
