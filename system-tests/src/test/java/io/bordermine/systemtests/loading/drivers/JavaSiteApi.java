package io.bordermine.systemtests.loading.drivers;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.DatedBody;
import io.bordermine.client.DayRule;
import io.bordermine.client.InsertOption;
import io.bordermine.client.Load;
import io.bordermine.client.PartitionInput;
import io.bordermine.client.RequestBody;
import io.bordermine.client.SiteLoader;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Makes each request by the method that the Java client has for it. */
public final class JavaSiteApi implements SiteApi {
  private static final Set<ErrorCode> REFUSAL_CODES =
      Set.of(
          ErrorCode.INVALID_ARGUMENT,
          ErrorCode.NOT_FOUND,
          ErrorCode.BATCH_CONFLICT,
          ErrorCode.OUTSIDE_WINDOW);

  private final BordermineClient client;

  public JavaSiteApi(Path clusterFile) {
    client = BordermineClient.fromClusterFile(clusterFile);
  }

  @Override
  public List<String> checkLoad(
      String site, Map<String, Object> parameters, List<Partition> partitions) {
    List<PartitionInput> inputs =
        partitions.stream()
            .map(entry ->
                new PartitionInput(
                    entry.date(),
                    entry.basketCount(),
                    entry.contentHash() == null
                        ? null
                        : HexFormat.fromHexDigitsToLong(entry.contentHash())))
            .toList();
    return callClient(() -> client.getLoader(site).checkLoad(createLoad(parameters), inputs))
        .valueStream()
        .map(action -> action.asString().toLowerCase(Locale.ROOT))
        .toList();
  }

  @Override
  public JsonNode writeBatch(
      String site, String batchId, Map<String, Object> parameters, byte[] content) {
    SiteLoader loader = client.getLoader(site);
    Load load = createLoad(parameters);
    LocalDate date = parameters.get("date") instanceof LocalDate stated ? stated : null;
    RequestBody body = RequestBody.ofNdjson(content);
    return callClient(() -> {
      if (parameters.containsKey("dryRun")) {
        return parameters.containsKey("stage")
            ? Map.of(
                "contentHash",
                HexFormat.of().toHexDigits(loader.computeContentHash(load, date, body)))
            : loader.previewBatch(load, batchId, date, body);
      }
      if (parameters.containsKey("stage")) {
        int dotIndex = batchId.lastIndexOf('.');
        loader.stagePart(
            load,
            batchId.substring(0, dotIndex),
            Integer.parseInt(batchId.substring(dotIndex + 1)),
            date,
            body);
        return Map.of();
      }
      return parameters.get("parts") instanceof Integer partCount
          ? loader.commitParts(load, batchId, partCount, date, body)
          : loader.writeBatch(load, batchId, date, body);
    });
  }

  @Override
  public JsonNode writeTillBatch(
      String site, String batchId, Map<String, Object> parameters, byte[] content) {
    LocalDate date = (LocalDate) parameters.get("date");
    RequestBody body = RequestBody.ofNdjson(content);
    InsertOption[] options =
        Stream.of(InsertOption.REPLACE, InsertOption.ADDITIONAL)
            .filter(option -> parameters.containsKey(option.name().toLowerCase(Locale.ROOT)))
            .toArray(InsertOption[]::new);
    return callClient(() ->
        parameters.containsKey("replaceDates")
            ? client.replaceDates(
                site, batchId, List.of(new DatedBody(Objects.requireNonNull(date), () -> body)))
            : client.insertBatch(site, batchId, date, body, options));
  }

  @Override
  public JsonNode expireBatch(String site, String batchId, Map<String, Object> parameters) {
    return callClient(() -> client.expireBatch(site, batchId, parameters));
  }

  @Override
  public JsonNode expirePartitions(String site, Map<String, Object> parameters) {
    return callClient(() -> client.getLoader(site).expirePartitions(parameters));
  }

  @Override
  public JsonNode adoptBatches(String site, Map<String, Object> parameters) {
    LocalDate fromDate = LocalDate.parse(String.valueOf(parameters.get("fromDate")));
    List<String> fields =
        parameters.get("idFields") instanceof String names ? List.of(names.split(",")) : List.of();
    return callClient(() ->
        client.getLoader(site).adoptBatches(fromDate, fields, parameters.containsKey("dryRun")));
  }

  @Override
  public void close() {
    client.close();
  }

  private static Load createLoad(Map<String, Object> parameters) {
    Load load =
        Load.of(
            Load.Operation.valueOf(
                String.valueOf(parameters.get("operation")).toUpperCase(Locale.ROOT)));
    for (Map.Entry<String, Object> entry : parameters.entrySet()) {
      Object value = entry.getValue();
      load =
          switch (entry.getKey()) {
            case "idFields" -> load.withIdFields(List.of(value.toString().split(",")));
            case "source" -> load.withSource(value.toString());
            case "additional" -> load.withAdditional();
            case "allowEmptyDates" -> load.withEmptyDates();
            case "allSites" -> load.withAllSites();
            case "changeDayRule" -> load.withDayRuleChange();
            case "datedBy" -> value.equals("time") ? load.withTimeColumn() : load.withDateColumn();
            case "dayStart" ->
                load.withDayRule(
                    new DayRule((ZoneId) parameters.get("timeZone"), (LocalTime) value));
            case "fromDate" ->
                load.withDates(
                    (LocalDate) value,
                    (LocalDate) Objects.requireNonNull(parameters.get("toDate")));
            default -> load;
          };
    }
    return load;
  }

  private static JsonNode callClient(Supplier<Object> call) {
    try {
      return JsonMapper.shared().valueToTree(call.get());
    } catch (BordermineException error) {
      throw REFUSAL_CODES.contains(error.getCode())
          ? new RefusedException(error.getMessage())
          : error;
    }
  }
}
