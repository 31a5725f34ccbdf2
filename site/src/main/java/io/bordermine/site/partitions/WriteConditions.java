package io.bordermine.site.partitions;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The parameters that can refuse an insert, but are no part of its effect.
 *
 * @param allowsEmptyDates whether a load may overwrite a date that has baskets with none
 */
public record WriteConditions(@Nullable Fence fence, boolean allowsEmptyDates) {
  public static final WriteConditions DEFAULT = new WriteConditions(null, false);

  /** An export that has failed, or was cut, lacks dates. {@code inputs} are by epoch day. */
  void checkEmptiedDates(PartitionLog log, Load load, Map<Integer, Content> inputs) {
    DayRange range = load.range();
    // A date outside the range has its own refusal.
    if (range == null
        || allowsEmptyDates
        || !inputs.keySet().stream().allMatch(range::containsDay)) {
      return;
    }
    List<Partition> emptied =
        log.listPartitions(range).stream()
            .filter(partition -> partition.basketCount > 0)
            .filter(partition ->
                inputs.getOrDefault(partition.epochDay, Content.EMPTY).basketCount() == 0)
            // A small input that is spread over all sites leaves some without a share.
            .filter(partition -> load.claim().isEmpty() || !inputs.containsKey(partition.epochDay))
            .toList();
    if (!emptied.isEmpty()) {
      throw log.createConflict(
          emptied.getFirst().epochDay,
          "would be emptied, because the input has no basket for it; if the site is to lose the %d baskets of %d such dates, pass --allow-empty-dates (allowEmptyDates=true)"
              .formatted(
                  emptied.stream().mapToLong(partition -> partition.basketCount).sum(),
                  emptied.size()));
    }
  }
}
