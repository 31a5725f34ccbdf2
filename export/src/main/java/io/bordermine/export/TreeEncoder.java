package io.bordermine.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.result.TreeRows;
import io.bordermine.export.arrow.ArrowSchema;
import io.bordermine.export.arrow.ArrowSchema.ColumnType;
import io.bordermine.export.arrow.ArrowSchema.NamedType;
import io.bordermine.export.arrow.RecordBatchBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the messages of {@link OutputFormat#TREE}: the schema, the items, and the batches. */
public record TreeEncoder(boolean exact, int itemCount) {
  private boolean hasShortItems() {
    return itemCount <= Short.MAX_VALUE;
  }

  public byte[] encodeSchema(@Nullable String metadata) {
    List<NamedType> columns = new ArrayList<>();
    columns.add(new NamedType("parent", ColumnType.INT32));
    columns.add(
        new NamedType(
            "item", hasShortItems() ? ColumnType.DICTIONARY_INT16 : ColumnType.DICTIONARY_INT32));
    for (String name : exact ? List.of("count") : List.of("lowerBound", "upperBound", "estimate")) {
      columns.add(new NamedType(name, ColumnType.INT64));
    }
    if (!exact) {
      columns.add(new NamedType("listed", ColumnType.BOOLEAN));
    }
    return new ArrowSchema(columns, OutputFormat.toKeyValues(metadata)).encodeMessage();
  }

  public static byte[] encodeItems(String[] itemNames) {
    var dictionary = new RecordBatchBuilder(itemNames.length);
    dictionary.addStrings(
        Arrays.stream(itemNames).map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new));
    return dictionary.encodeDictionaryMessage();
  }

  public byte[] encodeBatch(TreeRows rows) {
    var batch = new RecordBatchBuilder(rows.getRowCount());
    batch.addInts(rows.parents());
    if (hasShortItems()) {
      batch.addShorts(rows.items());
    } else {
      batch.addInts(rows.items());
    }
    ItemsetTable.Bounds bounds = rows.bounds();
    if (bounds == null) {
      batch.addLongs(rows.counts());
    } else {
      batch.addLongColumns(List.of(bounds.lower(), bounds.upper(), rows.counts()));
      BitSet listedRows = new BitSet();
      listedRows.set(0, rows.getRowCount());
      listedRows.andNot(rows.unlistedRows());
      batch.addBooleans(listedRows);
    }
    return batch.encodeMessage();
  }
}
