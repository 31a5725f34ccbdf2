package io.bordermine.coordinator.api.http;

import io.bordermine.core.Threshold;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ExtraMeasures;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetKind;
import io.bordermine.core.analysis.RuleMeasure;
import io.bordermine.core.analysis.RuleQuery;
import io.bordermine.core.analysis.SortOrder;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads the groups of parameters that several endpoints take. */
public final class QueryParameters {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(5);

  private QueryParameters() {}

  public static Optional<Threshold> readThreshold(RequestParameters parameters) {
    Optional<Threshold> minSupport = parameters.findText("minSupport").map(Threshold::parseSupport);
    Optional<Threshold> minCount =
        parameters
            .findLong("minCount", Long.MIN_VALUE, Long.MAX_VALUE)
            .map(Threshold.MinCount::new);
    if (minSupport.isPresent() && minCount.isPresent()) {
      throw Validation.createError("pass either minSupport or minCount, not both");
    }
    return minSupport.or(() -> minCount);
  }

  /** Returns the fields that determine the rows of a result within its scope. */
  public static JsonNode copySelection(RequestParameters parameters) {
    return parameters.copyFields(
        List.of(
            "minSupport",
            "minCount",
            "topK",
            "kind",
            "minLength",
            "maxLength",
            "include",
            "exclude",
            "includeCategory",
            "excludeCategory",
            "search"));
  }

  public static Duration readTimeout(RequestParameters parameters) {
    return Duration.ofMillis(parameters.getInt("timeoutMs", 1, (int) DEFAULT_TIMEOUT.toMillis()));
  }

  /** Returns what is left of a {@code timeout} that began at {@code startNanos}, at least 1 ms. */
  public static Duration computeRemainingTime(Duration timeout, long startNanos) {
    long elapsedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
    return Duration.ofMillis(Math.max(1, timeout.toMillis() - elapsedMillis));
  }

  public static ItemsetFilter readFilter(RequestParameters parameters, ItemCatalog catalog) {
    return new ItemsetFilter(
            parameters.getEnum("kind", ItemsetKind.ALL),
            parameters.getInt("minLength", 1, 1),
            parameters.getInt("maxLength", 1, Integer.MAX_VALUE),
            parameters.getStrings("include"),
            parameters.getStrings("exclude"),
            parameters.getStrings("includeCategory"),
            parameters.getStrings("excludeCategory"),
            parameters.findText("search").orElse(""))
        .checkNames(catalog);
  }

  /** Reads {@code adjustedLift} only {@code forRules}. */
  public static ExtraMeasures readMeasures(RequestParameters parameters, boolean forRules) {
    ExtraMeasures.Key sort = findExtraSort(parameters);
    Validation.checkArgument(
        forRules || sort != ExtraMeasures.Key.ADJUSTED_LIFT, "sort adjustedLift needs rules");
    return new ExtraMeasures(
        parameters.getBoolean("values"),
        forRules && parameters.getBoolean("adjustedLift"),
        sort,
        parameters.getEnum("order", SortOrder.DESC));
  }

  public static ExtraMeasures.@Nullable Key findExtraSort(RequestParameters parameters) {
    return ExtraMeasures.Key.findKey(parameters.findText("sort").orElse(""));
  }

  public static RuleQuery readRuleQuery(
      RequestParameters parameters, ItemCatalog catalog, int offset, int limit) {
    Map<RuleMeasure, BigDecimal> minimums = new EnumMap<>(RuleMeasure.class);
    BiConsumer<String, RuleMeasure> readMinimum =
        (name, measure) ->
            parameters.findDecimal(name).ifPresent(value -> minimums.put(measure, value));
    readMinimum.accept("minConfidence", RuleMeasure.CONFIDENCE);
    readMinimum.accept("minLift", RuleMeasure.LIFT);
    readMinimum.accept("minLeverage", RuleMeasure.LEVERAGE);
    readMinimum.accept("minConviction", RuleMeasure.CONVICTION);
    return new RuleQuery(
            minimums,
            parameters.findDecimal("maxLift").orElse(null),
            parameters.findDecimal("maxPValue").orElse(null),
            parameters.getStrings("antecedent"),
            parameters.getStrings("consequent"),
            parameters.getInt("maxAntecedentLength", 1, Integer.MAX_VALUE),
            parameters.getInt("maxConsequentLength", 1, Integer.MAX_VALUE),
            findExtraSort(parameters) == null
                ? parameters.getEnum("sort", RuleMeasure.LIFT)
                : RuleMeasure.LIFT,
            parameters.getEnum("order", SortOrder.DESC),
            offset,
            limit,
            parameters.getStrings("basket"))
        .checkNames(catalog);
  }
}
