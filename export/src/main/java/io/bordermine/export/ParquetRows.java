package io.bordermine.export;

import io.bordermine.core.Amounts;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/** Writes Parquet with parquet-java. A record is a row index. */
final class ParquetRows extends WriteSupport<Integer> {
  private static final long ROW_GROUP_BYTES = 16 << 20;

  private final List<Column> columns;
  private IntConsumer rowWriter = _ -> {};

  private ParquetRows(List<Column> columns) {
    this.columns = columns;
  }

  static void writeRows(ResultColumns result, Map<String, String> metadata, OutputStream output)
      throws IOException {
    try (ParquetWriter<Integer> writer =
        new WriterBuilder(result, output)
            .withCompressionCodec(CompressionCodecName.SNAPPY)
            .withRowGroupSize(ROW_GROUP_BYTES)
            .withExtraMetaData(metadata)
            .build()) {
      for (int row = 0; row < result.getRowCount(); row++) {
        writer.write(row);
      }
    }
  }

  @Override
  @SuppressWarnings("deprecation")
  public WriteContext init(Configuration configuration) {
    List<Type> fields = columns.stream().map(ParquetRows::createType).toList();
    return new WriteContext(new MessageType("result", fields), Map.of());
  }

  private static Type createType(Column column) {
    return switch (column) {
      case Column.Texts _ ->
          Types.required(PrimitiveTypeName.BINARY)
              .as(LogicalTypeAnnotation.stringType())
              .named(column.name());
      case Column.Decimals _ ->
          Types.required(PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY)
              .length(Column.Decimals.BYTE_COUNT)
              .as(LogicalTypeAnnotation.decimalType(Amounts.SCALE, Column.Decimals.PRECISION))
              .named(column.name());
      case Column.Counts _ -> Types.required(PrimitiveTypeName.INT64).named(column.name());
      case Column.Ratios _ -> Types.required(PrimitiveTypeName.DOUBLE).named(column.name());
      case Column.ItemLists _ ->
          Types.requiredList()
              .requiredElement(PrimitiveTypeName.BINARY)
              .as(LogicalTypeAnnotation.stringType())
              .named(column.name());
    };
  }

  @Override
  public void prepareForWrite(RecordConsumer consumer) {
    List<IntConsumer> cellWriters =
        columns.stream().map(column -> createCellWriter(column, consumer)).toList();
    rowWriter =
        row -> {
          consumer.startMessage();
          for (int index = 0; index < columns.size(); index++) {
            consumer.startField(columns.get(index).name(), index);
            cellWriters.get(index).accept(row);
            consumer.endField(columns.get(index).name(), index);
          }
          consumer.endMessage();
        };
  }

  @Override
  public void write(Integer row) {
    rowWriter.accept(row);
  }

  private static IntConsumer createCellWriter(Column column, RecordConsumer consumer) {
    return switch (column) {
      case Column.Texts texts -> row -> consumer.addBinary(Binary.fromString(texts.values()[row]));
      case Column.Decimals decimals ->
          row -> consumer.addBinary(Binary.fromConstantByteArray(decimals.encodeValue(row)));
      case Column.Counts counts -> row -> consumer.addLong(counts.values()[row]);
      case Column.Ratios ratios -> row -> consumer.addDouble(ratios.values().applyAsDouble(row));
      case Column.ItemLists lists -> {
        Binary[] labels =
            Arrays.stream(lists.labels())
                .map(label -> Binary.fromConstantByteArray(label.getBytes(StandardCharsets.UTF_8)))
                .toArray(Binary[]::new);
        yield row -> {
          consumer.startGroup();
          consumer.startField("list", 0);
          for (int index = lists.offsets()[row]; index < lists.offsets()[row + 1]; index++) {
            consumer.startGroup();
            consumer.startField("element", 0);
            consumer.addBinary(labels[lists.items()[index]]);
            consumer.endField("element", 0);
            consumer.endGroup();
          }
          consumer.endField("list", 0);
          consumer.endGroup();
        };
      }
    };
  }

  private static final class WriterBuilder extends ParquetWriter.Builder<Integer, WriterBuilder> {
    private final ResultColumns result;

    WriterBuilder(ResultColumns result, OutputStream output) {
      super(new StreamFile(output));
      this.result = result;
    }

    @Override
    protected WriterBuilder self() {
      return this;
    }

    @Override
    @SuppressWarnings("deprecation")
    protected WriteSupport<Integer> getWriteSupport(Configuration configuration) {
      return new ParquetRows(result.getColumns());
    }
  }

  /** Presents a stream as a Parquet file, and leaves it open. */
  private static final class StreamFile extends PositionOutputStream implements OutputFile {
    private final OutputStream output;
    private long position;

    StreamFile(OutputStream output) {
      this.output = new BufferedOutputStream(output);
    }

    @Override
    public void write(int value) throws IOException {
      output.write(value);
      position++;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      output.write(bytes, offset, length);
      position += length;
    }

    @Override
    public void close() throws IOException {
      output.flush();
    }

    @Override
    public long getPos() {
      return position;
    }

    @Override
    public PositionOutputStream create(long blockSizeHint) {
      return this;
    }

    @Override
    public PositionOutputStream createOrOverwrite(long blockSizeHint) {
      return this;
    }

    @Override
    public boolean supportsBlockSize() {
      return false;
    }

    @Override
    public long defaultBlockSize() {
      return 0;
    }
  }
}
