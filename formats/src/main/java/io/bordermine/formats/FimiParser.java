package io.bordermine.formats;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.BasketBatchBuilder;
import io.bordermine.counting.ScanContext;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Parses FIMI text: UTF-8 with one basket a line and items separated by spaces or tabs. A line ends
 * with LF, CRLF or CR, and a leading byte order mark is ignored.
 */
public final class FimiParser {
  private static final int CHUNK_BYTES = 16 << 20;
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  static final String SEPARATORS = " \t";

  private final int firstSeparator;
  private final int secondSeparator;
  private long lineNumber;

  private FimiParser(String separators, long firstLineNumber) {
    firstSeparator = separators.charAt(0);
    secondSeparator = separators.charAt(separators.length() - 1);
    lineNumber = firstLineNumber;
  }

  /**
   * Parses a whole text.
   *
   * @throws BordermineException naming the line, if the text is not valid UTF-8
   */
  public static BasketBatch parse(byte[] text) {
    return new FimiParser(SEPARATORS, 1).parseChunk(text, text.length);
  }

  /** Parses a stream and passes its baskets to {@code consumer} in order, in several batches. */
  public static void parse(InputStream input, ScanContext context, Consumer<BasketBatch> consumer)
      throws IOException {
    parse(input, SEPARATORS, 1, context, consumer);
  }

  /** Parses a stream with one or two ASCII {@code separators}, and returns the next line number. */
  static long parse(
      InputStream input,
      String separators,
      long firstLineNumber,
      ScanContext context,
      Consumer<BasketBatch> consumer)
      throws IOException {
    FimiParser parser = new FimiParser(separators, firstLineNumber);
    byte[] chunk = new byte[CHUNK_BYTES];
    int size = input.readNBytes(chunk, 0, CHUNK_BYTES);
    while (size == CHUNK_BYTES) {
      int end = size - 1;
      while (end > 0 && chunk[end - 1] != '\n' && (chunk[end - 1] != '\r' || chunk[end] == '\n')) {
        end--;
      }
      if (end == 0) {
        throw new BordermineException(
            ErrorCode.LIMIT_EXCEEDED,
            "line %d exceeds the limit of %d bytes".formatted(parser.lineNumber, CHUNK_BYTES));
      }
      consumer.accept(parser.parseChunk(chunk, end));
      size -= end;
      System.arraycopy(chunk, end, chunk, 0, size);
      size += input.readNBytes(chunk, size, CHUNK_BYTES - size);
    }
    consumer.accept(parser.parseChunk(chunk, size));
    return parser.lineNumber;
  }

  private BasketBatch parseChunk(byte[] text, int end) {
    BasketBatchBuilder builder = new BasketBatchBuilder();
    boolean hasMark =
        lineNumber == 1 && end >= 3 && Arrays.equals(text, 0, 3, BYTE_ORDER_MARK, 0, 3);
    try {
      for (int start = hasMark ? 3 : 0, index = start; index <= end; index++) {
        int next = index < end ? text[index] : firstSeparator;
        boolean endsLine = next == '\n' || next == '\r';
        if (endsLine || next == firstSeparator || next == secondSeparator) {
          if (index > start) {
            builder.addItem(text, start, index - start);
          }
          start = index + 1;
          if (endsLine) {
            builder.endBasket();
            lineNumber += next == '\n' && index > 0 && text[index - 1] == '\r' ? 0 : 1;
          }
        }
      }
    } catch (BordermineException e) {
      throw new BordermineException(e.getCode(), "line " + lineNumber + ": " + e.getMessage());
    }
    return builder.build();
  }
}
