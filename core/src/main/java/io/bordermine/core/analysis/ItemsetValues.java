package io.bordermine.core.analysis;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.Amounts;
import io.bordermine.core.ItemsetTable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The amounts in the baskets that contain each of some itemsets.
 *
 * @param unvaluedBasketCount the baskets in scope that have no amounts, and so add nothing
 * @param uncountedSites the unreachable sites, whose amounts no count can bound
 */
public record ItemsetValues(
    Map<List<String>, Sums> sumsByItemset, long unvaluedBasketCount, List<String> uncountedSites) {
  /**
   * The terms of an itemset in the array of a site, after the number of unvalued baskets: its two
   * sums in millionths, each as a multiple of 2^32 and a remainder. Such arrays add up without
   * overflow.
   */
  public static final int TERM_COUNT = 4;

  /**
   * {@code value} is the amount of the itemset's own items, and {@code basketValue} that of all.
   */
  public record Sums(BigDecimal value, BigDecimal basketValue) {
    public BigDecimal getSum(ExtraMeasures.Key key) {
      return key == ExtraMeasures.Key.VALUE ? value : basketValue;
    }
  }

  public static ItemsetValues ofTerms(List<List<String>> itemsets, long[] terms) {
    Map<List<String>, Sums> sums = HashMap.newHashMap(itemsets.size());
    for (int index = 0; index < itemsets.size(); index++) {
      int offset = 1 + TERM_COUNT * index;
      sums.put(
          itemsets.get(index), new Sums(joinTerms(terms, offset), joinTerms(terms, offset + 2)));
    }
    return new ItemsetValues(sums, terms[0], List.of());
  }

  private static BigDecimal joinTerms(long[] terms, int offset) {
    return new BigDecimal(
        BigInteger.valueOf(terms[offset])
            .shiftLeft(Integer.SIZE)
            .add(BigInteger.valueOf(terms[offset + 1])),
        Amounts.SCALE);
  }

  public Sums getSums(List<String> itemset) {
    return requireNonNull(sumsByItemset.get(itemset));
  }

  /** Returns a page of {@code table} in the order of {@code measures}. Ties keep their order. */
  public ItemsetTable sortPage(ItemsetTable table, ExtraMeasures measures, int offset, int limit) {
    List<BigDecimal> keys =
        table.listItemsets().stream()
            .map(itemset -> getSums(itemset).getSum(requireNonNull(measures.sort())))
            .toList();
    Comparator<Integer> ascending = Comparator.comparing(keys::get);
    return ItemsetSelection.gatherRows(
        table,
        IntStream.range(0, keys.size())
            .boxed()
            .sorted(measures.order() == SortOrder.ASC ? ascending : ascending.reversed())
            .skip(offset)
            .limit(limit)
            .mapToInt(Integer::intValue)
            .toArray());
  }
}
