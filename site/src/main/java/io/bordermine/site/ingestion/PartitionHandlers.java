package io.bordermine.site.ingestion;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SourceNames;
import io.bordermine.core.Validation;
import io.bordermine.core.plan.TagRules;
import io.bordermine.server.JsonExchange;
import io.bordermine.site.partitions.Adoption;
import io.bordermine.site.partitions.Content;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.partitions.DayRule;
import io.bordermine.site.partitions.Fence;
import io.bordermine.site.partitions.Load;
import io.bordermine.site.partitions.PartitionExpiry;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The endpoints that check, list, expire and adopt whole partitions. The primary serves them. */
final class PartitionHandlers {
  private static final int MAX_CHECK_BYTES = 4 << 20;
  private static final Pattern HASH = Pattern.compile("[0-9a-fA-F]{16}");

  private final BatchReader bodies;

  private record CheckBody(List<Input> inputs, Map<String, List<String>> tagValues) {}

  private record Input(int epochDay, Content content) {}

  private record ActionEntry(@Nullable LocalDate date, String action) {}

  private record DayRuleReply(@Nullable String timeZone, String dayStart, boolean stored) {}

  PartitionHandlers(BatchReader bodies) {
    this.bodies = bodies;
  }

  CompletableFuture<?> checkLoad(IngestionService site, JsonExchange exchange)
      throws InterruptedException {
    Load load = WriteParameters.parseLoad(exchange.getQueryParameters());
    CheckBody body =
        bodies.processContent(BatchReader.Body.of(exchange), PartitionHandlers::parseCheckBody);
    List<Input> inputs = body.inputs;
    NavigableMap<Integer, Content> contents = new TreeMap<>();
    inputs.forEach(input -> contents.put(input.epochDay, input.content));
    Validation.checkArgument(contents.size() == inputs.size(), "partitions has a date twice");
    Validation.checkArgument(
        load.operation() != Load.Operation.CLAIM,
        "check a claim with the operation create or append");
    return site.checkLoad(
            load,
            contents,
            body.tagValues,
            WriteParameters.parseConditions(exchange.getQueryParameters()))
        .thenApply(actions ->
            Map.of(
                "partitions",
                inputs.stream()
                    .map(input ->
                        new ActionEntry(
                            DayRange.toDate(input.epochDay),
                            requireNonNull(actions.get(input.epochDay))
                                .name()
                                .toLowerCase(Locale.ROOT)))
                    .toList()));
  }

  static CompletableFuture<?> listPartitions(IngestionService site, JsonExchange exchange) {
    DayRange range =
        parseRange(new QueryParameters(exchange.getQueryParameters(), "fromDate", "toDate"));
    return site.runCommand(planner -> Map.of("partitions", planner.listPartitions(range)));
  }

  static CompletableFuture<?> eraseReceipt(IngestionService site, JsonExchange exchange) {
    var parameters =
        new QueryParameters(
            exchange.getQueryParameters(),
            "receipt",
            "fromDate",
            "toDate",
            "allDates",
            "fence",
            "dryRun");
    String receiptId = parameters.findValue("receipt");
    if (receiptId == null || receiptId.isEmpty()) {
      throw Validation.createError("receipt must name the id to erase");
    }
    DayRange range = parseRange(parameters);
    boolean allDates = parameters.parseFlag("allDates");
    Validation.checkArgument(
        !allDates || range.equals(DayRange.ALL), "allDates excludes fromDate and toDate");
    return site.getErasures()
        .eraseReceipt(
            new ErasureRequests.Request(
                receiptId,
                range,
                allDates || hasBothDates(parameters),
                parameters.parseFlag("dryRun"),
                parameters.parseFence()));
  }

  static CompletableFuture<?> getDayRule(IngestionService site, JsonExchange exchange) {
    var _ = new QueryParameters(exchange.getQueryParameters());
    return site.runCommand(planner -> {
      Optional<DayRule> stored = planner.findDayRule();
      DayRule rule = stored.orElseGet(() -> planner.selectDefaultRule(site.getTimeZone()));
      // The id of a fixed offset of zero is Z, which few libraries know as a zone.
      String zone =
          rule.timeZone() == null ? null : rule.timeZone().getId().replaceFirst("^Z$", "UTC");
      return new DayRuleReply(zone, rule.dayStart().toString(), stored.isPresent());
    });
  }

  static CompletableFuture<?> expirePartitions(IngestionService site, JsonExchange exchange) {
    var parameters =
        new QueryParameters(
            exchange.getQueryParameters(),
            "fromDate",
            "toDate",
            "allDates",
            "source",
            "force",
            "fence",
            "dryRun");
    DayRange range = parseRange(parameters);
    Set<String> sources =
        parameters.getValues("source").stream()
            .flatMap(PartitionHandlers::listSpellings)
            .collect(Collectors.toSet());
    Validation.checkArgument(!sources.contains(""), "source is empty");
    boolean allDates = parameters.parseFlag("allDates");
    Validation.checkArgument(
        range.equals(DayRange.ALL)
            ? allDates || !sources.isEmpty()
            : hasBothDates(parameters) && !allDates,
        "pass both fromDate and toDate, or allDates=true, or only a source");
    boolean force = parameters.parseFlag("force");
    boolean dryRun = parameters.parseFlag("dryRun");
    Fence fence = parameters.parseFence();
    return site.getFirstReinsertableDay()
        .thenApply(day -> exchange.isAdministrator() ? OptionalInt.empty() : OptionalInt.of(day))
        .thenCompose(day ->
            site.expirePartitions(new PartitionExpiry(range, sources, force, dryRun, fence, day)));
  }

  static CompletableFuture<?> adoptBatches(IngestionService site, JsonExchange exchange) {
    var parameters =
        new QueryParameters(
            exchange.getQueryParameters(), "fromDate", "idFields", "fence", "dryRun");
    LocalDate fromDate = parameters.parseDate("fromDate");
    if (fromDate == null) {
      throw Validation.createError("an adoption needs the parameter fromDate");
    }
    var adoption =
        new Adoption(
            fromDate, WriteParameters.parseIdFields(parameters), parameters.parseFlag("dryRun"));
    Fence fence = parameters.parseFence();
    return site.runCommand(planner -> planner.adoptBatches(adoption, fence));
  }

  /** {@code ingest --follow} stores a hash for a file whose name is no valid source. */
  private static Stream<String> listSpellings(String source) {
    return Stream.of(source, SourceNames.encodeFileSource(source.getBytes(UTF_8)));
  }

  private static boolean hasBothDates(QueryParameters parameters) {
    return parameters.findValue("fromDate") != null && parameters.findValue("toDate") != null;
  }

  static DayRange parseRange(QueryParameters parameters) {
    return DayRange.of(parameters.parseDate("fromDate"), parameters.parseDate("toDate"));
  }

  private static CheckBody parseCheckBody(byte[] body) {
    if (body.length > MAX_CHECK_BYTES) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "the body has %d bytes, above the limit of %d".formatted(body.length, MAX_CHECK_BYTES));
    }
    try {
      JsonNode root = JsonMapper.shared().readTree(body);
      JsonNode partitions = root.path("partitions");
      Validation.checkArgument(partitions.isArray(), "the body needs the array partitions");
      return new CheckBody(
          partitions.valueStream().map(PartitionHandlers::parseInput).toList(),
          parseTagValues(root.path("tags")));
    } catch (JacksonException e) {
      throw Validation.createError("the body is not valid JSON with the array partitions");
    }
  }

  private static Map<String, List<String>> parseTagValues(JsonNode tags) {
    Validation.checkArgument(
        tags.isMissingNode()
            || (tags.isObject()
                && tags.valueStream()
                    .allMatch(values ->
                        values.isArray() && values.valueStream().allMatch(JsonNode::isString))),
        "tags must be an object with an array of strings for each tag");
    Map<String, List<String>> valuesByName = new TreeMap<>();
    for (Map.Entry<String, JsonNode> tag : tags.properties()) {
      TagRules.checkCounts(TagRules.checkName(tag.getKey()), tags.size(), tag.getValue().size());
      valuesByName.put(tag.getKey(), tag.getValue().valueStream().map(JsonNode::asString).toList());
    }
    return valuesByName;
  }

  private static Input parseInput(JsonNode entry) {
    JsonNode date = entry.path("date");
    JsonNode count = entry.path("basketCount");
    String hash = entry.hasNonNull("contentHash") ? entry.path("contentHash").asString() : null;
    Validation.checkArgument(
        (date.isNull() || date.isString())
            && count.isIntegralNumber()
            && count.asLong() >= 0
            && (hash == null || HASH.matcher(hash).matches()),
        "each of the partitions needs a date or null, a basketCount, and any contentHash as 16 hexadecimal digits");
    return new Input(
        DayRange.toEpochDay(Validation.parseDate("date", date.isNull() ? null : date.asString())),
        new Content(count.asLong(), hash == null ? null : HexFormat.fromHexDigitsToLong(hash), 0));
  }
}
