package io.bordermine.formats.parsing;

import io.bordermine.formats.InputException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/**
 * The types that Parquet itself does not record: it stores a duration and a pandas {@code Period}
 * as plain integers, and an INT96 timestamp without a zone. Writers that use Arrow add the metadata
 * {@code ARROW:schema}, which is an IPC message in Base64.
 */
final class ArrowTypes {
  /** The continuation marker and the length that precede an Arrow IPC message. */
  private static final int IPC_PREFIX_BYTES = 2 * Integer.BYTES;

  private final Set<String> durationColumns = new HashSet<>();
  private final Map<String, ChronoUnit> periodUnits = new HashMap<>();
  private final Map<String, String> timestampZones = new HashMap<>();

  ArrowTypes(Map<String, String> fileMetadata) {
    String encoded = fileMetadata.get("ARROW:schema");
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
        } else if (field.typeType() == Type.Timestamp) {
          String zone = ((Timestamp) field.type(new Timestamp())).timezone();
          timestampZones.put(field.name(), zone == null ? "" : zone);
        }
        periodUnits.compute(field.name(), (_, _) -> findPeriodUnit(field));
      }
    } catch (RuntimeException _) {
      // FlatBuffers does not verify its input, and the rows are readable without this metadata.
    }
  }

  boolean isDuration(String column) {
    return durationColumns.contains(column);
  }

  /** Returns null unless the column has periods of a day, an hour, a minute or a second. */
  @Nullable ChronoUnit getPeriodUnit(String column) {
    return periodUnits.get(column);
  }

  /** Returns whether a timestamp column has a zone, or null if the metadata does not say. */
  @Nullable Boolean hasZone(String column) {
    String zone = timestampZones.get(column);
    return zone == null ? null : !zone.isEmpty();
  }

  /** Returns the zone in which the writer shows a timestamp column, which Parquet stores in UTC. */
  @Nullable ZoneId getZone(String column) {
    String zone = timestampZones.getOrDefault(column, "");
    try {
      return zone.isEmpty() ? null : ZoneId.of(zone);
    } catch (DateTimeException _) {
      throw new InputException(
          "the column '%s' has the unknown time zone '%.100s'; name it with --time-column, and pass --time-zone"
              .formatted(column, zone));
    }
  }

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
}
