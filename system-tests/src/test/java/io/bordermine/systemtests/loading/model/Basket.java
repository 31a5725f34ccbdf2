package io.bordermine.systemtests.loading.model;

import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A basket of an input. One with an id, but without items or returns, is a void.
 *
 * @param date null for the undated partition
 * @param id the values in the order of the command's id fields; empty without an id
 * @param items sorted
 * @param hasReturn whether the lines of one further item sum below zero
 * @param hour the local hour of its earliest row, which only a load with times states
 */
public record Basket(
    String site,
    @Nullable LocalDate date,
    List<String> id,
    List<String> items,
    boolean hasReturn,
    @Nullable Integer hour) {
  public Basket(String site, @Nullable LocalDate date, List<String> id, List<String> items) {
    this(site, date, id, items, false, null);
  }

  public Basket withHour(int newHour) {
    return new Basket(site, date, id, items, hasReturn, newHour);
  }

  Basket removePadding() {
    List<String> values = id.stream().map(value -> value.replaceFirst("^0+", "")).toList();
    return new Basket(site, date, values, items, hasReturn, hour);
  }

  /** Divides {@code baskets} by site and date, in the order of their first occurrences. */
  public static List<List<Basket>> groupByPartition(List<Basket> baskets) {
    return List.copyOf(
        baskets.stream()
            .collect(
                Collectors.groupingBy(
                    basket -> basket.site + basket.date, LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  public boolean hasDate(@Nullable LocalDate other) {
    return Objects.equals(date, other);
  }

  @Override
  public String toString() {
    return "%s/%s/%s=%s%s%s"
        .formatted(
            site,
            date,
            String.join(",", id),
            String.join("+", items),
            hasReturn ? "-" : "",
            hour == null ? "" : "@" + hour);
  }
}
