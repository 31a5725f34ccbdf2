package io.bordermine.formats.parsing;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the CSV rows that have at least one value. */
public final class CsvRows {
  private static final int MAX_CELL_COUNT = 1 << 20;
  private static final int MAX_SHARED_COLUMN_COUNT = 64;

  private CsvRows() {}

  public static void readRows(
      InputStream input, char separator, long firstLineNumber, Consumer<TextRow> consumer)
      throws IOException {
    RowHandler handler = new RowHandler(firstLineNumber);
    try {
      configureReader(separator)
          .allowUnclosedQuote(false)
          .build(handler, new InputStreamReader(input, UTF_8.newDecoder()))
          .forEach(consumer);
    } catch (CsvParseException e) {
      // The library wraps even a full heap, which is no fault of the file.
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw new InputException(handler.getLineNumber(), "malformed CSV: " + describeError(e));
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CharacterCodingException) {
        throw new InputException(
            "the text at or after line "
                + handler.getLineNumber()
                + " is not valid UTF-8; pass --encoding, such as windows-1252");
      }
      throw e;
    }
  }

  /** Omits the library's line number, which does not count the skipped lines. */
  private static String describeError(CsvParseException error) {
    String message =
        String.valueOf(Objects.requireNonNullElse(error.getCause(), error).getMessage())
            .replaceFirst(" *\\(?record starting at line \\d+\\)?", "");
    return message.contains("quote")
        ? message
            + "; close each quoted cell, and write a quote within it twice, not with a backslash escape (in Spark, set the option escape to a quote)"
        : message;
  }

  /** Parses the start of a file, up to the first row that is malformed with {@code separator}. */
  public static List<TextRow> parseSample(String text, char separator) {
    List<TextRow> rows = new ArrayList<>();
    try {
      configureReader(separator).build(new RowHandler(1), text).forEach(rows::add);
    } catch (CsvParseException e) {
      // Either the separator is wrong, or readRows reports the error.
    }
    return rows;
  }

  private static CsvReader.CsvReaderBuilder configureReader(char separator) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .trimWhitespacesAroundQuotes(separator > ' ')
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
  }

  private static final class RowHandler extends AbstractBaseCsvCallbackHandler<TextRow> {
    private final long firstLineNumber;
    private List<String> cells = new ArrayList<>();
    private boolean hasValue;

    /** By column, the last ASCII cell. The rows of a receipt repeat its id, site and date. */
    private final String[] lastCells = new String[MAX_SHARED_COLUMN_COUNT];

    RowHandler(long firstLineNumber) {
      this.firstLineNumber = firstLineNumber;
      Arrays.fill(lastCells, "");
    }

    long getLineNumber() {
      return firstLineNumber + Math.max(0, getStartingLineNumber() - 1);
    }

    @Override
    protected void handleBegin(long startingLineNumber) {
      cells = new ArrayList<>(cells.size());
      hasValue = false;
    }

    @Override
    protected void handleField(int index, char[] buffer, int offset, int length, boolean quoted) {
      if (index == MAX_CELL_COUNT) {
        throw new CsvParseException("the row exceeds the limit of " + MAX_CELL_COUNT + " cells");
      }
      boolean isRepeat =
          index < lastCells.length && hasText(lastCells[index], buffer, offset, length);
      String cell = isRepeat ? lastCells[index] : createCell(index, buffer, offset, length);
      cells.add(cell);
      hasValue |= !cell.isEmpty();
    }

    /** Compares from the end, where consecutive numbers differ. */
    private static boolean hasText(String text, char[] buffer, int offset, int length) {
      if (text.length() != length) {
        return false;
      }
      int index = length - 1;
      while (index >= 0 && text.charAt(index) == buffer[offset + index]) {
        index--;
      }
      return index < 0;
    }

    private String createCell(int index, char[] buffer, int offset, int length) {
      int characterBits = 0;
      for (int position = offset; position < offset + length; position++) {
        characterBits |= buffer[position];
      }
      String text = new String(buffer, offset, length);
      if (characterBits >= 0x80) {
        return CellValues.normalizeText(text);
      }
      String cell = text.trim();
      if (index < lastCells.length) {
        lastCells[index] = cell;
      }
      return cell;
    }

    @Override
    protected @Nullable TextRow buildRecord() {
      return hasValue ? new TextRow(getLineNumber(), cells) : null;
    }
  }
}
