package io.bordermine.site.partitions;

import io.bordermine.core.BordermineException;
import io.bordermine.core.plan.TagRules;
import io.bordermine.site.log.wire.TagHashes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Keeps the tags of a site's partitions, together, within the limits of {@link TagRules}. */
final class TagLimits {
  private TagLimits() {}

  /** Returns those of {@code tagValues} that are new on {@code epochDay}, or throws the refusal. */
  static List<TagHashes> admitValues(
      PartitionLog log, int epochDay, Map<String, List<String>> tagValues) {
    List<TagHashes> newTags = new ArrayList<>();
    tagValues.forEach((name, values) -> {
      Set<Integer> stored =
          log.getApproximatePartition(epochDay).tagHashes.getOrDefault(name, Set.of());
      List<Integer> hashes =
          values.stream().map(String::hashCode).filter(hash -> !stored.contains(hash)).toList();
      if (!hashes.isEmpty()) {
        newTags.add(TagHashes.newBuilder().setName(name).addAllValueHashes(hashes).build());
      }
    });
    if (!newTags.isEmpty()) {
      checkCounts(log, newTags);
    }
    return newTags;
  }

  private static void checkCounts(PartitionLog log, List<TagHashes> newTags) {
    Map<String, Set<Integer>> union = new HashMap<>();
    for (Partition partition : log.listPartitions(DayRange.ALL)) {
      partition.tagHashes.forEach(
          (name, hashes) -> union.computeIfAbsent(name, _ -> new HashSet<>()).addAll(hashes));
    }
    try {
      for (TagHashes tag : newTags) {
        int nameCount = union.size();
        Set<Integer> hashes = union.computeIfAbsent(tag.getName(), _ -> new HashSet<>());
        boolean hasNewValue = hashes.addAll(tag.getValueHashesList());
        // A reinsertion can exceed the limits, and writes with stored tags must go on.
        TagRules.checkCounts(
            tag.getName(),
            union.size() > nameCount ? union.size() : 0,
            hasNewValue ? hashes.size() : 0);
      }
    } catch (BordermineException e) {
      throw new BordermineException(
          e.getCode(),
          "site %s: with the stored baskets, %s; omit the tag, or expire the dates with its other values"
              .formatted(log.site, e.getMessage()));
    }
  }
}
