package io.bordermine.site.partitions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.bordermine.core.BordermineException;
import io.bordermine.core.plan.TagRules;
import io.bordermine.site.log.wire.TagHashes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Keeps the tags of a site's partitions, together, within the limits of {@link TagRules}. */
final class TagLimits {
  /**
   * Identifies a value of a tag.
   *
   * @param checksum null in a record of release 0.5.0, which then stands for any with its hash
   */
  record ValueHash(int hash, @Nullable Integer checksum) {
    static ValueHash of(String value) {
      var checksum = new CRC32C();
      checksum.update(value.getBytes(UTF_8));
      return new ValueHash(value.hashCode(), (int) checksum.getValue());
    }
  }

  private TagLimits() {}

  static List<ValueHash> decodeHashes(TagHashes tag) {
    return IntStream.range(0, tag.getValueHashesCount())
        .mapToObj(index ->
            new ValueHash(
                tag.getValueHashes(index),
                index < tag.getValueChecksumsCount() ? tag.getValueChecksums(index) : null))
        .toList();
  }

  private static int countValues(Set<ValueHash> values) {
    Map<Integer, Integer> countsByHash = new HashMap<>();
    values.forEach(
        value -> countsByHash.merge(value.hash, value.checksum == null ? 0 : 1, Integer::sum));
    return countsByHash.values().stream().mapToInt(count -> Math.max(count, 1)).sum();
  }

  /** Returns those of {@code tagValues} that are new on {@code epochDay}, or throws the refusal. */
  static List<TagHashes> admitValues(
      PartitionLog log, int epochDay, Map<String, List<String>> tagValues) {
    List<TagHashes> newTags = new ArrayList<>();
    tagValues.forEach((name, values) -> {
      Set<ValueHash> stored =
          log.getApproximatePartition(epochDay).tagHashes.getOrDefault(name, Set.of());
      TagHashes.Builder tag = TagHashes.newBuilder().setName(name);
      values.stream()
          .map(ValueHash::of)
          .filter(value -> !stored.contains(value))
          .forEach(value ->
              tag.addValueHashes(value.hash).addValueChecksums(requireNonNull(value.checksum)));
      if (tag.getValueHashesCount() > 0) {
        newTags.add(tag.build());
      }
    });
    if (!newTags.isEmpty()) {
      checkCounts(log, newTags);
    }
    return newTags;
  }

  private static void checkCounts(PartitionLog log, List<TagHashes> newTags) {
    Map<String, Set<ValueHash>> union = new HashMap<>();
    for (Partition partition : log.listPartitions(DayRange.ALL)) {
      partition.tagHashes.forEach(
          (name, hashes) -> union.computeIfAbsent(name, _ -> new HashSet<>()).addAll(hashes));
    }
    try {
      for (TagHashes tag : newTags) {
        int nameCount = union.size();
        Set<ValueHash> hashes = union.computeIfAbsent(tag.getName(), _ -> new HashSet<>());
        int storedCount = countValues(hashes);
        hashes.addAll(decodeHashes(tag));
        int valueCount = countValues(hashes);
        // A reinsertion can exceed the limits, and writes with stored tags must go on.
        TagRules.checkCounts(
            tag.getName(),
            union.size() > nameCount ? union.size() : 0,
            valueCount > storedCount ? valueCount : 0);
      }
    } catch (BordermineException e) {
      throw new BordermineException(
          e.getCode(),
          "site %s: with the stored baskets, %s; omit the tag, or expire the dates with its other values"
              .formatted(log.site, e.getMessage()));
    }
  }
}
