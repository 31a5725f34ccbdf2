package io.bordermine.formats.parsing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.bordermine.counting.ScanContext;
import io.bordermine.formats.FimiParser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;

/**
 * Parses CSV with one basket a row. The lines before the first quote need no CSV grammar, so they
 * go through the faster tokenizer of {@link FimiParser}.
 */
public final class BasketCsvParser {
  private BasketCsvParser() {}

  public static void parse(
      InputStream input,
      char separator,
      long firstLineNumber,
      ScanContext context,
      ChunkBuilder output)
      throws IOException {
    UnquotedLines unquotedLines = new UnquotedLines(input);
    long lineNumber =
        FimiParser.parse(
            unquotedLines, String.valueOf(separator), firstLineNumber, context, output::addBatch);
    CsvRows.readRows(
        unquotedLines.getRemainder(),
        separator,
        lineNumber,
        row -> {
          row.cells().forEach(output::addCell);
          output.endBasket();
        });
  }

  /** The lines of a stream before the first that has a quote or exceeds the buffer. */
  private static final class UnquotedLines extends InputStream {
    private final InputStream source;
    private final byte[] buffer = new byte[1 << 17];
    private int position;
    private int unquotedEnd;
    private int size;

    UnquotedLines(InputStream source) {
      this.source = source;
    }

    InputStream getRemainder() {
      return new SequenceInputStream(
          new ByteArrayInputStream(buffer, position, size - position), source);
    }

    @Override
    public int read() throws IOException {
      return position < unquotedEnd || fillBuffer() ? buffer[position++] & 0xFF : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      if (length > 0 && position == unquotedEnd && !fillBuffer()) {
        return -1;
      }
      int count = Math.min(length, unquotedEnd - position);
      System.arraycopy(buffer, position, target, offset, count);
      position += count;
      return count;
    }

    private boolean fillBuffer() throws IOException {
      size -= position;
      System.arraycopy(buffer, position, buffer, 0, size);
      position = 0;
      size += source.readNBytes(buffer, size, buffer.length - size);
      // String.indexOf is a vectorized intrinsic, unlike a loop over the bytes.
      int quoteIndex = new String(buffer, 0, size, ISO_8859_1).indexOf('"');
      if (quoteIndex < 0 && size < buffer.length) {
        unquotedEnd = size;
        return size > 0;
      }
      unquotedEnd = quoteIndex >= 0 ? quoteIndex : size - 1;
      while (unquotedEnd > 0 && !isLineStart(unquotedEnd)) {
        unquotedEnd--;
      }
      return unquotedEnd > 0;
    }

    private boolean isLineStart(int index) {
      return buffer[index - 1] == '\n' || (buffer[index - 1] == '\r' && buffer[index] != '\n');
    }
  }
}
