package io.bordermine.core.plan;

import io.bordermine.core.Validation;
import java.time.LocalDate;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which of its baskets a site counts, and with which items.
 *
 * @param mapping replaces each item; null to keep the items
 * @param requiredItems a basket that lacks one of them after the mapping counts as an empty basket
 * @param requiredGroups so does a basket without an item of each group. An itemset that does not
 *     {@link #meetsGroups meet} them is thus counted in only some of its baskets.
 */
public record PlanScope(
    BasketPredicate predicate,
    @Nullable ItemMapping mapping,
    List<String> requiredItems,
    List<ItemGroup> requiredGroups) {
  private static final int BYTES_PER_ENTRY = 48;

  public static final PlanScope ALL = new PlanScope(BasketPredicate.ALL, null);

  public PlanScope {
    requiredItems = requiredItems.stream().distinct().sorted().toList();
    Validation.checkRange("the number of required groups", requiredGroups.size(), 0, Long.SIZE - 1);
  }

  public PlanScope(
      LocalDate fromDate,
      LocalDate toDate,
      @Nullable ItemMapping mapping,
      List<String> requiredItems) {
    this(BasketPredicate.ofDates(fromDate, toDate), mapping, requiredItems, List.of());
  }

  public PlanScope(BasketPredicate predicate, @Nullable ItemMapping mapping) {
    this(predicate, mapping, List.of(), List.of());
  }

  /** Estimates the heap of the entries of its mapping and its groups, without their strings. */
  public long estimateEntryBytes() {
    return BYTES_PER_ENTRY
        * ((mapping == null ? 0 : mapping.getValuesByItem().size())
            + requiredGroups.stream().mapToLong(group -> group.items().size()).sum());
  }

  /** Returns whether only the values of the mapping remain, which are few and dense. */
  public boolean mapsToLevel() {
    return mapping != null && !mapping.keepsOthers();
  }

  /** Returns whether required items or groups empty some baskets. */
  public boolean filtersBaskets() {
    return !requiredItems.isEmpty() || !requiredGroups.isEmpty();
  }

  /** Returns whether {@code items} has a member of each required group. */
  public boolean meetsGroups(Collection<String> items) {
    return requiredGroups.stream().allMatch(group -> items.stream().anyMatch(group::containsItem));
  }

  /** Returns one bit for each required group that contains {@code item}. */
  public long computeGroupMask(String item) {
    long mask = 0;
    for (int index = 0; index < requiredGroups.size(); index++) {
      mask |= requiredGroups.get(index).containsItem(item) ? 1L << index : 0;
    }
    return mask;
  }

  /** Returns the union of the masks of items that meet all required groups. */
  public long getFullGroupMask() {
    return (1L << requiredGroups.size()) - 1;
  }

  /** Returns whether the number of baskets in scope can differ from that of the window. */
  public boolean limitsBaskets() {
    return !predicate.selectsAll();
  }

  public PlanScope withRequiredItems(List<String> items) {
    return new PlanScope(predicate, mapping, items, requiredGroups);
  }

  public PlanScope withRequiredGroups(List<ItemGroup> groups) {
    return new PlanScope(predicate, mapping, requiredItems, groups);
  }
}
