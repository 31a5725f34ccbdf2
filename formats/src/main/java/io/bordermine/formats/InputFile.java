package io.bordermine.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.BordermineException;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/** An open file or standard input, decompressed if it starts with the gzip signature. */
public final class InputFile implements Closeable {
  static final int HEAD_BYTES = 1 << 16;

  private final Path path;
  private final InputStream stream;
  private final byte[] head;
  private final boolean compressed;
  private final AtomicLong consumedBytes = new AtomicLong();

  private InputFile(Path path) throws IOException {
    this.path = path;
    InputStream source = isStandardInput(path) ? System.in : new FileInputStream(path.toFile());
    try {
      InputStream content = new BufferedInputStream(countBytes(source), HEAD_BYTES);
      compressed = Arrays.equals(peekBytes(content, 2), new byte[] {0x1F, (byte) 0x8B});
      if (compressed) {
        content = new BufferedInputStream(Gzip.openStream(content));
      }
      stream = content;
      if (new String(peekBytes(stream, 3), UTF_8).equals("\uFEFF")) {
        stream.skipNBytes(3);
      }
      head = peekBytes(stream, HEAD_BYTES);
    } catch (IOException e) {
      source.close();
      throw e;
    }
  }

  interface ContentReader {
    void readContent(InputFile file) throws IOException;
  }

  /** Opens {@code path} for {@code reader}, and adds the path to every error. */
  static void readFile(Path path, ContentReader reader) {
    String name = isStandardInput(path) ? "standard input" : path.toString();
    try (InputFile file = new InputFile(path)) {
      reader.readContent(file);
    } catch (FileNotFoundException e) {
      throw new InputException("cannot open " + e.getMessage());
    } catch (IOException | UncheckedIOException e) {
      if (e instanceof EOFException || e.getCause() instanceof EOFException) {
        throw new InputException(name + ": the compressed data is truncated");
      }
      throw new InputException(
          "cannot read " + name + ": " + Objects.requireNonNullElse(e.getCause(), e));
    } catch (BordermineException e) {
      throw new BordermineException(e.getCode(), name + ": " + e.getMessage(), e.getSites());
    }
  }

  /** Returns whether the content can be read from {@link #getPath} at any offset. */
  boolean isSeekable() {
    return !compressed && !isStandardInput(path) && Files.isRegularFile(path);
  }

  public static boolean isStandardInput(Path path) {
    return path.toString().equals("-");
  }

  /** Returns the fraction of the file that has been read, or NaN if its size is unknown. */
  double getProgress() {
    long size = isStandardInput(path) ? 0 : path.toFile().length();
    return size == 0 ? Double.NaN : Math.min(1, (double) consumedBytes.get() / size);
  }

  Path getPath() {
    return path;
  }

  InputStream getStream() {
    return stream;
  }

  /** Returns the first {@link #HEAD_BYTES} bytes of the content. */
  byte[] getHead() {
    return head;
  }

  /** Returns the lower-case extension before any {@code .gz}, or an empty string. */
  String getExtension() {
    String name = String.valueOf(path.getFileName()).toLowerCase(Locale.ROOT);
    name = name.endsWith(".gz") ? name.substring(0, name.length() - 3) : name;
    return name.contains(".") ? name.substring(name.lastIndexOf('.') + 1) : "";
  }

  void skipLines(long lineCount) throws IOException {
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

  private InputStream countBytes(InputStream source) {
    return new FilterInputStream(source) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        // FileInputStream allocates a native buffer of the requested length.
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
