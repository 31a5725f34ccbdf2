package io.bordermine.cli.options;

import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.plan.BasketPredicate;
import io.bordermine.core.plan.PlanScope;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which baskets a command counts, and at which catalog level. */
public final class ScopeOptions {
  @Option(
      names = "--sites",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "SITE",
      description = "Only these sites.")
  private @Nullable List<String> sites;

  @Option(
      names = "--site-group",
      paramLabel = "NAME",
      description = "Only the sites of this group.")
  private @Nullable String siteGroup;

  @Option(
      names = "--from-date",
      paramLabel = "YYYY-MM-DD",
      description = "The first date in scope.")
  private @Nullable String fromDate;

  @Option(names = "--to-date", paramLabel = "YYYY-MM-DD", description = "The last date in scope.")
  private @Nullable String toDate;

  @Option(
      names = "--level",
      paramLabel = "NAME",
      description = "Replace each item by its value at this catalog level, such as category.")
  private @Nullable String level;

  /** Returns a mutable map of the fields of the API's {@code scope}. */
  public Map<String, Object> toFields() {
    return createFields(sites, siteGroup, fromDate, toDate, level);
  }

  public @Nullable List<String> getSites() {
    return sites;
  }

  public @Nullable String getLevel() {
    return level;
  }

  /** Returns the dates and the level. */
  public PlanScope toPlanScope(ItemCatalog catalog) {
    LocalDate first = Validation.parseDate("fromDate", fromDate);
    LocalDate last = Validation.parseDate("toDate", toDate);
    Validation.checkDateRange(first, last);
    return catalog.createScope(BasketPredicate.ofDates(first, last), level);
  }

  public static Map<String, Object> createFields(
      @Nullable List<String> sites,
      @Nullable String siteGroup,
      @Nullable String fromDate,
      @Nullable String toDate,
      @Nullable String level) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("sites", sites);
    fields.put("siteGroup", siteGroup);
    fields.put("fromDate", fromDate);
    fields.put("toDate", toDate);
    fields.put("level", level);
    fields.values().removeIf(Objects::isNull);
    return fields;
  }
}
