package io.bordermine.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.bordermine.core.plan.BasketPredicate;
import io.bordermine.protocol.wire.EncodedPredicate;
import io.bordermine.protocol.wire.TagValues;
import java.io.IOException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Encodes a {@link BasketPredicate}. A date range is two epoch days, as in stored plans. Any other
 * predicate is a marker and an {@link EncodedPredicate}.
 */
public final class PredicateCodec {
  /** No epoch day, so a release without that message fails instead of counting other baskets. */
  private static final long MESSAGE_MARKER = Long.MIN_VALUE;

  private PredicateCodec() {}

  static void writePredicate(BasketPredicate predicate, CodedOutputStream output)
      throws IOException {
    if (predicate.isDateRange()) {
      output.writeSInt64NoTag(predicate.fromDate().toEpochDay());
      output.writeSInt64NoTag(predicate.toDate().toEpochDay());
    } else {
      output.writeSInt64NoTag(MESSAGE_MARKER);
      output.writeBytesNoTag(toMessage(predicate).toByteString());
    }
  }

  private static EncodedPredicate toMessage(BasketPredicate predicate) {
    return switch (predicate) {
      case BasketPredicate(
              LocalDate fromDate,
              LocalDate toDate,
              Set<DayOfWeek> weekdays,
              Map<String, Set<String>> tags) ->
          EncodedPredicate.newBuilder()
              .setFirstDay(fromDate.toEpochDay())
              .setLastDay(toDate.toEpochDay())
              .addAllWeekdays(weekdays.stream().map(DayOfWeek::getValue).toList())
              .addAllTags(encodeTags(tags))
              .build();
    };
  }

  static BasketPredicate readPredicate(CodedInputStream input) throws IOException {
    long firstDay = input.readSInt64();
    if (firstDay != MESSAGE_MARKER) {
      return BasketPredicate.ofDates(
          LocalDate.ofEpochDay(firstDay), LocalDate.ofEpochDay(input.readSInt64()));
    }
    EncodedPredicate message = EncodedPredicate.parseFrom(input.readBytes());
    var predicate =
        new BasketPredicate(
            LocalDate.ofEpochDay(message.getFirstDay()),
            LocalDate.ofEpochDay(message.getLastDay()),
            message.getWeekdaysList().stream().map(DayOfWeek::of).collect(Collectors.toSet()),
            decodeTags(message.getTagsList()));
    if (!toMessage(predicate).equals(message)) {
      throw new IOException("the scope has a condition that this release does not know");
    }
    return predicate;
  }

  public static List<TagValues> encodeTags(Map<String, Set<String>> tags) {
    return tags.entrySet().stream()
        .map(tag ->
            TagValues.newBuilder().setName(tag.getKey()).addAllValues(tag.getValue()).build())
        .toList();
  }

  public static Map<String, Set<String>> decodeTags(List<TagValues> tags) {
    Map<String, Set<String>> valuesByName = new TreeMap<>();
    tags.forEach(tag -> valuesByName.put(tag.getName(), Set.copyOf(tag.getValuesList())));
    return valuesByName;
  }
}
