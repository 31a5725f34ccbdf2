package io.bordermine.systemtests.loading.drivers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.systemtests.loading.model.Basket;
import io.bordermine.systemtests.loading.model.Command;
import io.bordermine.systemtests.loading.model.Command.Adoption;
import io.bordermine.systemtests.loading.model.Command.Expiry;
import io.bordermine.systemtests.loading.model.Command.Load;
import io.bordermine.systemtests.loading.model.Command.TillWrite;
import io.bordermine.systemtests.loading.model.Counts;
import io.bordermine.systemtests.loading.model.DayRule;
import io.bordermine.systemtests.loading.model.LoadingModel;
import io.bordermine.systemtests.loading.model.Operation;
import io.bordermine.systemtests.loading.model.SiteModel;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A program that follows docs/ingestion-api.md, over HTTP or through the Java client. */
public record RequestDriver(String name, Function<Path, SiteApi> connector) implements Driver {
  /** The baskets of one request. */
  private record Batch(@Nullable LocalDate date, Operation operation, List<Basket> baskets) {}

  @Override
  public String getName() {
    return name;
  }

  @Override
  public boolean isSupported(Command command) {
    return !(command instanceof Load load) || !load.isSpread();
  }

  @Override
  public Outcome runCommand(Command command, Layout layout, Path clusterFile) throws Exception {
    Map<String, Counts> counts = new TreeMap<>();
    try (SiteApi api = connector.apply(clusterFile)) {
      for (boolean isCheck : List.of(true, false)) {
        for (String site : command.sites()) {
          counts.put(site, sendRequests(api, site, command, layout, isCheck));
        }
      }
    } catch (SiteApi.RefusedException refusal) {
      return Outcome.ofRefusal(String.valueOf(refusal.getMessage()));
    }
    return Outcome.ofCounts(counts);
  }

  static Counts parseCounts(JsonNode reply, Command command) {
    long basketCount = reply.path("basketCount").asLong(0);
    if (command instanceof Expiry) {
      return Counts.ofRemoved(basketCount);
    }
    long correctedCount =
        reply.path("outdatedCount").asLong(0) + reply.path("voidedCount").asLong(0);
    return new Counts(
        basketCount,
        reply.path("skippedCount").asLong(0) - correctedCount,
        reply.path("replacedCount").asLong(0),
        reply.path("removedCount").asLong(0),
        correctedCount,
        reply.path("unmatchedCount").asLong(0));
  }

  private static Counts sendRequests(
      SiteApi api, String site, Command command, Layout layout, boolean isCheck) throws Exception {
    Map<String, Object> parameters = new HashMap<>(isCheck ? Map.of("dryRun", true) : Map.of());
    if (isCheck && command.sites().size() == 1 && !(command instanceof Load)) {
      return Counts.ZERO;
    }
    return switch (command) {
      case Command.SiteChange _ -> throw new IllegalArgumentException("unsupported: " + command);
      case Load load -> sendLoad(api, site, load, layout, isCheck);
      case TillWrite write ->
          parseCounts(
              api.writeTillBatch(
                  site,
                  write.batchId(),
                  getParameters(write),
                  encodeBody(write.baskets(), false, Function.identity())),
              command);
      case Expiry expiry when expiry.batchId() != null ->
          parseCounts(
              api.expireBatch(
                  site, expiry.batchId(), expiry.isForced() ? Map.of("force", true) : Map.of()),
              command);
      case Expiry expiry ->
          parseCounts(
              api.expirePartitions(
                  site, convertOptions(CommandOptions.getOptions(expiry), parameters)),
              command);
      case Adoption adoption ->
          parseCounts(
              api.adoptBatches(
                  site, convertOptions(CommandOptions.getOptions(adoption), parameters)),
              command);
    };
  }

  private static Counts sendLoad(
      SiteApi api, String site, Load load, Layout layout, boolean isCheck) throws Exception {
    List<Batch> batches = divideBaskets(load, site, layout);
    Map<String, Object> parameters = getParameters(load, site, layout);
    if (isCheck) {
      // Half of the loads that need no check leave the refusal to the write itself.
      boolean isOneStep = load.sites().size() == 1 && (load.isAtomic() || batches.size() == 1);
      if (!batches.isEmpty() && !(isOneStep && layout.prefersOptions())) {
        checkLoad(api, site, load, layout, parameters, batches);
      }
      return Counts.ZERO;
    }
    Counts counts = Counts.ZERO;
    String batchId = Objects.requireNonNullElse(load.key().batchId(), UUID.randomUUID().toString());
    int partCount = 0;
    for (int index = 0; index < batches.size(); index++) {
      Batch batch = batches.get(index);
      boolean hasNextPart =
          index + 1 < batches.size()
              && (load.isAtomic()
                  || (load.operation() == Operation.CREATE
                      && Objects.equals(batch.date, batches.get(index + 1).date)));
      if (hasNextPart) {
        api.writeBatch(
            site,
            batchId + "." + ++partCount,
            extendParameters(parameters, batch, Map.of("stage", true)),
            encodeBody(batch, layout));
      } else {
        Map<String, Object> parts = partCount == 0 ? Map.of() : Map.of("parts", partCount);
        counts =
            counts.add(
                parseCounts(
                    api.writeBatch(
                        site,
                        batchId,
                        extendParameters(parameters, batch, parts),
                        encodeBody(batch, layout)),
                    load));
        batchId = UUID.randomUUID().toString();
        partCount = 0;
      }
    }
    return counts;
  }

  private static void checkLoad(
      SiteApi api,
      String site,
      Load load,
      Layout layout,
      Map<String, Object> parameters,
      List<Batch> batches)
      throws Exception {
    String batchId = load.key().batchId();
    List<SiteApi.Partition> partitions = new ArrayList<>();
    List<@Nullable LocalDate> dates = new ArrayList<>();
    batches.stream().map(Batch::date).distinct().forEach(dates::add);
    for (LocalDate date : dates) {
      long basketCount =
          load.selectBaskets(site).stream()
              .filter(basket -> basket.hasDate(date) && !basket.items().isEmpty())
              .count();
      partitions.add(new SiteApi.Partition(date, basketCount, null));
    }
    List<String> actions =
        batchId == null ? api.checkLoad(site, parameters, partitions) : List.of("compare");
    boolean comparesHashes = batchId == null && load.idFields().isEmpty();
    for (Batch batch : batches) {
      int index = dates.indexOf(batch.date);
      if (actions.get(index).equals("compare")) {
        Map<String, Object> flags = Map.of("dryRun", true, "stage", comparesHashes);
        JsonNode reply =
            api.writeBatch(
                site,
                Objects.requireNonNullElse(batchId, "check"),
                extendParameters(parameters, batch, flags),
                encodeBody(batch, layout));
        if (comparesHashes) {
          partitions.set(index, partitions.get(index).addHash(reply.get("contentHash").asString()));
        }
      }
    }
    if (comparesHashes && actions.contains("compare")) {
      api.checkLoad(site, parameters, partitions);
    }
  }

  private static List<Batch> divideBaskets(Load load, String site, Layout layout) {
    List<Batch> batches = new ArrayList<>();
    boolean hasCommit =
        load.key().batchId() == null && (load.isAtomic() || load.operation() == Operation.CREATE);
    for (List<Basket> baskets : Basket.groupByPartition(load.selectBaskets(site))) {
      LocalDate date = baskets.getFirst().date();
      boolean isUpsert = load.operation() == Operation.UPSERT;
      List<Basket> first =
          isUpsert
              ? baskets.stream().filter(Basket::hasReturn).toList()
              : baskets.subList(0, hasCommit && layout.isParquet() ? 1 : 0);
      List<Basket> others =
          isUpsert
              ? baskets.stream().filter(basket -> !basket.hasReturn()).toList()
              : baskets.subList(first.size(), baskets.size());
      batches.add(new Batch(date, isUpsert ? Operation.INSERT : load.operation(), first));
      batches.add(new Batch(date, load.operation(), others));
    }
    batches.removeIf(batch -> batch.baskets.isEmpty());
    if (batches.isEmpty() && load.range() != null) {
      batches.add(new Batch(load.range().to(), load.operation(), List.of()));
    }
    return batches;
  }

  private static Map<String, Object> getParameters(Load load, String site, Layout layout) {
    Map<String, Object> parameters = new HashMap<>();
    parameters.put("operation", formatOperation(load.operation()));
    parameters.put(
        "idFields",
        String.join(",", layout.reversesColumns() ? load.idFields().reversed() : load.idFields()));
    parameters.put("source", load.key().source());
    parameters.put("additional", load.key().statesAdditional());
    if (load.dating().option() != Command.DateOption.DATE) {
      parameters.put("datedBy", load.dating().usesTimes() ? "time" : "date");
    }
    parameters.put("changeDayRule", load.dating().changesRule());
    parameters.put(
        "allSites",
        load.operation() == Operation.OVERWRITE && load.sites().size() == LoadingModel.SITE_COUNT);
    parameters.put("allowEmptyDates", load.operation() == Operation.OVERWRITE);
    if (load.range() != null) {
      parameters.putAll(Map.of("fromDate", load.range().from(), "toDate", load.range().to()));
    }
    DayRule rule = load.dating().resolveRule(layout.storedRules().get(site));
    if (rule != null) {
      parameters.put("timeZone", rule.zone());
      parameters.put("dayStart", rule.start());
    }
    return dropUnset(parameters);
  }

  private static Map<String, Object> getParameters(TillWrite write) {
    return dropUnset(
        new HashMap<>(
            Map.of(
                "date",
                write.date().equals(SiteModel.ARRIVAL_DATE) ? "" : write.date(),
                "replace",
                write.operation() == Operation.UPSERT,
                "replaceDates",
                write.operation() == Operation.OVERWRITE,
                "additional",
                write.isAdditional())));
  }

  private static Map<String, Object> extendParameters(
      Map<String, Object> parameters, Batch batch, Map<String, Object> flags) {
    Map<String, Object> extended = new HashMap<>(parameters);
    extended.put("operation", formatOperation(batch.operation));
    extended.put("date", batch.date == null ? "none" : batch.date);
    extended.putAll(flags);
    return dropUnset(extended);
  }

  private static Map<String, Object> convertOptions(
      Map<String, Object> options, Map<String, Object> parameters) {
    options.forEach(
        (option, value) -> parameters.put(option.replace("_d", "D").replace("_f", "F"), value));
    parameters.remove("site");
    return parameters;
  }

  private static Map<String, Object> dropUnset(Map<String, Object> parameters) {
    parameters.values().removeIf(value -> value == null || value.equals(false) || value.equals(""));
    return parameters;
  }

  private static String formatOperation(Operation operation) {
    return operation.name().toLowerCase(Locale.ROOT);
  }

  private static byte[] encodeBody(Batch batch, Layout layout) {
    List<Basket> baskets = new ArrayList<>(batch.baskets);
    Collections.shuffle(baskets, new Random(layout.seed()));
    return encodeBody(baskets, layout.reversesColumns(), layout::formatIdValue);
  }

  private static byte[] encodeBody(
      List<Basket> baskets, boolean isReversed, Function<String, String> idFormat) {
    return baskets.stream()
        .map(basket -> {
          List<String> id =
              (isReversed ? basket.id().reversed() : basket.id()).stream().map(idFormat).toList();
          List<String> items = isReversed ? basket.items().reversed() : basket.items();
          Map<String, Object> fields = new HashMap<>(Map.of("items", items));
          if (!id.isEmpty()) {
            fields.put("id", id.size() == 1 ? id.getFirst() : id);
          }
          if (basket.hour() != null && !items.isEmpty()) {
            fields.put("tags", Map.of("hour", basket.hour().toString()));
          }
          return fields.size() == 1 ? items : fields;
        })
        .map(line -> JsonMapper.shared().writeValueAsString(line) + "\n")
        .collect(Collectors.joining())
        .getBytes(UTF_8);
  }
}
