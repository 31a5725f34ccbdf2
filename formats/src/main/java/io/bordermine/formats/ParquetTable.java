package io.bordermine.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.aayushatharva.brotli4j.Brotli4jLoader;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.PqList;
import dev.hardwood.row.PqMap;
import dev.hardwood.row.PqStruct;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import io.bordermine.core.BordermineException;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/** The rows of a Parquet file. */
final class ParquetTable implements Closeable {
  private static final byte[] SIGNATURE = "PAR1".getBytes(UTF_8);

  /** The continuation marker and the length that precede an Arrow IPC message. */
  private static final int IPC_PREFIX_BYTES = 2 * Integer.BYTES;

  /** The library logs its start-up to standard error. The field keeps the level from being lost. */
  private final Logger libraryLogger = Logger.getLogger("dev.hardwood");

  private final ParquetFileReader reader;

  ParquetTable(InputFile file) throws IOException {
    libraryLogger.setLevel(Level.WARNING);
    if (file.isSeekable()) {
      DataSet.checkNotVersioned(file.getPath());
      reader = openReader(file.getPath());
      return;
    }
    // The schema is at the end of the file, so a stream is copied first.
    Path copy = Files.createTempFile("bordermine", ".parquet");
    try {
      try (OutputStream output = Files.newOutputStream(copy)) {
        file.getStream().transferTo(output);
      }
      reader = openReader(copy);
    } finally {
      Files.delete(copy);
    }
  }

  /** The signature is followed by a Thrift field header, which is a control character. */
  static boolean hasSignature(byte[] head) {
    return head.length > SIGNATURE.length
        && Arrays.mismatch(head, SIGNATURE) == SIGNATURE.length
        && head[SIGNATURE.length] < ' '
        && !Character.isWhitespace(head[SIGNATURE.length]);
  }

  List<String> getHeader() {
    return reader.getFileSchema().getRootNode().children().stream().map(SchemaNode::name).toList();
  }

  void readRows(TableReader table, @Nullable ZoneId zone) throws IOException {
    List<String> header = getHeader();
    if (header.contains("_hoodie_commit_time")) {
      throw DataSet.createVersionedError("the column _hoodie_commit_time shows a Hudi table");
    }
    loadBrotliIfNeeded();
    List<SchemaNode> nodes = reader.getFileSchema().getRootNode().children();
    int[] usedColumns = table.getUsedColumns();
    int[] columns =
        IntStream.concat(
                IntStream.of(usedColumns),
                IntStream.of(table.getLayout().unusedColumns())
                    .filter(index -> index < nodes.size()))
            .distinct()
            .toArray();
    String[] names = IntStream.of(columns).mapToObj(header::get).toArray(String[]::new);
    // A projection takes a dot for the path of a nested field.
    ColumnProjection projection =
        String.join("", names).contains(".")
            ? ColumnProjection.all()
            : ColumnProjection.columns(names);
    List<Object> cells = new ArrayList<>(Collections.nCopies(header.size(), ""));
    Map<String, ChronoUnit> periodUnits = new HashMap<>();
    Set<String> durationColumns = new HashSet<>();
    readArrowTypes(durationColumns, periodUnits);
    int dateColumn = table.getLayout().dateColumn();
    if (dateColumn >= 0 && durationColumns.contains(table.getLayout().header().get(dateColumn))) {
      throw new InputException(
          "the date column '%s' has durations; pass --date-column with another name, or --date-column none"
              .formatted(header.get(dateColumn)));
    }
    if (dateColumn >= 0) {
      checkDatePeriods(table.getLayout(), periodUnits, zone);
    }
    long rowNumber = 1;
    try (RowReader rows = reader.buildRowReader().projection(projection).build()) {
      for (; rows.hasNext(); rowNumber++) {
        rows.next();
        for (int index = 0; index < columns.length; index++) {
          SchemaNode node = nodes.get(columns[index]);
          boolean isCode = index < usedColumns.length && !table.isQuantityColumn(columns[index]);
          Object value =
              node instanceof SchemaNode.PrimitiveNode primitive
                      && primitive.type() == PhysicalType.INT96
                  ? rows.getTimestamp(node.name())
                  : rows.getValue(node.name());
          // Widened, 30.1f + 20.2f would exceed the return 50.3f.
          if (value instanceof Float number && table.isQuantityColumn(columns[index])) {
            value = Double.valueOf(number.toString());
          }
          ChronoUnit unit = periodUnits.get(node.name());
          // Seconds in the date column have always been read as a Unix time.
          if (unit != null
              && value instanceof Long ordinal
              && (index >= usedColumns.length
                  || (columns[index] == dateColumn && unit != ChronoUnit.SECONDS))) {
            value = convertPeriod(ordinal, unit);
          }
          if (index >= usedColumns.length && node instanceof SchemaNode.GroupNode) {
            cells.set(columns[index], value == null ? "" : formatNestedValue(value));
            continue;
          }
          if (index >= usedColumns.length
              && value instanceof Long
              && durationColumns.contains(node.name())) {
            cells.set(columns[index], new DurationCell(value.toString()));
            continue;
          }
          cells.set(
              columns[index],
              value instanceof PqList list
                  ? list.values().stream()
                      .map(item -> CellValues.normalizeText(formatValue(item, node, isCode)))
                      .toList()
                  : CellValues.normalizeText(formatValue(value, node, isCode)));
        }
        table.addRow(cells);
      }
    } catch (InputException e) {
      throw e.addLocation("row " + rowNumber);
    } catch (BordermineException e) {
      throw e;
    } catch (RuntimeException e) {
      throw createFormatError(e);
    }
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  /**
   * Parquet stores a duration and a pandas {@code Period} as plain integers. Their types are only
   * in {@code ARROW:schema}, which is an Arrow IPC message in Base64.
   */
  private void readArrowTypes(Set<String> durationColumns, Map<String, ChronoUnit> periodUnits) {
    String encoded = reader.getFileMetaData().keyValueMetadata().get("ARROW:schema");
    if (encoded == null) {
      return;
    }
    try {
      ByteBuffer message =
          ByteBuffer.wrap(Base64.getDecoder().decode(encoded)).position(IPC_PREFIX_BYTES);
      var schema = (Schema) Message.getRootAsMessage(message).header(new Schema());
      for (int index = 0; index < schema.fieldsLength(); index++) {
        Field field = schema.fields(index);
        if (field.typeType() == Type.Duration) {
          durationColumns.add(field.name());
        }
        periodUnits.compute(field.name(), (_, _) -> findPeriodUnit(field));
      }
    } catch (RuntimeException _) {
      // FlatBuffers does not verify its input, and the rows are readable without this metadata.
    }
  }

  /** Returns null unless {@code field} has periods of a day, an hour, a minute or a second. */
  private static @Nullable ChronoUnit findPeriodUnit(Field field) {
    Map<String, String> metadata = new HashMap<>();
    for (int index = 0; index < field.customMetadataLength(); index++) {
      metadata.put(field.customMetadata(index).key(), field.customMetadata(index).value());
    }
    if (!"pandas.period".equals(metadata.get("ARROW:extension:name"))) {
      return null;
    }
    // The value is JSON such as {"freq": "15min"}. The ordinal does not depend on the multiple.
    return switch (metadata
        .getOrDefault("ARROW:extension:metadata", "")
        .replaceAll("freq|[^A-Za-z]", "")) {
      case "D" -> ChronoUnit.DAYS;
      case "h", "H" -> ChronoUnit.HOURS;
      case "min", "T" -> ChronoUnit.MINUTES;
      case "s", "S" -> ChronoUnit.SECONDS;
      default -> null;
    };
  }

  private static void checkDatePeriods(
      TableLayout layout, Map<String, ChronoUnit> periodUnits, @Nullable ZoneId zone) {
    String name = layout.header().get(layout.dateColumn());
    ChronoUnit unit = periodUnits.get(name);
    if (unit == ChronoUnit.SECONDS) {
      if (zone != null && !zone.normalized().equals(ZoneOffset.UTC)) {
        throw new InputException(
            ("the date column '%s' has pandas periods of seconds, which are local times; pass --time-zone UTC"
                    + " to take them as written (if they have been loaded with another zone, expire their source first)")
                .formatted(name));
      }
    } else if (unit != null
        && IntStream.of(layout.basketColumns()).anyMatch(index -> index == layout.dateColumn())) {
      // The conversion to a date would change the ids that earlier loads stored as integers.
      throw new InputException(
          ("the date column '%s' has pandas periods, and is also a basket column; export it as dates or timestamps"
                  + " (if the input has been loaded, expire its source first), or pass --date-column none")
              .formatted(name));
    }
  }

  private static Temporal convertPeriod(long ordinal, ChronoUnit unit) {
    return unit == ChronoUnit.DAYS
        ? LocalDate.ofEpochDay(ordinal)
        : LocalDate.EPOCH.atStartOfDay().plus(ordinal, unit);
  }

  /**
   * The Brotli library unpacks itself into {@code java.io.tmpdir}, which may be mounted noexec, and
   * has no property of its own. It gets the directory that the launcher chose for Zstandard.
   */
  private void loadBrotliIfNeeded() {
    String directory = System.getProperty("ZstdTempFolder");
    if (directory != null
        && reader.getFileMetaData().rowGroups().stream()
            .flatMap(group -> group.columns().stream())
            .anyMatch(column -> column.metaData().codec() == CompressionCodec.BROTLI)) {
      String temporaryDirectory = System.setProperty("java.io.tmpdir", directory);
      try {
        Brotli4jLoader.ensureAvailability();
      } finally {
        System.setProperty("java.io.tmpdir", temporaryDirectory);
      }
    }
  }

  private static ParquetFileReader openReader(Path path) {
    try {
      return ParquetFileReader.open(dev.hardwood.InputFile.of(path));
    } catch (IOException | RuntimeException e) {
      throw createFormatError(e);
    }
  }

  /** The library reports corrupt data with many types of unchecked exception. */
  private static InputException createFormatError(Exception cause) {
    return new InputException("cannot read the file as Parquet: " + cause.getMessage());
  }

  private static boolean isUnsigned(SchemaNode node) {
    return node instanceof SchemaNode.GroupNode group
        ? group.isList() && isUnsigned(group.getListElement())
        : ((SchemaNode.PrimitiveNode) node).logicalType() instanceof LogicalType.IntType type
            && !type.isSigned();
  }

  /** Returns the names and values within a group, for {@link UnusedColumnCheck}. */
  private static String formatNestedValue(@Nullable Object value) {
    StringJoiner parts = new StringJoiner(",", "[", "]");
    switch (value) {
      case PqList list -> list.values().forEach(element -> parts.add(formatNestedValue(element)));
      case PqMap map ->
          map.getEntries()
              .forEach(entry -> parts.add(formatField(entry.getKey(), entry.getValue())));
      case PqStruct struct -> {
        for (int index = 0; index < struct.getFieldCount(); index++) {
          parts.add(formatField(struct.getFieldName(index), struct.getValue(index)));
        }
      }
      case null, default -> {
        return UnusedColumnCheck.quoteNestedText(
            value instanceof byte[] bytes ? new String(bytes, UTF_8) : String.valueOf(value));
      }
    }
    return parts.toString();
  }

  private static String formatField(Object name, @Nullable Object value) {
    return formatNestedValue(name) + ":" + formatNestedValue(value);
  }

  /** Takes true for {@code isCode} to reject a value that has no exact text, such as a fraction. */
  private static String formatValue(@Nullable Object value, SchemaNode column, boolean isCode) {
    return switch (value) {
      case null -> "";
      case Integer number when isUnsigned(column) -> Integer.toUnsignedString(number);
      case Long number when isUnsigned(column) -> Long.toUnsignedString(number);
      case Short number when isUnsigned(column) -> Integer.toString(Short.toUnsignedInt(number));
      case Byte number when isUnsigned(column) -> Integer.toString(Byte.toUnsignedInt(number));
      case Float number when number.isNaN() || Math.abs(number) < 0x1p24 ->
          formatValue(number.doubleValue(), column, isCode);
      case String _, Boolean _, Integer _, Long _, Short _, Byte _, Temporal _, UUID _ ->
          value.toString();
      case BigDecimal number -> number.stripTrailingZeros().toPlainString();
      // pandas stores an integer column with missing values as doubles.
      case Double number when number.isNaN() -> "";
      // A spreadsheet rounds a code of 12 or more digits to 6, and pandas parses that as a double.
      case Double number when isCode && number >= 1e11 && number % 1e6 == 0 ->
          throw new InputException(
              "the code "
                  + number
                  + " is floating point and may have lost digits; export codes as text");
      case Double number when number == Math.rint(number) && Math.abs(number) < 0x1p53 ->
          Long.toString(number.longValue());
      case byte[] bytes when Arrays.equals(new String(bytes, UTF_8).getBytes(UTF_8), bytes) ->
          new String(bytes, UTF_8);
      case Object _ when !isCode ->
          value instanceof byte[] bytes ? Arrays.toString(bytes) : value.toString();
      default ->
          throw new InputException(
              "column '" + column.name() + "' must hold text, integers or dates");
    };
  }
}
