package io.bordermine.counting;

import io.bordermine.core.plan.Grouping;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Counts a few itemsets in each group of the baskets of a scope. */
public final class GroupCounter {
  private final List<List<String>> itemsets;
  private final Grouping grouping;
  private final ScopeFilter filter;
  private final ItemDictionary dictionary;
  private final SortedMap<String, long[]> countsByKey;

  public GroupCounter(
      List<List<String>> itemsets,
      Grouping grouping,
      ScopeFilter filter,
      ItemDictionary dictionary) {
    this.itemsets = itemsets;
    this.grouping = grouping;
    this.filter = filter;
    this.dictionary = dictionary;
    countsByKey = new TreeMap<>(grouping.getKeyOrder());
  }

  /** Returns the counts of each group that has baskets, in the order of the keys. */
  public SortedMap<String, long[]> getCounts() {
    return countsByKey;
  }

  /** Returns the sums over all groups. */
  public long[] sumCounts() {
    long[] sums = new long[itemsets.size()];
    countsByKey.values().forEach(counts -> addCounts(sums, counts));
    return sums;
  }

  /** Adds baskets of a site and a date in scope, and applies the scope's tags and items to them. */
  public void addSegments(
      String site, @Nullable LocalDate date, List<Segment> segments, ScanContext context) {
    Map<String, Set<String>> tags = filter.getScope().predicate().tags();
    if (grouping.unit() == Grouping.Unit.TAG) {
      splitSegments(segments, tags, context);
    } else {
      String key =
          grouping.unit() == Grouping.Unit.SITE
              ? site
              : date == null ? Grouping.NO_KEY : grouping.getKey(date);
      addGroup(
          key,
          TagFilter.readMatches(
              segments, tags, context, matches -> countSegments(matches, context)));
    }
  }

  /** Copies each basket once, however many values the tag has. */
  private void splitSegments(
      List<Segment> segments, Map<String, Set<String>> tags, ScanContext context) {
    Map<String, SegmentWriter> writers = new HashMap<>();
    Function<String, SegmentWriter> getWriter =
        key -> writers.computeIfAbsent(key, _ -> new SegmentWriter(0));
    var copier = new BasketCopier();
    try {
      for (Segment segment : segments) {
        context.checkCancellation();
        BitSet matches =
            segment.readTags(tags::containsKey).matchBaskets(tags, segment.getBasketCount());
        BasketTags.Column column =
            segment.readTags(grouping.tagName()::equals).findColumn(grouping.tagName());
        SegmentWriter[] writersByCode =
            new SegmentWriter[column == null ? 1 : column.values().size() + 1];
        Arrays.setAll(
            writersByCode,
            code -> getWriter.apply(column == null ? Grouping.NO_KEY : column.getValue(code)));
        copier.copyBaskets(
            segment, matches, basket -> writersByCode[column == null ? 0 : column.getCode(basket)]);
      }
      writers.forEach(
          (key, writer) -> addGroup(key, countSegments(List.of(writer.finishSegment()), context)));
    } finally {
      writers.values().forEach(writer -> writer.finishSegment().release());
    }
  }

  /** Returns null if there is no basket. */
  private long @Nullable [] countSegments(List<Segment> segments, ScanContext context) {
    return Segment.countBaskets(segments) == 0
        ? null
        : filter.readFiltered(
            segments,
            context,
            filtered -> ItemsetLookup.count(filtered, dictionary, itemsets, context));
  }

  private void addGroup(String key, long @Nullable [] counts) {
    if (counts != null) {
      countsByKey.merge(key, counts, GroupCounter::addCounts);
    }
  }

  private static long[] addCounts(long[] sums, long[] counts) {
    Arrays.setAll(sums, index -> sums[index] + counts[index]);
    return sums;
  }
}
