package io.bordermine.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdException;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.result.TreeRows;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Schema;

/** Parses a result of {@code format=tree} into the table that {@link ResultParser} would return. */
public final class TreeParser {
  private final List<String> columnNames;
  private final List<ArrowMessage> batches;
  private final int rowCount;
  private final boolean hasShortItems;

  private TreeParser(Schema schema, List<ArrowMessage> batches) {
    columnNames =
        IntStream.range(0, schema.fieldsLength())
            .mapToObj(index -> schema.fields(index).name())
            .toList();
    hasShortItems =
        schema.fields(getColumnIndex("item")).dictionary().indexType().bitWidth() == Short.SIZE;
    this.batches = batches;
    rowCount = batches.stream().mapToInt(ArrowMessage::getRowCount).sum();
  }

  /** Returns the listed itemsets by descending count or estimate. */
  public static ItemsetTable parseTree(InputStream body) throws IOException {
    try {
      List<ArrowMessage> messages = new ArrayList<>();
      for (ArrowMessage message; (message = ArrowMessage.readMessage(body)) != null; ) {
        messages.add(message);
      }
      // A connection is reused only after the end of its response.
      body.transferTo(OutputStream.nullOutputStream());
      return new TreeParser(messages.get(0).getSchema(), messages.subList(2, messages.size()))
          .readRows()
          .toTable(readStrings(messages.get(1)));
    } catch (IndexOutOfBoundsException | IllegalArgumentException | ZstdException e) {
      throw new IOException("the tree is malformed: " + e.getMessage(), e);
    }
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
