package io.bordermine.formats.detection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.formats.InputException;
import io.bordermine.formats.InputFile;
import io.bordermine.formats.parsing.CsvRows;
import io.bordermine.formats.parsing.TextRow;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.StringTokenizer;
import org.jspecify.annotations.Nullable;

/** The first lines of a text file, from which its layout is detected. */
public final class TextSample {
  private static final String SEPARATORS = ",;\t|";
  static final int MAX_LINE_COUNT = 400;

  private final List<String> lines;

  public TextSample(InputFile file) {
    String bytes = new String(file.getHead(), ISO_8859_1);
    if (bytes.indexOf(0) >= 0) {
      throw new InputException(
          bytes.contains("\n\0") || bytes.contains("\0\n") || bytes.indexOf(0) < 2
              ? "the file has NUL bytes; if it is UTF-16 text, pass --encoding UTF-16LE or --encoding UTF-16BE"
              : "the file has NUL bytes, so it is damaged or in an unknown format; convert it to CSV or Parquet");
    }
    ByteBuffer head = ByteBuffer.wrap(file.getHead());
    boolean complete = head.limit() < InputFile.HEAD_BYTES;
    CharBuffer text = CharBuffer.allocate(head.limit());
    boolean malformed = UTF_8.newDecoder().decode(head, text, complete).isError();
    if (malformed) {
      throw new InputException(
          (text.flip() + ".").lines().count(),
          "the text is not valid UTF-8; pass --encoding, such as windows-1252");
    }
    List<String> allLines = text.flip().toString().lines().limit(MAX_LINE_COUNT).toList();
    lines = complete || allLines.size() == 1 ? allLines : allLines.subList(0, allLines.size() - 1);
  }

  /** Returns the first line that is not blank, or an empty string. */
  String getFirstLine() {
    for (String line : lines) {
      if (!line.isBlank()) {
        return line.strip();
      }
    }
    return "";
  }

  boolean hasLine(String text) {
    return lines.stream().anyMatch(line -> line.strip().equalsIgnoreCase(text));
  }

  /** Returns the separator that a first line such as {@code sep=;} declares for Excel. */
  @Nullable Character getDeclaredSeparator() {
    return !lines.isEmpty()
            && lines.getFirst().length() == 5
            && lines.getFirst().startsWith("sep=")
            && SEPARATORS.indexOf(lines.getFirst().charAt(4)) >= 0
        ? lines.getFirst().charAt(4)
        : null;
  }

  /** Returns the usual separators that occur, by descending {@link #getLineFraction}. */
  public List<Character> findSeparators() {
    String text = String.join("", lines);
    List<Character> separators = new ArrayList<>();
    for (int index = 0; index < SEPARATORS.length(); index++) {
      char separator = SEPARATORS.charAt(index);
      if (text.indexOf(separator) >= 0 && getLineFraction(separator) > 0) {
        separators.add(separator);
      }
    }
    separators.sort(Comparator.comparingDouble(separator -> -getLineFraction(separator)));
    return separators;
  }

  /** Returns the fraction of the non-blank lines that contain {@code character} outside quotes. */
  double getLineFraction(char character) {
    int lineCount = 0;
    int matchCount = 0;
    for (String line : lines) {
      if (!line.isBlank()) {
        lineCount++;
        matchCount += containsUnquoted(line, character) ? 1 : 0;
      }
    }
    return (double) matchCount / Math.max(1, lineCount);
  }

  public List<TextRow> splitCsv(char separator) {
    return CsvRows.parseSample(String.join("\n", lines), separator);
  }

  List<TextRow> splitWords(String separators) {
    List<TextRow> rows = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      List<String> words = new ArrayList<>();
      for (var tokens = new StringTokenizer(lines.get(index), separators);
          tokens.hasMoreTokens(); ) {
        words.add(tokens.nextToken());
      }
      if (!words.isEmpty()) {
        rows.add(new TextRow(index + 1, words));
      }
    }
    return rows;
  }

  private static boolean containsUnquoted(String line, char character) {
    boolean quoted = false;
    for (int index = 0; index < line.length(); index++) {
      if (!quoted && line.charAt(index) == character) {
        return true;
      }
      quoted ^= line.charAt(index) == '"';
    }
    return false;
  }
}
