package io.bordermine.cli.options;

import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ExtraMeasures;
import io.bordermine.core.analysis.RuleMeasure;
import io.bordermine.core.analysis.RuleQuery;
import io.bordermine.core.analysis.SortOrder;
import io.bordermine.formats.CellValues;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The conditions and the order of association rules. */
public final class RuleOptions {
  @Option(names = "--min-confidence", paramLabel = "X", description = "Fraction or percentage.")
  private @Nullable String minConfidence;

  @Option(names = "--min-lift", paramLabel = "X", description = "Minimum lift.")
  private @Nullable String minLift;

  @Option(names = "--max-lift", paramLabel = "X", description = "Maximum lift.")
  private @Nullable String maxLift;

  @Option(
      names = "--max-p-value",
      paramLabel = "X",
      description = "Maximum p-value of Fisher's exact test.")
  private @Nullable String maxPValue;

  @Option(names = "--min-leverage", paramLabel = "X", description = "Minimum leverage.")
  private @Nullable String minLeverage;

  @Option(names = "--min-conviction", paramLabel = "X", description = "Minimum conviction.")
  private @Nullable String minConviction;

  @Option(
      names = "--antecedent",
      paramLabel = "ITEM",
      description = "Item required in the antecedent; repeatable.")
  private List<String> antecedent = new ArrayList<>();

  @Option(
      names = "--consequent",
      paramLabel = "ITEM",
      description = "Item required in the consequent; repeatable.")
  private List<String> consequent = new ArrayList<>();

  @Option(
      names = "--basket",
      paramLabel = "ITEM",
      description = "Only the best rule for each item that could join these items; repeatable.")
  private List<String> basket = new ArrayList<>();

  @Option(
      names = "--max-antecedent-length",
      paramLabel = "N",
      description = "Maximum items in the antecedent.")
  private @Nullable Integer maxAntecedentLength;

  @Option(
      names = "--max-consequent-length",
      paramLabel = "N",
      description = "Maximum items in the consequent.")
  private @Nullable Integer maxConsequentLength;

  @Option(
      names = "--adjusted-lift",
      description = "Add the lift that remains among baskets of equal size.")
  private boolean adjustedLift;

  @Option(
      names = "--sort",
      paramLabel = "MEASURE",
      description =
          "support, confidence, lift (default), leverage, conviction, adjusted-lift, value or basket-value.")
  private String sort = "lift";

  @Option(names = "--order", paramLabel = "ORDER", description = "desc (default) or asc.")
  private SortOrder order = SortOrder.DESC;

  /** Returns the options as fields of an API request. */
  public Map<String, Object> toFields() {
    Map<String, Object> parameters = new HashMap<>();
    parameters.put("minConfidence", minConfidence);
    parameters.put("minLift", minLift);
    parameters.put("maxLift", maxLift);
    parameters.put("maxPValue", maxPValue);
    parameters.put("minLeverage", minLeverage);
    parameters.put("minConviction", minConviction);
    parameters.put("antecedent", antecedent);
    parameters.put("consequent", consequent);
    parameters.put("basket", basket);
    parameters.put("maxAntecedentLength", maxAntecedentLength);
    parameters.put("maxConsequentLength", maxConsequentLength);
    ExtraMeasures.Key key = ExtraMeasures.Key.findKey(sort);
    parameters.put(
        "sort", key == null ? parseSort().name().toLowerCase(Locale.ROOT) : key.getColumnName());
    parameters.put("adjustedLift", adjustedLift ? true : null);
    parameters.put("order", order.name().toLowerCase(Locale.ROOT));
    parameters.values().removeIf(Objects::isNull);
    return parameters;
  }

  public ExtraMeasures toMeasures(MeasureOptions options) {
    return new ExtraMeasures(
        options.hasValues(), adjustedLift, ExtraMeasures.Key.findKey(sort), order);
  }

  private RuleMeasure parseSort() {
    return Arrays.stream(RuleMeasure.values())
        .filter(measure ->
            measure
                .name()
                .equalsIgnoreCase(ExtraMeasures.Key.findKey(sort) == null ? sort : "lift"))
        .findFirst()
        .orElseThrow(() ->
            Validation.createError(
                "--sort is '%s', expected support, confidence, lift, leverage, conviction, adjusted-lift, value or basket-value"
                    .formatted(sort)));
  }

  public void addToBasket(List<String> items) {
    basket = Stream.concat(basket.stream(), items.stream()).toList();
  }

  /** Returns the items that the itemset of every selected rule has. */
  public List<String> listRequiredItems() {
    return Stream.concat(antecedent.stream(), consequent.stream()).toList();
  }

  /** Returns the API fields that differ from their defaults. */
  public Set<String> listChangedFields() {
    Map<String, Object> fields = toFields();
    fields.entrySet().removeAll(new RuleOptions().toFields().entrySet());
    return fields.keySet();
  }

  public @Nullable BigDecimal getMaxPValue() {
    return maxPValue == null ? null : parseLimit("--max-p-value", maxPValue);
  }

  public RuleQuery toQuery(int limit) {
    Map<RuleMeasure, BigDecimal> minimums = new EnumMap<>(RuleMeasure.class);
    addMinimum(minimums, RuleMeasure.CONFIDENCE, minConfidence);
    addMinimum(minimums, RuleMeasure.LIFT, minLift);
    addMinimum(minimums, RuleMeasure.LEVERAGE, minLeverage);
    addMinimum(minimums, RuleMeasure.CONVICTION, minConviction);
    return new RuleQuery(
        minimums,
        maxLift == null ? null : parseLimit("--max-lift", maxLift),
        getMaxPValue(),
        CellValues.normalizeItems(antecedent),
        CellValues.normalizeItems(consequent),
        Objects.requireNonNullElse(maxAntecedentLength, Integer.MAX_VALUE),
        Objects.requireNonNullElse(maxConsequentLength, Integer.MAX_VALUE),
        parseSort(),
        order,
        0,
        limit,
        CellValues.normalizeItems(basket));
  }

  private static void addMinimum(
      Map<RuleMeasure, BigDecimal> minimums, RuleMeasure measure, @Nullable String text) {
    if (text != null) {
      minimums.put(measure, parseLimit("--min-" + measure.name().toLowerCase(Locale.ROOT), text));
    }
  }

  private static BigDecimal parseLimit(String option, String text) {
    try {
      return RuleQuery.parseMinimum(text);
    } catch (NumberFormatException e) {
      throw Validation.createError(
          "%s must be a number or a percentage, but is '%s'".formatted(option, text));
    }
  }
}
