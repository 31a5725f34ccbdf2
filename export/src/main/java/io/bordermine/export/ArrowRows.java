package io.bordermine.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.WeakCache;
import io.bordermine.export.arrow.ArrowSchema;
import io.bordermine.export.arrow.ArrowSchema.ColumnType;
import io.bordermine.export.arrow.RecordBatchBuilder;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;

/** Writes columns as the messages of an Arrow stream, with the types of {@link ParquetRows}. */
final class ArrowRows {
  private static final int BATCH_ROW_COUNT = 1 << 14;

  /** The blocks of a result have the same array of labels. */
  private static final WeakCache<String[], byte[][]> ENCODED_LABELS =
      new WeakCache<>(labels ->
          Arrays.stream(labels).map(label -> label.getBytes(UTF_8)).toArray(byte[][]::new));

  private ArrowRows() {}

  static void writeSchema(ResultColumns result, Map<String, String> metadata, OutputStream output)
      throws IOException {
    var columns =
        result.getColumns().stream()
            .map(column -> new ArrowSchema.NamedType(column.name(), getType(column)))
            .toList();
    output.write(new ArrowSchema(columns, metadata).encodeMessage());
  }

  private static ColumnType getType(Column column) {
    return switch (column) {
      case Column.Texts _ -> ColumnType.STRING;
      case Column.Decimals _ -> ColumnType.AMOUNT;
      case Column.Counts _ -> ColumnType.INT64;
      case Column.Ratios _ -> ColumnType.DOUBLE;
      case Column.ItemLists _ -> ColumnType.STRING_LIST;
    };
  }

  static void writeRows(ResultColumns result, OutputStream output) throws IOException {
    for (int start = 0; start < result.getRowCount(); start += BATCH_ROW_COUNT) {
      int end = Math.min(result.getRowCount(), start + BATCH_ROW_COUNT);
      var batch = new RecordBatchBuilder(end - start);
      for (Column column : result.getColumns()) {
        switch (column) {
          case Column.Texts texts ->
              batch.addStrings(
                  Arrays.copyOfRange(ENCODED_LABELS.getValue(texts.values()), start, end));
          case Column.Decimals decimals ->
              batch.addDecimals(
                  IntStream.range(start, end).mapToObj(decimals::encodeValue).toList());
          case Column.Counts counts ->
              batch.addLongs(Arrays.copyOfRange(counts.values(), start, end));
          case Column.Ratios ratios ->
              batch.addDoubles(IntStream.range(start, end).mapToDouble(ratios.values()).toArray());
          case Column.ItemLists lists -> addItemLists(lists, start, end, batch);
        }
      }
      output.write(batch.encodeMessage());
    }
  }

  private static void addItemLists(
      Column.ItemLists lists, int startRow, int endRow, RecordBatchBuilder batch) {
    byte[][] labels = ENCODED_LABELS.getValue(lists.labels());
    int firstIndex = lists.offsets()[startRow];
    int[] offsets = new int[endRow - startRow + 1];
    Arrays.setAll(offsets, row -> lists.offsets()[startRow + row] - firstIndex);
    byte[][] elements = new byte[offsets[endRow - startRow]][];
    Arrays.setAll(elements, index -> labels[lists.items()[firstIndex + index]]);
    batch.addStringLists(offsets, elements);
  }
}
