package io.bordermine.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The lines of a stream without its last rows, and with empty lines in place of comments. A line of
 * only separators is no row.
 */
final class LineFilter extends InputStream {
  private final BufferedReader lines;
  private final int footerRowCount;
  private final @Nullable String commentPrefix;

  /** Each row with the empty lines above it. */
  private final ArrayDeque<String> rows = new ArrayDeque<>();

  private ByteBuffer current = ByteBuffer.allocate(0);

  LineFilter(InputStream input, int footerRowCount, @Nullable String commentPrefix) {
    this.commentPrefix =
        commentPrefix == null ? null : new String(commentPrefix.getBytes(UTF_8), ISO_8859_1);
    lines = new BufferedReader(new InputStreamReader(input, ISO_8859_1));
    this.footerRowCount = footerRowCount;
  }

  @Override
  public int read() throws IOException {
    return current.hasRemaining() || readRow() ? current.get() & 0xFF : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length > 0 && !current.hasRemaining() && !readRow()) {
      return -1;
    }
    int count = Math.min(length, current.remaining());
    current.get(target, offset, count);
    return count;
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }

  private boolean readRow() throws IOException {
    StringBuilder row = new StringBuilder();
    while (rows.size() <= footerRowCount) {
      String line = lines.readLine();
      if (line == null) {
        return false;
      }
      line = commentPrefix != null && line.stripLeading().startsWith(commentPrefix) ? "" : line;
      row.append(line).append('\n');
      if (line.chars().anyMatch(character -> " \t,;|".indexOf(character) < 0)) {
        rows.add(row.toString());
        row.setLength(0);
      }
    }
    current = ByteBuffer.wrap(rows.remove().getBytes(ISO_8859_1));
    return true;
  }
}
