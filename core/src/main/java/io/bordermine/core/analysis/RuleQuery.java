package io.bordermine.core.analysis;

import io.bordermine.core.Validation;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A filtered, sorted page of association rules.
 *
 * @param minimums inclusive lower limits, which an interval meets with its upper bound
 * @param maxLift an inclusive upper limit, which an interval meets with its lower bound
 * @param maxPValue likewise
 * @param antecedent items that the antecedent must contain
 * @param consequent items that the consequent must contain
 * @param sort rules are ordered by this measure, then by descending count
 * @param basket unless it is empty, the antecedent is within it, the consequent is one item outside
 *     it, and only the first rule of each consequent remains
 */
public record RuleQuery(
    Map<RuleMeasure, BigDecimal> minimums,
    @Nullable BigDecimal maxLift,
    @Nullable BigDecimal maxPValue,
    List<String> antecedent,
    List<String> consequent,
    int maxAntecedentLength,
    int maxConsequentLength,
    RuleMeasure sort,
    SortOrder order,
    int offset,
    int limit,
    List<String> basket) {
  public RuleQuery {
    Validation.checkRange("maxAntecedentLength", maxAntecedentLength, 1, Integer.MAX_VALUE);
    Validation.checkRange("maxConsequentLength", maxConsequentLength, 1, Integer.MAX_VALUE);
    var _ = FisherTest.checkMaxPValue(maxPValue);
    BigDecimal minConfidence = minimums.getOrDefault(RuleMeasure.CONFIDENCE, BigDecimal.ZERO);
    if (minConfidence.signum() < 0 || minConfidence.compareTo(BigDecimal.ONE) > 0) {
      throw Validation.createError(
          "minConfidence must be a fraction from 0 to 1 (such as 0.6) or a percentage (such as"
              + " 60%), but is "
              + minConfidence);
    }
  }

  /** Returns this query, unless it names a level's value that {@code catalog} lacks. */
  public RuleQuery checkNames(ItemCatalog catalog) {
    catalog.checkItems("antecedent", antecedent);
    catalog.checkItems("consequent", consequent);
    catalog.checkItems("basket", basket);
    return this;
  }

  /** Parses a number or a percentage, or throws {@link NumberFormatException}. */
  public static BigDecimal parseMinimum(String text) {
    return new BigDecimal(text.strip().replaceFirst(" ?%$", "e-2"));
  }
}
