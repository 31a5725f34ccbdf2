package io.bordermine.export.arrow;

import com.google.flatbuffers.FlatBufferBuilder;
import io.bordermine.core.Amounts;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.DictionaryEncoding;
import org.apache.arrow.flatbuf.DictionaryKind;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;

/** The columns of a stream, none of which has nulls. */
public record ArrowSchema(List<NamedType> columns, Map<String, String> metadata) {
  /** A stream has at most one dictionary. */
  static final long DICTIONARY_ID = 0;

  public enum ColumnType {
    BOOLEAN,
    INT32,
    INT64,
    DOUBLE,
    BINARY,
    BINARY_LIST,
    /** A decimal of 128 bits with the scale of {@link Amounts}. */
    AMOUNT,
    STRING,
    STRING_LIST,
    /** Indexes into the stream's dictionary of strings. */
    DICTIONARY_INT16,
    DICTIONARY_INT32
  }

  public record NamedType(String name, ColumnType type) {}

  public byte[] encodeMessage() {
    var builder = new FlatBufferBuilder();
    int[] fields = columns.stream().mapToInt(column -> addField(builder, column)).toArray();
    int[] entries =
        metadata.entrySet().stream()
            .mapToInt(entry ->
                KeyValue.createKeyValue(
                    builder,
                    builder.createString(entry.getKey()),
                    builder.createString(entry.getValue())))
            .toArray();
    int schema =
        Schema.createSchema(
            builder,
            Endianness.Little,
            Schema.createFieldsVector(builder, fields),
            entries.length == 0 ? 0 : Schema.createCustomMetadataVector(builder, entries),
            0);
    return ArrowMessages.encodeMessage(builder, MessageHeader.Schema, schema, List.of());
  }

  private static int addField(FlatBufferBuilder builder, NamedType column) {
    record TypeTable(byte kind, int offset) {}
    TypeTable type =
        switch (column.type()) {
          case BOOLEAN -> new TypeTable(Type.Bool, addEmptyTable(builder));
          case INT32 -> new TypeTable(Type.Int, Int.createInt(builder, Integer.SIZE, true));
          case INT64 -> new TypeTable(Type.Int, Int.createInt(builder, Long.SIZE, true));
          case DOUBLE ->
              new TypeTable(
                  Type.FloatingPoint, FloatingPoint.createFloatingPoint(builder, Precision.DOUBLE));
          case BINARY -> new TypeTable(Type.Binary, addEmptyTable(builder));
          case STRING, DICTIONARY_INT16, DICTIONARY_INT32 ->
              new TypeTable(Type.Utf8, addEmptyTable(builder));
          case BINARY_LIST, STRING_LIST -> new TypeTable(Type.List, addEmptyTable(builder));
          case AMOUNT ->
              new TypeTable(Type.Decimal, Decimal.createDecimal(builder, 38, Amounts.SCALE, 128));
        };
    int dictionary =
        switch (column.type()) {
          case DICTIONARY_INT16 -> addDictionaryEncoding(builder, Short.SIZE);
          case DICTIONARY_INT32 -> addDictionaryEncoding(builder, Integer.SIZE);
          default -> 0;
        };
    int[] children =
        switch (column.type()) {
          case BINARY_LIST ->
              new int[] {addField(builder, new NamedType("element", ColumnType.BINARY))};
          case STRING_LIST ->
              new int[] {addField(builder, new NamedType("element", ColumnType.STRING))};
          default -> new int[0];
        };
    return Field.createField(
        builder,
        builder.createString(column.name()),
        false,
        type.kind(),
        type.offset(),
        dictionary,
        Field.createChildrenVector(builder, children),
        0);
  }

  private static int addDictionaryEncoding(FlatBufferBuilder builder, int indexBits) {
    return DictionaryEncoding.createDictionaryEncoding(
        builder,
        DICTIONARY_ID,
        Int.createInt(builder, indexBits, true),
        false,
        DictionaryKind.DenseArray);
  }

  private static int addEmptyTable(FlatBufferBuilder builder) {
    builder.startTable(0);
    return builder.endTable();
  }
}
