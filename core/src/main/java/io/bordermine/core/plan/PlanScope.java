package io.bordermine.core.plan;

import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which of its baskets a site counts, and with which items.
 *
 * @param fromDate the first date of a batch in scope; {@link LocalDate#MIN} for no limit
 * @param toDate the last date of a batch in scope; {@link LocalDate#MAX} for no limit
 * @param mapping replaces each item; null to keep the items
 * @param requiredItems a basket that lacks one of them after the mapping counts as an empty basket
 */
public record PlanScope(
    LocalDate fromDate,
    LocalDate toDate,
    @Nullable ItemMapping mapping,
    List<String> requiredItems) {
  public static final PlanScope ALL = new PlanScope(LocalDate.MIN, LocalDate.MAX, null, List.of());

  public PlanScope {
    requiredItems = requiredItems.stream().distinct().sorted().toList();
  }

  /** Returns whether the number of baskets in scope can differ from that of the window. */
  public boolean limitsDates() {
    return !fromDate.equals(LocalDate.MIN) || !toDate.equals(LocalDate.MAX);
  }

  public PlanScope withRequiredItems(List<String> items) {
    return new PlanScope(fromDate, toDate, mapping, items);
  }
}
