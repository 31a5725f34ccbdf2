package io.bordermine.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdException;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.result.BytePlanes;
import io.bordermine.core.result.RowDifferences;
import io.bordermine.core.result.TreeAssembler;
import io.bordermine.core.result.TreeRows;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Schema;
import org.jspecify.annotations.Nullable;

/** Parses a result of {@code format=tree}, packed or not. */
public final class TreeParser {
  /** The buffers of the columns {@code itemNames} and {@code rowCount} precede the packed ones. */
  private static final int ROW_COUNT_BUFFER = 3;

  /** Those of a list of planes: its nulls and offsets, and their nulls, offsets and bytes. */
  private static final int BUFFERS_PER_PACKED_COLUMN = 5;

  private final Schema schema;
  private final List<String> columnNames;
  private final List<ArrowMessage> batches;
  private final int rowCount;

  private TreeParser(Schema schema, List<ArrowMessage> batches) {
    this.schema = schema;
    columnNames =
        IntStream.range(0, schema.fieldsLength())
            .mapToObj(index -> schema.fields(index).name())
            .toList();
    this.batches = batches;
    rowCount = batches.stream().mapToInt(this::getRowCount).sum();
  }

  /** Returns the listed itemsets by descending count or estimate. */
  public static ItemsetTable parseTree(InputStream body) throws IOException {
    return readTree(body, null).toTable();
  }

  /** Reads a tree that was requested with the result of {@code base}, or without any. */
  public static ResultTree readTree(InputStream body, @Nullable ResultTree base)
      throws IOException {
    try {
      List<ArrowMessage> messages = new ArrayList<>();
      for (ArrowMessage message; (message = ArrowMessage.readMessage(body)) != null; ) {
        messages.add(message);
      }
      // A connection is reused only after the end of its response.
      body.transferTo(OutputStream.nullOutputStream());
      if (messages.size() == 1 && base != null) {
        return base;
      }
      var parser =
          new TreeParser(messages.get(0).getSchema(), messages.subList(2, messages.size()));
      List<String> itemNames = List.of(readStrings(messages.get(1)));
      TreeRows rows =
          parser.isPacked()
              ? parser.unpackRows(itemNames, Objects.requireNonNullElse(base, ResultTree.EMPTY))
              : parser.readRows();
      checkIndexes(rows, itemNames.size());
      return new ResultTree(itemNames, rows);
    } catch (IndexOutOfBoundsException
        | BufferUnderflowException
        | IllegalArgumentException
        | ArithmeticException
        | NegativeArraySizeException
        | ZstdException e) {
      throw new IOException("the tree is malformed: " + e.getMessage(), e);
    }
  }

  private static void checkIndexes(TreeRows rows, int itemCount) {
    for (int row = 0; row < rows.getRowCount(); row++) {
      Objects.checkIndex(rows.parents()[row] - TreeRows.NO_PARENT, row - TreeRows.NO_PARENT);
      Objects.checkIndex(rows.items()[row], itemCount);
    }
  }

  private boolean isPacked() {
    return columnNames.contains("rowCount");
  }

  private int getRowCount(ArrowMessage batch) {
    return isPacked() ? batch.decompressBuffer(ROW_COUNT_BUFFER).getInt() : batch.getRowCount();
  }

  private TreeRows unpackRows(List<String> itemNames, ResultTree base) {
    Map<String, Integer> itemsByName = new HashMap<>();
    itemNames.forEach(name -> itemsByName.put(name, itemsByName.size()));
    boolean exact = !columnNames.containsAll(RowDifferences.listColumnNames(false));
    var assembler =
        new TreeAssembler(
            rowCount,
            exact,
            base.rows(),
            base.itemNames().stream()
                .mapToInt(name -> itemsByName.getOrDefault(name, -1))
                .toArray());
    for (ArrowMessage batch : batches) {
      assembler.addBatch(
          new RowDifferences(
              getRowCount(batch),
              IntStream.range(0, RowDifferences.listColumnNames(exact).size())
                  .mapToObj(columnIndex -> readPlanes(batch, columnIndex))
                  .toList()));
    }
    return assembler.getRows();
  }

  private static long[] readPlanes(ArrowMessage batch, int columnIndex) {
    int firstBuffer = ROW_COUNT_BUFFER + 1 + BUFFERS_PER_PACKED_COLUMN * columnIndex;
    int planeCount = batch.decompressBuffer(firstBuffer + 1).getInt(Integer.BYTES);
    ByteBuffer planes = batch.decompressBuffer(firstBuffer + BUFFERS_PER_PACKED_COLUMN - 1);
    return BytePlanes.decodeValues(planes, planeCount, planes.limit() / Math.max(1, planeCount));
  }

  private static String[] readStrings(ArrowMessage dictionary) {
    IntBuffer offsets = dictionary.decompressBuffer(1).asIntBuffer();
    ByteBuffer text = dictionary.decompressBuffer(2);
    String[] strings = new String[dictionary.getRowCount()];
    for (int index = 0; index < strings.length; index++) {
      byte[] bytes = new byte[offsets.get(index + 1) - offsets.get(index)];
      text.get(offsets.get(index), bytes);
      strings[index] = new String(bytes, UTF_8);
    }
    return strings;
  }

  private TreeRows readRows() {
    boolean exact = columnNames.contains("count");
    boolean hasShortItems =
        schema.fields(getColumnIndex("item")).dictionary().indexType().bitWidth() == Short.SIZE;
    BitSet unlistedRows = new BitSet();
    if (!exact) {
      readColumn(
          "listed",
          (values, start, length) -> {
            BitSet rows = BitSet.valueOf(values);
            rows.flip(0, length);
            rows.stream().forEach(row -> unlistedRows.set(start + row));
          });
    }
    return new TreeRows(
        readInts("parent"),
        hasShortItems ? readShorts("item") : readInts("item"),
        readLongs(exact ? "count" : "estimate"),
        exact ? null : new ItemsetTable.Bounds(readLongs("lowerBound"), readLongs("upperBound")),
        unlistedRows);
  }

  private int[] readShorts(String name) {
    short[] column = new short[rowCount];
    readColumn(name, (values, start, length) -> values.asShortBuffer().get(column, start, length));
    int[] widened = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      widened[row] = column[row];
    }
    return widened;
  }

  private int[] readInts(String name) {
    int[] column = new int[rowCount];
    readColumn(name, (values, start, length) -> values.asIntBuffer().get(column, start, length));
    return column;
  }

  private long[] readLongs(String name) {
    long[] column = new long[rowCount];
    readColumn(name, (values, start, length) -> values.asLongBuffer().get(column, start, length));
    return column;
  }

  private interface BatchReader {
    void readValues(ByteBuffer values, int startRow, int rowCount);
  }

  /** Each column has two buffers: an empty one for nulls, and its values. */
  private void readColumn(String name, BatchReader reader) {
    int columnIndex = getColumnIndex(name);
    int startRow = 0;
    for (ArrowMessage batch : batches) {
      reader.readValues(batch.decompressBuffer(2 * columnIndex + 1), startRow, batch.getRowCount());
      startRow += batch.getRowCount();
    }
  }

  private int getColumnIndex(String name) {
    if (!columnNames.contains(name)) {
      throw new IllegalArgumentException("it has no column " + name);
    }
    return columnNames.indexOf(name);
  }
}
