package io.bordermine.formats.parsing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.aayushatharva.brotli4j.Brotli4jLoader;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.PqList;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import io.bordermine.core.BordermineException;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.IdField;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputFile;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.schema.TableFiles;
import io.bordermine.formats.schema.TableLayout;
import java.io.Closeable;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows of a Parquet file. */
public final class ParquetTable implements Closeable {
  /** The library logs its start-up to standard error. The field keeps the level from being lost. */
  private final Logger libraryLogger = Logger.getLogger("dev.hardwood");

  private final ParquetSource source;
  private final ParquetFileReader reader;
  private final ArrowTypes arrowTypes;

  public ParquetTable(InputFile file) throws IOException {
    libraryLogger.setLevel(Level.WARNING);
    source = ParquetSource.openFile(file);
    try {
      reader = ParquetFileReader.open(source);
    } catch (IOException | RuntimeException e) {
      source.close();
      throw source.explainFailure(e);
    }
    arrowTypes = new ArrowTypes(reader.getFileMetaData().keyValueMetadata());
  }

  public List<String> getHeader() {
    return getNodes().stream().map(SchemaNode::name).toList();
  }

  /** Returns the type that a column has as a field of the basket id. */
  public IdField.Type getIdType(String column) {
    int index = getHeader().indexOf(column);
    if (index < 0 || !(getNodes().get(index) instanceof SchemaNode.PrimitiveNode node)) {
      return IdField.Type.TEXT;
    }
    if (arrowTypes.isDuration(column)) {
      throw new InputException(
          "the basket column '%s' has durations, whose text differs between programs; export it as text or as a time"
              .formatted(column));
    }
    LogicalType type = node.logicalType();
    return arrowTypes.getPeriodUnit(column) != null
            || isInt96(node)
            || type instanceof LogicalType.DateType
            || type instanceof LogicalType.TimeType
            || type instanceof LogicalType.TimestampType
        ? IdField.Type.TIME
        : IdField.Type.TEXT;
  }

  public void readRows(RowSink table, InputSettings settings) throws IOException {
    List<String> header = getHeader();
    if (header.contains("_hoodie_commit_time")) {
      throw TableFiles.createVersionedError("the column _hoodie_commit_time shows a Hudi table");
    }
    int dateColumn = table.getLayout().dateColumn();
    if (dateColumn >= 0 && dateColumn < header.size()) {
      checkDateColumn(getNodes().get(dateColumn), settings);
    }
    // The library cannot read the empty row group that pyarrow writes for a table without rows.
    if (reader.getFileMetaData().numRows() == 0
        && reader.getFileMetaData().rowGroups().stream().allMatch(group -> group.numRows() == 0)) {
      return;
    }
    loadBrotliIfNeeded();
    List<Column> columns =
        IntStream.concat(
                IntStream.of(table.getUsedColumns()),
                IntStream.of(table.getCheckedColumns())
                    .filter(index -> getNodes().get(index) instanceof SchemaNode.PrimitiveNode))
            .mapToObj(index -> new Column(index, table, settings))
            .toList();
    String[] names = columns.stream().map(column -> column.node.name()).toArray(String[]::new);
    // A projection takes a dot for the path of a nested field.
    ColumnProjection projection =
        String.join("", names).contains(".")
            ? ColumnProjection.all()
            : ColumnProjection.columns(names);
    List<Object> cells = new ArrayList<>(Collections.nCopies(header.size(), ""));
    long rowCount = 0;
    try (RowReader rows = reader.buildRowReader().projection(projection).build()) {
      for (; rows.hasNext(); rowCount++) {
        rows.next();
        for (Column column : columns) {
          cells.set(column.index, column.readCell(rows));
        }
        table.addRow(cells);
      }
    } catch (InputException e) {
      throw e.addLocation("row " + (rowCount + 1));
    } catch (BordermineException e) {
      throw e;
    } catch (RuntimeException e) {
      throw source.explainFailure(e);
    }
    // The library reports a normal end if its thread is interrupted.
    if (rowCount != reader.getFileMetaData().numRows()) {
      throw new InputException(
          "only %d rows were read, but the Parquet footer states %d; repeat the command, or export the file again"
              .formatted(rowCount, reader.getFileMetaData().numRows()));
    }
  }

  /** Converts the values of one column to cells. */
  private final class Column {
    final int index;
    final SchemaNode node;
    final boolean isCode;
    final boolean isAmount;
    final boolean isBinaryId;
    final boolean isLocalInt96;
    final @Nullable ChronoUnit periodUnit;

    /** For {@code --date-column}, whose date is the one that the writer shows. */
    final @Nullable ZoneId writtenZone;

    Column(int index, RowSink table, InputSettings settings) {
      this.index = index;
      node = getNodes().get(index);
      TableLayout layout = table.getLayout();
      boolean isId = Arrays.binarySearch(layout.basketColumns(), index) >= 0;
      isCode =
          !table.isQuantityColumn(index) && Arrays.binarySearch(table.getUsedColumns(), index) >= 0;
      isAmount = index == layout.valueColumn();
      // Old writers store text as BYTE_ARRAY without a logical type.
      isBinaryId =
          isId
              && node instanceof SchemaNode.PrimitiveNode primitive
              && primitive.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY;
      isLocalInt96 = isLocalInt96(node.name());
      periodUnit =
          isId || index == layout.dateColumn() ? arrowTypes.getPeriodUnit(node.name()) : null;
      writtenZone =
          index == layout.dateColumn() && settings.isStated(ColumnRole.DATE)
              ? arrowTypes.getZone(node.name())
              : null;
    }

    Object readCell(RowReader rows) {
      Object value = isInt96(node) ? rows.getTimestamp(node.name()) : rows.getValue(node.name());
      if (isAmount) {
        return value instanceof PqList list
            ? list.values().stream().map(this::readAmount).toList()
            : readAmount(value);
      }
      if (value instanceof PqList list) {
        return list.values().stream()
            .map(item -> CellValues.normalizeText(formatValue(item, node, isCode)))
            .toList();
      }
      if (isLocalInt96 && value instanceof Instant time) {
        value = LocalDateTime.ofInstant(time, ZoneOffset.UTC);
      } else if (writtenZone != null && value instanceof Instant time) {
        value = time.atZone(writtenZone).toOffsetDateTime();
      } else if (!isCode && value instanceof Float number) {
        // Widened, 30.1f + 20.2f would exceed the return 50.3f.
        value = Double.valueOf(number.toString());
      } else if (periodUnit != null && value instanceof Long ordinal) {
        value = convertPeriod(ordinal, periodUnit);
      } else if (isBinaryId && value instanceof byte[] bytes) {
        value = HexFormat.of().formatHex(bytes);
      }
      return CellValues.normalizeText(formatValue(value, node, isCode));
    }

    /** The text of a number could be taken for one with digit grouping. */
    private Object readAmount(@Nullable Object value) {
      String text =
          formatValue(
              value instanceof Float number ? Double.valueOf(number.toString()) : value,
              node,
              false);
      return value instanceof Number number && Double.isFinite(number.doubleValue())
          ? new BigDecimal(text)
          : CellValues.normalizeText(text);
    }
  }

  private void checkDateColumn(SchemaNode node, InputSettings settings) {
    if (arrowTypes.isDuration(node.name())) {
      throw new InputException(
          "the date column '%s' has durations; pass --date-column with another name, or --date-column none"
              .formatted(node.name()));
    }
    // Spark and Hive write INT96 in UTC, but Impala and pandas may write local times.
    ZoneId zone = settings.dates().zone();
    if (isInt96(node)
        && settings.isStated(ColumnRole.TIME)
        && arrowTypes.hasZone(node.name()) == null
        && !String.valueOf(reader.getFileMetaData().createdBy()).startsWith("parquet-mr")
        && (zone == null || !zone.normalized().equals(ZoneOffset.UTC))) {
      throw new InputException(
          ("the file does not state whether the INT96 timestamps of '%s' are local or in UTC; export them as INT64,"
                  + " or pass --date-column '%1$s' to take the dates as written")
              .formatted(node.name()));
    }
  }

  private boolean isLocalInt96(String column) {
    return isInt96(getNodes().get(getHeader().indexOf(column)))
        && Objects.equals(arrowTypes.hasZone(column), false);
  }

  private static boolean isInt96(SchemaNode node) {
    return node instanceof SchemaNode.PrimitiveNode primitive
        && primitive.type() == PhysicalType.INT96;
  }

  private List<SchemaNode> getNodes() {
    return reader.getFileSchema().getRootNode().children();
  }

  @Override
  public void close() throws IOException {
    reader.close();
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

  private static boolean isUnsigned(SchemaNode node) {
    return node instanceof SchemaNode.GroupNode group
        ? group.isList() && isUnsigned(group.getListElement())
        : ((SchemaNode.PrimitiveNode) node).logicalType() instanceof LogicalType.IntType type
            && !type.isSigned();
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
