package io.bordermine.cli.options;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.export.OutputFormat;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The format and destination of a result. */
public final class OutputOptions {
  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "table, ndjson, csv, excel (CSV for Excel) or parquet. Default: the extension of --output, or table.")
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

  public void setFormat(OutputFormat format) {
    this.format = format;
  }

  public boolean hasMetadata() {
    return metadata;
  }

  public OutputFormat getFormat() {
    if (format != null) {
      return format;
    }
    String name = String.valueOf(file).toLowerCase(Locale.ROOT);
    return switch (name.substring(name.lastIndexOf('.') + 1)) {
      case "csv" -> OutputFormat.CSV;
      case "ndjson", "jsonl" -> OutputFormat.NDJSON;
      case "parquet" -> OutputFormat.PARQUET;
      case "json", "ods", "xls", "xlsx" ->
          throw Validation.createError(
              "--output " + file + " names an unsupported format; use .csv, .ndjson or .parquet");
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
      return;
    }
    try {
      // A device, a pipe or a link cannot be replaced by renaming.
      boolean replaceable =
          !Files.isSymbolicLink(file) && (Files.notExists(file) || Files.isRegularFile(file));
      Path target =
          replaceable ? Path.of(file + "." + ProcessHandle.current().pid() + ".tmp") : file;
      try (OutputStream output = new FileOutputStream(target.toFile())) {
        writer.writeResult(output);
        Files.move(target, file, StandardCopyOption.REPLACE_EXISTING);
      } finally {
        if (replaceable) {
          Files.deleteIfExists(target);
        }
      }
    } catch (IOException e) {
      throw Validation.createError("cannot write --output " + file + ": " + e.getMessage());
    }
  }

  /** Ends without an error when the reader of a pipe, such as {@code head}, has exited. */
  public static void writeStandardOutput(ResultWriter writer) {
    try {
      writer.writeResult(new FileOutputStream(FileDescriptor.out));
    } catch (IOException e) {
      if (!"Broken pipe".equals(e.getMessage())) {
        throw new BordermineException(
            ErrorCode.INTERNAL, "cannot write to standard output: " + e.getMessage());
      }
    }
  }
}
