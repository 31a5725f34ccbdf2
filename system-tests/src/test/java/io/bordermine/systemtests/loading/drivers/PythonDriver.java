package io.bordermine.systemtests.loading.drivers;

import io.bordermine.systemtests.loading.model.Basket;
import io.bordermine.systemtests.loading.model.Command;
import io.bordermine.systemtests.loading.model.Command.Adoption;
import io.bordermine.systemtests.loading.model.Command.Expiry;
import io.bordermine.systemtests.loading.model.Command.Load;
import io.bordermine.systemtests.loading.model.Command.TillWrite;
import io.bordermine.systemtests.loading.model.Counts;
import io.bordermine.systemtests.loading.model.Operation;
import io.bordermine.systemtests.loading.model.SiteModel;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** Calls the Python client, with frames that are typed or read from CSV. */
public record PythonDriver(PythonWorkers workers) implements Driver {
  @Override
  public String getName() {
    return "Python";
  }

  @Override
  public boolean isSupported(Command command) {
    return switch (command) {
      case Load load when load.idFields().isEmpty() ->
          Basket.groupByPartition(load.baskets()).size() == 1
              && !load.isSpread()
              && load.dating().option() == Command.DateOption.DATE
              && (load.range() == null
                  ? load.operation() != Operation.OVERWRITE
                      || load.baskets().getFirst().date() == null
                  : load.range()
                      .listDates()
                      .equals(Collections.singletonList(load.baskets().getFirst().date())));
      case TillWrite write -> write.operation() == Operation.APPEND && !write.isAdditional();
      default -> true;
    };
  }

  @Override
  public Outcome runCommand(Command command, Layout layout, Path clusterFile) throws Exception {
    Map<String, Object> request = new HashMap<>(Map.of("cluster", clusterFile.toString()));
    request.putAll(
        switch (command) {
          case Load load when load.idFields().isEmpty() -> createBasketsCall(load, layout);
          case Load load -> createReceiptsCall(load, layout);
          case TillWrite write -> createTillCall(write);
          case Expiry expiry ->
              createCall(
                  expiry.batchId() == null ? "expire_baskets" : "expire_batch",
                  CommandOptions.getOptions(expiry));
          case Command.SiteChange _ ->
              throw new IllegalArgumentException("unsupported: " + command);
          case Adoption adoption ->
              createCall("adopt_batches", CommandOptions.getOptions(adoption));
        });
    JsonNode reply = workers.sendRequest(request);
    if (reply.has("refusal")) {
      return Outcome.ofRefusal(reply.get("refusal").asString());
    }
    Map<String, Counts> counts = new TreeMap<>();
    for (JsonNode write : reply.get("replies")) {
      counts.merge(
          write.get("site").asString(), RequestDriver.parseCounts(write, command), Counts::add);
    }
    return Outcome.ofCounts(counts);
  }

  private static Map<String, Object> createReceiptsCall(Load load, Layout layout) {
    var table = new InputTable(load, layout);
    Map<String, Object> arguments = table.getOptions();
    boolean needsMapping =
        layout.mapsColumns()
            || (!layout.isParquet()
                && String.join("", load.idFields()).contains(InputTable.TIME_SUFFIX));
    List<String> columns = List.copyOf(table.getIdColumns().values());
    arguments.put(
        "basket_column",
        needsMapping
            ? table.getIdColumns()
            : layout.reversesColumns() ? columns.reversed() : columns);
    Map<String, Object> call = new HashMap<>(createCall("insert_receipts", arguments));
    call.putAll(
        layout.isParquet()
            ? Map.of("columns", table.listColumns())
            : Map.of("csv", table.formatCsv()));
    return call;
  }

  private static Map<String, Object> createBasketsCall(Load load, Layout layout) {
    Map<String, Object> arguments = new InputTable(load, layout).getOptions();
    arguments.keySet().removeIf(name -> name.endsWith("_column"));
    arguments.put("site", load.sites().getFirst());
    LocalDate date = load.baskets().getFirst().date();
    if (date != null) {
      arguments.put("date", date.toString());
    }
    List<Basket> baskets = layout.reversesColumns() ? load.baskets().reversed() : load.baskets();
    arguments.put("baskets", baskets.stream().map(Basket::items).toList());
    return createCall("insert_baskets", arguments);
  }

  private static Map<String, Object> createTillCall(TillWrite write) {
    Map<String, Object> arguments =
        new HashMap<>(Map.of("site", write.site(), "batch_id", write.batchId()));
    arguments.put("baskets", write.baskets().stream().map(Basket::items).toList());
    if (!write.date().equals(SiteModel.ARRIVAL_DATE)) {
      arguments.put("date", write.date().toString());
    }
    return createCall("insert_batch", arguments);
  }

  private static Map<String, Object> createCall(String method, Map<String, Object> arguments) {
    return Map.of("method", method, "arguments", arguments);
  }
}
