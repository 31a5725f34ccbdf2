package io.bordermine.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.BordermineException;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ReaderInputStream;
import org.jspecify.annotations.Nullable;

/**
 * An open file or standard input, decompressed if it starts with a signature of gzip, Zstandard or
 * bzip2.
 */
public final class InputFile implements Closeable {
  public static final int HEAD_BYTES = 1 << 16;

  private final Path path;
  private final InputStream stream;
  private final byte[] head;
  private final boolean compressed;
  private final AtomicLong consumedBytes = new AtomicLong();
  private int lastByte;

  private InputFile(Path path, InputSettings settings) throws IOException {
    this.path = path;
    InputStream source = openSource(path);
    try {
      InputStream content = new BufferedInputStream(countBytes(source), HEAD_BYTES);
      FileSignatures.checkNotTruncated(
          peekBytes(content, FileSignatures.HEAD_BYTES), String.valueOf(path.getFileName()));
      InputStream decompressed =
          FileSignatures.decompressStream(peekBytes(content, FileSignatures.HEAD_BYTES), content);
      compressed = !decompressed.equals(content);
      content = compressed ? new BufferedInputStream(decompressed) : content;
      FileSignatures.checkSupported(peekBytes(content, FileSignatures.HEAD_BYTES));
      content = trackLastByte(convertToUtf8(content, settings.encoding()));
      int footerRowCount = Objects.requireNonNullElse(settings.footerRows(), 0);
      stream =
          footerRowCount == 0 && settings.commentPrefix() == null
              ? content
              : new BufferedInputStream(
                  new LineFilter(content, footerRowCount, settings.commentPrefix()));
      head = peekBytes(stream, HEAD_BYTES);
    } catch (IOException | BordermineException e) {
      source.close();
      throw e;
    }
  }

  private static InputStream openSource(Path path) {
    try {
      return StorageFailures.guardInput(
          isStandardInput(path) ? System.in : Files.newInputStream(path),
          failure -> StorageFailures.createError("read the file", failure));
    } catch (IOException e) {
      throw StorageFailures.createError("open the file", e);
    }
  }

  /** A byte order mark takes precedence over {@code encoding}, and is removed. */
  private static InputStream convertToUtf8(InputStream content, @Nullable Charset encoding)
      throws IOException {
    ByteOrderMark mark =
        BOMInputStream.builder()
            .setByteArray(peekBytes(content, 4))
            .setByteOrderMarks(
                ByteOrderMark.UTF_8,
                ByteOrderMark.UTF_16LE,
                ByteOrderMark.UTF_16BE,
                ByteOrderMark.UTF_32LE,
                ByteOrderMark.UTF_32BE)
            .get()
            .getBOM();
    content.skipNBytes(mark == null ? 0 : mark.length());
    Charset charset = mark == null ? encoding : Charset.forName(mark.getCharsetName());
    return charset == null || charset.equals(UTF_8)
        ? content
        : new BufferedInputStream(
            ReaderInputStream.builder()
                .setReader(new InputStreamReader(content, charset.newDecoder()))
                .setCharset(UTF_8)
                .get());
  }

  public static String getName(Path path) {
    return isStandardInput(path) ? "standard input" : path.toString();
  }

  public boolean isParquet() {
    return FileSignatures.isParquet(head);
  }

  public boolean hasSpmfMetadata() {
    String start = new String(head, 0, Math.min(head.length, 16), UTF_8);
    return start.startsWith("@CONVERTED_FROM") || start.startsWith("@ITEM=");
  }

  /** Skips the lines that start with {@code @} in a file of SPMF, and returns their number. */
  public long skipSpmfMetadata() throws IOException {
    long lineCount = 0;
    for (;
        hasSpmfMetadata() && Arrays.equals(peekBytes(stream, 1), new byte[] {'@'});
        lineCount++) {
      skipLines(1);
    }
    return lineCount;
  }

  public interface ContentReader {
    void readContent(InputFile file) throws IOException;
  }

  /** Opens {@code path} for {@code reader}, and adds the path to every error. */
  public static void readFile(Path path, InputSettings settings, ContentReader reader) {
    String name = getName(path);
    try (InputFile file = new InputFile(path, settings)) {
      reader.readContent(file);
    } catch (IOException | UncheckedIOException e) {
      if (e instanceof EOFException || e.getCause() instanceof EOFException) {
        throw new InputException(name + ": the compressed data is truncated");
      }
      throw new InputException(
          "cannot read %s: %s; if the file is damaged, copy or export it again"
              .formatted(name, Objects.requireNonNullElse(e.getCause(), e).getMessage()));
    } catch (ItemException e) {
      throw locateItem(e, path, settings);
    } catch (BordermineException e) {
      throw new BordermineException(e.getCode(), name + ": " + e.getMessage(), e.getSites());
    }
  }

  /** Adds the path to {@code error}, and the item's first line if the file can be read again. */
  public static InputException locateItem(ItemException error, Path path, InputSettings settings) {
    if (!isStandardInput(path) && Files.isRegularFile(path)) {
      String firstLine = error.getItem().lines().findFirst().orElse("");
      Pattern item =
          Pattern.compile(
              "(?<!\\w)" + Pattern.quote(firstLine).replace(" ", "\\E\\h\\Q") + "(?!\\w)");
      try (InputFile file = new InputFile(path, settings)) {
        var lines = new BufferedReader(new InputStreamReader(file.stream, UTF_8));
        long lineNumber = 1;
        for (String line = file.isParquet() ? null : lines.readLine();
            line != null;
            line = lines.readLine(), lineNumber++) {
          if (lineNumber > Objects.requireNonNullElse(settings.headerRows(), 0)
              && item.matcher(line).find()) {
            return error.addLocation(path + ": line " + lineNumber);
          }
        }
      } catch (IOException e) {
        // The error is reported without a line.
      }
    }
    return error.addLocation(getName(path));
  }

  /** Returns whether the content can be read from {@link #getPath} at any offset. */
  public boolean isSeekable() {
    return !compressed && !isStandardInput(path) && Files.isRegularFile(path);
  }

  public static boolean isStandardInput(Path path) {
    return path.toString().equals("-");
  }

  /** Returns the fraction of the file that has been read, or NaN if its size is unknown. */
  public double getProgress() {
    long size = isStandardInput(path) ? 0 : path.toFile().length();
    return size == 0 ? Double.NaN : Math.min(1, (double) consumedBytes.get() / size);
  }

  public Path getPath() {
    return path;
  }

  public InputStream getStream() {
    return stream;
  }

  /** Returns the first {@link #HEAD_BYTES} bytes of the content. */
  public byte[] getHead() {
    return head;
  }

  /** Returns the lower-case extension before that of a compression, or an empty string. */
  public String getExtension() {
    String name = String.valueOf(path.getFileName()).toLowerCase(Locale.ROOT);
    for (String suffix : List.of(".gz", ".zst", ".zstd", ".bz2")) {
      name = name.endsWith(suffix) ? name.substring(0, name.length() - suffix.length()) : name;
    }
    return name.contains(".") ? name.substring(name.lastIndexOf('.') + 1) : "";
  }

  public void skipLines(long lineCount) throws IOException {
    for (long skipped = 0; skipped < lineCount; ) {
      int next = stream.read();
      if (next < 0) {
        return;
      }
      if (next == '\n'
          || (next == '\r' && !Arrays.equals(peekBytes(stream, 1), new byte[] {'\n'}))) {
        skipped++;
      }
    }
  }

  @Override
  public void close() throws IOException {
    stream.close();
  }

  /** Returns whether the text, which must have been read to its end, ends with CR or LF. */
  public boolean endsWithLineBreak() {
    return lastByte == '\n' || lastByte == '\r';
  }

  /** Returns whether a further write could extend the last cell that has been read. */
  public boolean endsInsideCell() {
    return !compressed && !endsWithLineBreak() && lastByte != '"';
  }

  private InputStream trackLastByte(InputStream text) {
    return new FilterInputStream(text) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = in.read(buffer, offset, length);
        lastByte = count > 0 ? buffer[offset + count - 1] : lastByte;
        return count;
      }
    };
  }

  private InputStream countBytes(InputStream source) {
    return new FilterInputStream(source) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        // The JDK allocates a native buffer of the requested length.
        int count = in.read(buffer, offset, Math.min(length, HEAD_BYTES));
        consumedBytes.addAndGet(Math.max(count, 0));
        return count;
      }
    };
  }

  private static byte[] peekBytes(InputStream input, int count) throws IOException {
    input.mark(count);
    byte[] bytes = input.readNBytes(count);
    input.reset();
    // Drops the mark, so that large reads bypass the buffer.
    input.mark(0);
    return bytes;
  }
}
