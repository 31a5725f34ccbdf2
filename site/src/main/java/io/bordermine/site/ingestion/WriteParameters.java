package io.bordermine.site.ingestion;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.bordermine.core.Validation;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.wire.Dating;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.partitions.DayRule;
import io.bordermine.site.partitions.InsertOptions;
import io.bordermine.site.partitions.Load;
import io.bordermine.site.partitions.WriteConditions;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the query strings of inserts and loads. */
final class WriteParameters {
  private static final int MAX_PART_COUNT = 100_000;
  private static final int MAX_OVERWRITTEN_DATES = 3660;
  private static final int MAX_SOURCE_BYTES = 128;
  private static final int MAX_CLAIM_LENGTH = 64;

  private static final List<String> TILL_NAMES =
      List.of(
          "date",
          "replace",
          "additional",
          "checkIdSpellings",
          "replaceDates",
          "stage",
          "parts",
          "idFields",
          "fence",
          "dryRun");
  private static final List<String> LOAD_NAMES =
      List.of(
          "operation",
          "idFields",
          "source",
          "claim",
          "additional",
          "fromDate",
          "toDate",
          "allSites",
          "allowEmptyDates",
          "named",
          "timeZone",
          "dayStart",
          "datedBy",
          "changeDayRule");
  private static final List<String> LOAD_REQUEST_NAMES =
      Stream.concat(
              Stream.of("date", "stage", "parts", "fence", "dryRun", "reinstate"),
              LOAD_NAMES.stream())
          .toList();

  private static final Map<String, InsertOptions.Mode> MODES_BY_FLAG =
      Map.of(
          "replace",
          InsertOptions.Mode.REPLACE_RECEIPTS,
          "replaceDates",
          InsertOptions.Mode.REPLACE_DATES,
          "stage",
          InsertOptions.Mode.STAGE);

  /**
   * The parameters of one batch.
   *
   * @param date null for today in a till's write, and for the undated partition in a load
   */
  record Insert(@Nullable LocalDate date, InsertOptions options) {}

  private WriteParameters() {}

  static Insert parseInsert(Map<String, List<String>> query) {
    return query.containsKey("operation")
        ? parseLoadRequest(new QueryParameters(query, LOAD_REQUEST_NAMES))
        : parseTillWrite(new QueryParameters(query, TILL_NAMES));
  }

  static Load parseLoad(Map<String, List<String>> query) {
    return parseLoad(new QueryParameters(query, LOAD_NAMES));
  }

  /** Ignores the other parameters, whose parsers check all names. */
  static WriteConditions parseConditions(Map<String, List<String>> query) {
    var parameters = new QueryParameters(query, List.copyOf(query.keySet()));
    return new WriteConditions(parameters.parseFence(), parameters.parseFlag("allowEmptyDates"));
  }

  static IdFields parseIdFields(QueryParameters parameters) {
    String text = parameters.findValue("idFields");
    return text == null ? IdFields.UNSTATED : IdFields.parse(text);
  }

  /** Returns an empty string if the parameter is absent. */
  private static String parseSource(QueryParameters parameters) {
    String source = parameters.findValue("source");
    Validation.checkArgument(parameters.getValues("source").size() <= 1, "a load has one source");
    if (source != null) {
      Validation.checkRange(
          "the size of source in bytes", source.getBytes(UTF_8).length, 1, MAX_SOURCE_BYTES);
    }
    return requireNonNullElse(source, "");
  }

  private static Insert parseTillWrite(QueryParameters parameters) {
    LocalDate date = parameters.parseDate("date");
    InsertOptions.Mode mode = InsertOptions.Mode.ADD;
    for (Map.Entry<String, InsertOptions.Mode> flag : MODES_BY_FLAG.entrySet()) {
      if (parameters.parseFlag(flag.getKey())) {
        Validation.checkArgument(
            mode == InsertOptions.Mode.ADD, "pass only one of replace, replaceDates and stage");
        mode = flag.getValue();
      }
    }
    Validation.checkArgument(
        date != null
            || mode == InsertOptions.Mode.ADD
            || mode == InsertOptions.Mode.REPLACE_RECEIPTS,
        "replaceDates and stage need the parameter date");
    return new Insert(
        date,
        new InsertOptions(
            mode,
            parameters.parseFlag("additional"),
            parameters.parseFlag("checkIdSpellings"),
            parsePartCount(parameters, mode == InsertOptions.Mode.REPLACE_DATES),
            parseIdFields(parameters),
            null,
            parameters.parseFlag("dryRun")));
  }

  private static Insert parseLoadRequest(QueryParameters parameters) {
    Load load = parseLoad(parameters);
    String date = parameters.findValue("date");
    Validation.checkArgument(date != null, "a load needs the parameter date: YYYY-MM-DD or none");
    boolean hasParts =
        !load.operation().isKeyedByReceipt() && load.operation() != Load.Operation.CLAIM;
    boolean staged = parameters.parseFlag("stage");
    Validation.checkArgument(
        hasParts || !staged, "stage needs the operation create, append or overwrite");
    return new Insert(
        "none".equals(date) ? null : parameters.parseDate("date"),
        InsertOptions.of(
                load,
                staged,
                parsePartCount(parameters, hasParts && !staged),
                parameters.parseFlag("dryRun"))
            .withNamed(parameters.parseFlag("named"))
            .withReinstatement(parameters.parseFlag("reinstate")));
  }

  private static int parsePartCount(QueryParameters parameters, boolean commits) {
    return (int)
        parameters.parseNumber(
            "parts",
            commits ? MAX_PART_COUNT : 0,
            "up to " + MAX_PART_COUNT + " staged batches, in the request that commits them");
  }

  private static Load parseLoad(QueryParameters parameters) {
    Load.Operation operation = parameters.parseConstant("operation", Load.Operation.values());
    IdFields idFields = parseIdFields(parameters);
    String source = parseSource(parameters);
    String claim = requireNonNullElse(parameters.findValue("claim"), "");
    Validation.checkRange(
        "the length of claim",
        claim.length(),
        operation == Load.Operation.CLAIM ? 1 : 0,
        operation.isKeyedByReceipt() || idFields.isStated() ? 0 : MAX_CLAIM_LENGTH);
    boolean overwrites = operation == Load.Operation.OVERWRITE;
    Validation.checkArgument(
        !idFields.isStated() || operation.isKeyedByReceipt() || overwrites,
        "idFields needs the operation insert, upsert or overwrite");
    Validation.checkArgument(
        source.isEmpty() || !(overwrites || operation == Load.Operation.CREATE),
        "source excludes the operations create and overwrite");
    DayRule dayRule = parseDayRule(parameters);
    return new Load(
        operation,
        operation.isKeyedByReceipt() ? idFields.orElse(IdFields.SCALAR) : idFields,
        source,
        claim,
        parameters.parseFlag("additional"),
        parseDating(parameters, dayRule),
        dayRule,
        parameters.parseFlag("changeDayRule"),
        parseRange(parameters, overwrites),
        parameters.parseFlag("allSites"));
  }

  private static @Nullable DayRange parseRange(QueryParameters parameters, boolean overwrites) {
    LocalDate fromDate = parameters.parseDate("fromDate");
    LocalDate toDate = parameters.parseDate("toDate");
    if (fromDate == null && toDate == null) {
      return overwrites ? DayRange.of(RecordHeader.UNDATED) : null;
    }
    Validation.checkArgument(
        overwrites && fromDate != null && toDate != null,
        "fromDate and toDate need each other and the operation overwrite");
    DayRange range = DayRange.of(fromDate, toDate);
    Validation.checkRange(
        "the number of overwritten dates",
        range.lastDay() - range.firstDay() + 1L,
        1,
        MAX_OVERWRITTEN_DATES);
    return range;
  }

  private static Dating parseDating(QueryParameters parameters, @Nullable DayRule dayRule) {
    if (parameters.findValue("datedBy") == null) {
      return Dating.DATING_UNSTATED;
    }
    return switch (parameters.parseConstant("datedBy", DatedBy.values())) {
      case DATE -> Dating.DATING_DATE;
      case TIME ->
          dayRule != null && dayRule.canMoveDates() ? Dating.DATING_TIME : Dating.DATING_UNSTATED;
    };
  }

  private enum DatedBy {
    DATE,
    TIME
  }

  private static @Nullable DayRule parseDayRule(QueryParameters parameters) {
    String timeZone = parameters.findValue("timeZone");
    String dayStart = parameters.findValue("dayStart");
    if (timeZone == null && dayStart == null) {
      return null;
    }
    try {
      return new DayRule(
          timeZone == null ? null : ZoneId.of(timeZone),
          LocalTime.parse(requireNonNullElse(dayStart, "")).withNano(0));
    } catch (DateTimeException e) {
      throw Validation.createError(
          "dayStart is %.100s and timeZone is %.100s, expected HH:MM and any zone such as Europe/Berlin"
              .formatted(dayStart, timeZone));
    }
  }
}
