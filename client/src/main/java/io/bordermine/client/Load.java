package io.bordermine.client;

import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;

/** The parameters that all requests for one file or frame share. Immutable. */
public final class Load {
  private static final long MAX_LOAD_ID = 1_000_000_000_000_000_000L;

  private final Operation operation;
  private final Map<String, Object> options;
  private final Map<String, Set<String>> tagValues;

  /** The requests of one load do not make each other's fences stale. */
  private final long loadId;

  /** What a site does with the baskets, and with those that it has under the same key. */
  public enum Operation {
    /** Adds new receipts. A stored receipt with other items is a conflict. */
    INSERT,
    /** Also replaces stored receipts, and voids those without items. */
    UPSERT,
    /** Stores baskets without ids as the snapshot of one partition. */
    CREATE,
    /** Adds baskets without ids under a source or a batch id. */
    APPEND,
    /** Replaces the whole content of a range of dates. */
    OVERWRITE
  }

  private Load(
      Operation operation,
      Map<String, Object> options,
      Map<String, Set<String>> tagValues,
      long loadId) {
    this.tagValues = tagValues;
    this.loadId = loadId;
    this.operation = operation;
    this.options = options;
  }

  public static Load of(Operation operation) {
    return new Load(
        operation, Map.of(), Map.of(), ThreadLocalRandom.current().nextLong(1, MAX_LOAD_ID));
  }

  public Operation getOperation() {
    return operation;
  }

  public Load withOperation(Operation newOperation) {
    return new Load(newOperation, options, tagValues, loadId);
  }

  /** Names the values of each id in their order, as {@code name} or {@code name:type}. */
  public Load withIdFields(List<String> fields) {
    return withOption("idFields", String.join(",", fields));
  }

  /**
   * Names the input, which implies {@link #withAdditional} except beside adopted batches without
   * ids.
   */
  public Load withSource(String source) {
    return withOption("source", source);
  }

  /** States that the baskets differ from those of another kind in their partitions. */
  public Load withAdditional() {
    return withOption("additional", true);
  }

  /** States the rule that gave the baskets their dates. */
  public Load withDayRule(DayRule rule) {
    Load load = withOption("dayStart", rule.dayStart());
    return rule.timeZone() == null ? load : load.withOption("timeZone", rule.timeZone());
  }

  /** States that the dates are those of a date column, as written. */
  public Load withDateColumn() {
    return withOption("datedBy", "date");
  }

  /** States that the rule of {@link #withDayRule} has computed the dates from a time column. */
  public Load withTimeColumn() {
    return withOption("datedBy", "time");
  }

  /** Accepts another day rule or kind of column than that of the site's earlier loads. */
  public Load withDayRuleChange() {
    return withOption("changeDayRule", true);
  }

  /** Marks a share of a spread input. {@code claim} must determine the share of every site. */
  public Load withClaim(String claim) {
    return withOption("claim", claim);
  }

  /** Sets the inclusive range of an overwrite. */
  public Load withDates(LocalDate fromDate, LocalDate toDate) {
    return withOption("fromDate", fromDate).withOption("toDate", toDate);
  }

  /** Lets an overwrite empty the dates for which it has no baskets. */
  public Load withEmptyDates() {
    return withOption("allowEmptyDates", true);
  }

  /** States that an overwrite goes to every site, so that it may replace a spread input. */
  public Load withAllSites() {
    return withOption("allSites", true);
  }

  /**
   * States that the user has chosen the batch ids, so that a wholly skipped batch is stored too.
   */
  public Load withNamedBatches() {
    return withOption("named", true);
  }

  /** Lets the batches of an insert or upsert store receipts that a void has removed or awaits. */
  public Load withReinstatement() {
    return withOption("reinstate", true);
  }

  /** States the values of each tag, so that {@link SiteLoader#checkLoad} checks their limits. */
  public Load withTagValues(Map<String, Set<String>> valuesByName) {
    Map<String, Set<String>> copy = new TreeMap<>();
    valuesByName.forEach((name, values) -> copy.put(name, Set.copyOf(values)));
    return new Load(operation, options, copy, loadId);
  }

  Map<String, Set<String>> getTagValues() {
    return tagValues;
  }

  long getLoadId() {
    return loadId;
  }

  /** Returns a mutable copy of the query parameters. */
  Map<String, Object> createParameters() {
    Map<String, Object> parameters = new TreeMap<>(options);
    parameters.put("operation", operation.name().toLowerCase(Locale.ROOT));
    return parameters;
  }

  private Load withOption(String name, Object value) {
    Map<String, Object> changed = new TreeMap<>(options);
    changed.put(name, value);
    return new Load(operation, changed, tagValues, loadId);
  }
}
