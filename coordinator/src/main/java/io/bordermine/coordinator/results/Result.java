package io.bordermine.coordinator.results;

import io.bordermine.core.analysis.FrequentItemsets;

/**
 * The retained part of an answer.
 *
 * @param rows all listed itemsets, of which the request asked for {@code view}
 */
public record Result(
    ResultRows rows, long basketCount, long minCount, long unlistedUpperBound, ResultView view) {

  /**
   * Returns what a client with {@code disclosure} may see, or fails with {@code PERMISSION_DENIED}.
   */
  public Result applyDisclosure(Disclosure disclosure) {
    disclosure.checkThreshold(minCount, basketCount);
    return new Result(
        rows.maskBounds(disclosure),
        basketCount,
        minCount,
        disclosure.maskUpperBound(unlistedUpperBound),
        view);
  }

  public Result withView(ResultView newView) {
    return new Result(rows, basketCount, minCount, unlistedUpperBound, newView);
  }

  /** Reads all listed itemsets onto the heap. */
  public FrequentItemsets readItemsets() {
    return new FrequentItemsets(rows.readTable(), basketCount, minCount, unlistedUpperBound);
  }
}
