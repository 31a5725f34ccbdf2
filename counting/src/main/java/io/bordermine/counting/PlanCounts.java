package io.bordermine.counting;

/**
 * The result of a {@link PlanCounter} scan. A count of zero is omitted.
 *
 * @param tracked counts by plan index; the root's count is {@code basketCount}
 * @param untrackedItems the count of every item that the plan does not name, by dictionary code and
 *     whatever the watermark; empty after {@link PlanCounter#countAdded}
 */
public record PlanCounts(long basketCount, CountList tracked, CountList untrackedItems) {}
