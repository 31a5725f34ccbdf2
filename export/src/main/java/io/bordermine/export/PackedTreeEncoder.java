package io.bordermine.export;

import io.bordermine.core.result.BytePlanes;
import io.bordermine.core.result.RowDifferences;
import io.bordermine.export.arrow.ArrowSchema;
import io.bordermine.export.arrow.ArrowSchema.ColumnType;
import io.bordermine.export.arrow.ArrowSchema.NamedType;
import io.bordermine.export.arrow.RecordBatchBuilder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a tree for the clients. Each batch is one Arrow row, with the {@link BytePlanes} of each
 * column of its {@link RowDifferences}. The first column only makes the stream carry the item
 * names.
 */
public final class PackedTreeEncoder {
  private PackedTreeEncoder() {}

  public static byte[] encodeSchema(boolean exact, @Nullable String metadata) {
    List<NamedType> columns = new ArrayList<>();
    columns.add(new NamedType("itemNames", ColumnType.DICTIONARY_INT32));
    columns.add(new NamedType("rowCount", ColumnType.INT32));
    RowDifferences.listColumnNames(exact)
        .forEach(name -> columns.add(new NamedType(name, ColumnType.BINARY_LIST)));
    return new ArrowSchema(columns, OutputFormat.toKeyValues(metadata)).encodeMessage();
  }

  /** Returns no bytes for an empty batch, whose tree may have no item. */
  public static byte[] encodeBatch(RowDifferences rows) {
    if (rows.rowCount() == 0) {
      return new byte[0];
    }
    var batch = new RecordBatchBuilder(1);
    batch.addInts(new int[] {0});
    batch.addInts(new int[] {rows.rowCount()});
    rows.columns().forEach(column -> batch.addBinaryList(BytePlanes.encodeValues(column)));
    return batch.encodeMessage();
  }
}
