package io.bordermine.systemtests.loading.model;

import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a user asks for, independent of the interface and of the layout of the input. */
public sealed interface Command {
  List<String> sites();

  /**
   * A file or frame.
   *
   * @param idFields sorted; empty without ids
   * @param range the dates that an overwrite names
   * @param isSpread whether the baskets, which each site has alike, are given as one list
   */
  record Load(
      Operation operation,
      List<String> sites,
      List<Basket> baskets,
      List<String> idFields,
      LoadKey key,
      @Nullable DateRange range,
      Dating dating,
      boolean isSpread)
      implements Command {
    /** Returns the baskets of {@code site} that are more than a return. */
    public List<Basket> selectBaskets(String site) {
      return baskets.stream()
          .filter(basket -> basket.site().equals(site))
          .filter(
              basket -> !basket.items().isEmpty() || !(basket.hasReturn() || idFields.isEmpty()))
          .toList();
    }

    public boolean replacesHours() {
      return operation.replacesBaskets()
          && baskets.stream().anyMatch(basket -> basket.hour() != null);
    }

    /** Returns whether each site takes the input as one step, whatever its dates. */
    public boolean isAtomic() {
      return operation == Operation.OVERWRITE || operation == Operation.APPEND;
    }
  }

  /**
   * A request of the API of release 0.4.0, whose ids have no field names.
   *
   * @param operation insert, upsert, append or overwrite
   * @param date {@link SiteModel#ARRIVAL_DATE} if the request has none
   */
  record TillWrite(
      Operation operation,
      String site,
      LocalDate date,
      List<Basket> baskets,
      String batchId,
      boolean isAdditional)
      implements Command {
    @Override
    public List<String> sites() {
      return List.of(site);
    }
  }

  /** Without any of {@code range}, {@code source} and {@code batchId}, it expires all dates. */
  record Expiry(
      List<String> sites,
      @Nullable DateRange range,
      @Nullable String source,
      @Nullable String batchId,
      boolean isForced)
      implements Command {}

  /** {@code idFields} is in the order in which the earlier release was given the columns. */
  record Adoption(List<String> sites, LocalDate fromDate, List<String> idFields)
      implements Command {}

  /**
   * What an administrator changes. No driver runs it.
   *
   * @param firstDate that of the automatic window, from this change on
   */
  record SiteChange(List<String> sites, Type type, LocalDate firstDate) implements Command {
    public enum Type {
      WINDOW,
      REINSERTION,
      RETIREMENT,
      ADDITION
    }
  }

  /** The name of a load, and its statement that it repeats no baskets of another kind. */
  record LoadKey(@Nullable String source, @Nullable String batchId, boolean statesAdditional) {
    public static final LoadKey NONE = new LoadKey(null, null, false);

    public boolean isAdditional() {
      return statesAdditional || source != null;
    }
  }

  /** The option that gives the baskets their dates. */
  enum DateOption {
    DATE,
    DATE_COLUMN,
    TIME_COLUMN
  }

  /** Times are converted by {@code statedRule}, or else by the rule of their site. */
  record Dating(DateOption option, @Nullable DayRule statedRule, boolean changesRule) {
    public static final Dating BY_DATE = new Dating(DateOption.DATE, null, false);
    public static final Dating BY_DATE_COLUMN = new Dating(DateOption.DATE_COLUMN, null, false);

    public boolean usesTimes() {
      return option == DateOption.TIME_COLUMN;
    }

    /** Returns null if the baskets have dates. */
    public @Nullable DayRule resolveRule(@Nullable DayRule storedRule) {
      return statedRule != null || !usesTimes()
          ? statedRule
          : Objects.requireNonNullElse(storedRule, DayRule.DEFAULT);
    }
  }
}
