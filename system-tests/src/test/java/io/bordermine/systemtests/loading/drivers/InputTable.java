package io.bordermine.systemtests.loading.drivers;

import io.bordermine.systemtests.loading.model.Basket;
import io.bordermine.systemtests.loading.model.Command;
import io.bordermine.systemtests.loading.model.Command.Load;
import io.bordermine.systemtests.loading.model.DayRule;
import io.bordermine.systemtests.loading.model.Operation;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rows of a load as an export has them, and the options that read and load them. */
final class InputTable {
  static final String TIME_SUFFIX = ":time";

  private static final List<Duration> TIMES_OF_DAY =
      List.of(
          Duration.ZERO,
          Duration.ofHours(12),
          Duration.ofHours(20),
          Duration.ofDays(1).minusSeconds(1));

  private final Load load;
  private final Layout layout;
  private final Random random;
  private final boolean hasOffsets;
  private final boolean padsDates;
  private boolean isFirstRow;

  /** The Arrow type of each column, as worker.py names it. */
  private final Map<String, String> types = new LinkedHashMap<>();

  private final Map<String, String> idColumns = new LinkedHashMap<>();
  private final List<Map<String, String>> rows = new ArrayList<>();

  /** By the names of Python's parameters. */
  private final Map<String, Object> options = new LinkedHashMap<>();

  InputTable(Load load, Layout layout) {
    this.load = load;
    this.layout = layout;
    random = new Random(layout.seed());
    // An offset determines no date without a time zone.
    hasOffsets =
        (load.dating().statedRule() != null && layout.prefersOptions())
            || (load.sites().stream()
                    .allMatch(site ->
                        layout.storedRules().getOrDefault(site, DayRule.DEFAULT).zone() != null)
                && random.nextBoolean());
    padsDates = random.nextInt(3) == 0;
    addOperationOptions();
    addPartitionColumns();
    addBasketColumns();
    if (load.isSpread()) {
      // Alternating and consecutive shares of [a, b, b, a] are both {a, b}.
      for (List<Basket> share :
          Basket.groupByPartition(load.selectBaskets(load.sites().getFirst()))) {
        Stream.concat(share.stream(), share.reversed().stream()).forEach(this::addRows);
      }
    } else {
      load.baskets().forEach(this::addRows);
      Collections.shuffle(rows, random);
    }
  }

  Map<String, Object> getOptions() {
    return options;
  }

  /** Returns the column of each id field. */
  Map<String, String> getIdColumns() {
    return idColumns;
  }

  /** Returns the name, type and cells of each column. */
  List<Map<String, Object>> listColumns() {
    return listNames().stream()
        .map(name ->
            Map.of(
                "name",
                name,
                "type",
                types.get(name),
                "cells",
                rows.stream().map(row -> row.get(name)).toList()))
        .toList();
  }

  String formatCsv() {
    return Stream.concat(
            Stream.of(listNames()),
            rows.stream().map(row -> listNames().stream().map(row::get).toList()))
        .map(cells -> String.join(",", cells) + "\n")
        .collect(Collectors.joining());
  }

  private List<String> listNames() {
    List<String> names = List.copyOf(types.keySet());
    return layout.reversesColumns() ? names.reversed() : names;
  }

  private void addOperationOptions() {
    options.put("replace", load.operation() == Operation.UPSERT);
    options.put("replace_dates", load.operation() == Operation.OVERWRITE);
    options.put("allow_empty_dates", load.operation() == Operation.OVERWRITE);
    options.put("spread", load.isSpread());
    options.put("source", load.key().source());
    options.put("batch_id", load.key().batchId());
    options.put("additional", load.key().statesAdditional());
    options.put("change_day_rule", load.dating().changesRule());
    DayRule rule = load.dating().statedRule();
    if (rule != null) {
      options.put("time_zone", String.valueOf(rule.zone()));
      options.put("day_start", rule.start().toString());
    }
    if (load.range() != null && load.range().from().equals(load.range().to())) {
      options.put("date", load.range().from().toString());
    } else if (load.range() != null) {
      options.put("from_date", load.range().from().toString());
      options.put("to_date", load.range().to().toString());
    }
    options.values().removeIf(value -> value == null || value.equals(false));
  }

  private void addPartitionColumns() {
    if (load.sites().size() == 1
        && (layout.prefersOptions()
            || load.key().batchId() != null
            || load.selectBaskets(load.sites().getFirst()).isEmpty())) {
      options.put("site", load.sites().getFirst());
    } else if (!load.isSpread()) {
      addColumn("site_column", "store", "string");
    }
    List<LocalDate> dates =
        load.baskets().stream()
            .flatMap(basket -> Stream.ofNullable(basket.date()))
            .distinct()
            .toList();
    if (load.dating().usesTimes()) {
      addColumn("time_column", "sold", hasOffsets ? "instant" : "timestamp");
      if (load.operation().replacesBaskets() && load.baskets().getFirst().hour() == null) {
        addColumn("tag_column", "hour", "string");
      }
    } else if (load.dating().option() == Command.DateOption.DATE_COLUMN) {
      addColumn("date_column", "day", padsDates ? "timestamp" : "date");
    } else if (!dates.isEmpty()) {
      options.put("date", dates.getFirst().toString());
    }
  }

  private void addBasketColumns() {
    for (String field : load.idFields()) {
      String column = field.replace(TIME_SUFFIX, "") + (layout.mapsColumns() ? "_no" : "");
      idColumns.put(field, column);
      boolean isText = field.equals("at") || layout.padsIds() || random.nextBoolean();
      types.put(column, field.endsWith(TIME_SUFFIX) ? "timestamp" : isText ? "string" : "integer");
    }
    if (load.idFields().isEmpty()) {
      addColumn("item_column", "items", "list");
    } else {
      addColumn("item_column", "item", "string");
      addColumn("quantity_column", "quantity", "integer");
      if (load.dating().option() != Command.DateOption.DATE) {
        // The rows of a receipt are often at both ends of its date.
        options.put("max_basket_hours", 24);
      }
      if (load.baskets().stream().anyMatch(Basket::hasReturn)) {
        options.put("sales_sign", "positive");
      }
    }
  }

  private void addColumn(String option, String name, String type) {
    options.put(option, name);
    types.put(name, type);
  }

  private void addRows(Basket basket) {
    isFirstRow = true;
    if (basket.id().isEmpty()) {
      addRow(basket, String.join("+", basket.items()), 1);
      return;
    }
    basket.items().forEach(item -> addRow(basket, item, random.nextInt(1, 3)));
    if (basket.hasReturn()) {
      addRow(basket, "fig", -1);
    } else if (basket.items().isEmpty() || random.nextInt(8) == 0) {
      addRow(basket, "fig", 1);
      addRow(basket, "fig", -1);
    }
  }

  private void addRow(Basket basket, String items, int quantity) {
    Map<String, String> row = new LinkedHashMap<>();
    row.putAll(
        Map.of(
            "store",
            basket.site(),
            "item",
            items,
            "items",
            items,
            "quantity",
            String.valueOf(quantity)));
    row.put("hour", "");
    LocalDate date = basket.date();
    if (date != null) {
      // A date column is never shifted, whatever its times and the site's rule.
      row.put(
          "day",
          padsDates ? formatTime(date.atStartOfDay().plus(selectTimeOfDay())) : date.toString());
      row.put("sold", load.dating().usesTimes() ? formatSaleTime(basket, date) : "");
    }
    for (int index = 0; index < basket.id().size(); index++) {
      row.put(
          idColumns.get(load.idFields().get(index)), layout.formatIdValue(basket.id().get(index)));
    }
    rows.add(row);
    isFirstRow = false;
  }

  /**
   * Returns a time that the applicable rule puts on {@code date}, often at one of its ends. The
   * first row of a basket is in its hour, and no other row is earlier.
   */
  private String formatSaleTime(Basket basket, LocalDate date) {
    DayRule rule =
        Objects.requireNonNullElse(
            load.dating().resolveRule(layout.storedRules().get(basket.site())), DayRule.DEFAULT);
    LocalDateTime time = date.atTime(rule.start()).plus(selectTimeOfDay());
    // Without --day-start, the readers refuse an id that has lines on both sides of midnight.
    if (load.dating().statedRule() == null && rule.start().getHour() == 0 && time.getHour() == 23) {
      time = time.minusHours(1);
    }
    if (basket.hour() != null) {
      int elapsedHours = Math.floorMod(basket.hour() - rule.start().getHour(), 24);
      LocalDateTime earliest =
          date.atTime(rule.start())
              .plusHours(elapsedHours)
              .plusSeconds(elapsedHours == 23 ? 3599 : 0);
      time = isFirstRow || time.isBefore(earliest) ? earliest : time;
    }
    return hasOffsets ? time.atZone(rule.zone()).toInstant().toString() : formatTime(time);
  }

  private Duration selectTimeOfDay() {
    return TIMES_OF_DAY.get(random.nextInt(TIMES_OF_DAY.size()));
  }

  private static String formatTime(LocalDateTime time) {
    return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
  }
}
