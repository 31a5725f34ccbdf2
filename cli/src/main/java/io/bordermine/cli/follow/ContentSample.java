package io.bordermine.cli.follow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Recognizes an edited copy of a text file that no parser has accepted. The hashes ignore the
 * delimiter, quotes, punctuation, letter case and the order of the columns.
 *
 * @param lineCount of the whole file
 * @param lineHashes of the first lines after the header
 * @param columnHashes of each column of those lines
 */
record ContentSample(long lineCount, List<Integer> lineHashes, List<Integer> columnHashes) {
  private static final int HEAD_BYTES = 1 << 16;
  private static final int SAMPLE_LINE_COUNT = 32;

  /** A repair may add a header, and a final line break. */
  private static final int MAX_ADDED_LINE_COUNT = 2;

  private static final Pattern DELIMITER = Pattern.compile("[,;|\t]");
  private static final Pattern IGNORED_CHARACTERS = Pattern.compile("[\\p{ASCII}&&[^a-z0-9]]+");

  static ContentSample readSample(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] head = input.readNBytes(HEAD_BYTES);
      long lineCount = 0;
      for (byte[] block = head; block.length > 0; block = input.readNBytes(HEAD_BYTES)) {
        for (byte character : block) {
          lineCount += character == '\n' ? 1 : 0;
        }
      }
      List<List<String>> rows = parseRows(head).limit(SAMPLE_LINE_COUNT).toList();
      int columnCount = rows.isEmpty() ? 0 : rows.getFirst().size();
      return new ContentSample(
          lineCount,
          rows.stream().map(ContentSample::hashRow).toList(),
          IntStream.range(0, columnCount).mapToObj(column -> hashColumn(rows, column)).toList());
    }
  }

  private static Stream<List<String>> parseRows(byte[] head) {
    List<List<String>> rows =
        new String(head, ISO_8859_1)
            .toLowerCase(Locale.ROOT)
            .lines()
            .map(line ->
                DELIMITER
                    .splitAsStream(line)
                    .map(cell -> IGNORED_CHARACTERS.matcher(cell).replaceAll(""))
                    .toList())
            .filter(row -> countValues(row) > 0)
            .toList();
    // The header is the first of two consecutive lines with several values, which a title lacks.
    int headerIndex =
        IntStream.range(0, rows.size() - 1)
            .filter(
                index -> countValues(rows.get(index)) > 1 && countValues(rows.get(index + 1)) > 1)
            .findFirst()
            .orElse(0);
    return rows.stream().skip(headerIndex + 1L);
  }

  private static int hashRow(List<String> row) {
    return row.stream().sorted().toList().hashCode();
  }

  private static long countValues(List<String> row) {
    return row.stream().filter(cell -> !cell.isEmpty()).count();
  }

  private static int hashColumn(List<List<String>> rows, int column) {
    return rows.stream().map(row -> column < row.size() ? row.get(column) : "").toList().hashCode();
  }

  boolean sharesLineWith(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return parseRows(input.readNBytes(HEAD_BYTES))
          .map(ContentSample::hashRow)
          .anyMatch(lineHashes::contains);
    }
  }

  /**
   * Returns whether {@code other} has no further rows, and either most of these lines or all of
   * these columns but one. A cumulative export has further rows.
   */
  boolean mayBeEditedInto(ContentSample other) {
    long sharedLineCount = lineHashes.stream().filter(other.lineHashes::contains).count();
    long sharedColumnCount = columnHashes.stream().filter(other.columnHashes::contains).count();
    return other.lineCount <= lineCount + MAX_ADDED_LINE_COUNT
        && (2 * sharedLineCount > lineHashes.size()
            || sharedColumnCount >= Math.max(2, columnHashes.size() - 1));
  }
}
