package io.bordermine.counting;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.analysis.SizeProfiles;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Counts the baskets with single items by their size. */
public final class SizeCounter {
  private SizeCounter() {}

  /**
   * Returns {@link SizeProfiles#countsByItem} for {@code items}, or else for those that the
   * adjusted lift needs.
   */
  public static Map<String, long[]> countSizes(
      List<Segment> segments, ItemDictionary dictionary, List<String> items, ScanContext context) {
    Scan scan = new Scan(segments, dictionary, context);
    if (!items.isEmpty()) {
      return countProfiles(scan, segments, dictionary, items, context);
    }
    int[] counts = scan.countItems();
    // The most frequent items are much the same at all sites, which keeps their union small.
    Set<String> frequentItems =
        IntStream.range(1, counts.length)
            .filter(code -> counts[code] > 0)
            .mapToLong(code -> (long) -counts[code] << Integer.SIZE | code)
            .sorted()
            .limit(SizeProfiles.MAX_COMPLETE_ITEM_COUNT + 1)
            .mapToObj(key -> dictionary.getName((int) key))
            .collect(Collectors.toSet());
    Set<String> candidates = new HashSet<>(frequentItems);
    IntStream.range(1, counts.length)
        .filter(code -> SizeProfiles.mayBeCommon(counts[code], scan.getBasketCount()))
        .forEach(code -> candidates.add(dictionary.getName(code)));
    Map<String, long[]> profiles =
        countProfiles(scan, segments, dictionary, List.copyOf(candidates), context);
    long[] basketCounts = requireNonNull(profiles.get(SizeProfiles.ALL_BASKETS));
    profiles
        .entrySet()
        .removeIf(profile ->
            !profile.getKey().equals(SizeProfiles.ALL_BASKETS)
                && !frequentItems.contains(profile.getKey())
                && !SizeProfiles.isCommon(profile.getValue(), basketCounts, 1));
    return profiles;
  }

  private static Map<String, long[]> countProfiles(
      Scan scan,
      List<Segment> segments,
      ItemDictionary dictionary,
      List<String> names,
      ScanContext context) {
    // Row 0 has the baskets, and row 1 all other items.
    int[] rowOffsets = new int[scan.getCodeCount()];
    Arrays.fill(rowOffsets, SizeProfiles.CLASS_COUNT);
    for (int index = 0; index < names.size(); index++) {
      int code = dictionary.findCode(names.get(index));
      if (code < rowOffsets.length) {
        rowOffsets[code] = (index + 2) * SizeProfiles.CLASS_COUNT;
      }
    }
    rowOffsets[ItemDictionary.SEPARATOR] = 0;
    List<Segment.Page> pages = Segment.listPages(segments);
    record Histogram(PageBuffer buffer, int[] counts) {}
    List<Histogram> histograms =
        context.runLoop(
            pages.size(),
            () ->
                new Histogram(
                    new PageBuffer(), new int[(names.size() + 2) * SizeProfiles.CLASS_COUNT]),
            (histogram, index) ->
                addPage(pages.get(index), histogram.buffer, rowOffsets, histogram.counts));
    Map<String, long[]> countsByItem = new TreeMap<>();
    for (int row = 0; row < names.size() + 2; row += row == 0 ? 2 : 1) {
      int offset = row * SizeProfiles.CLASS_COUNT;
      long[] counts = new long[SizeProfiles.CLASS_COUNT];
      histograms.forEach(histogram ->
          Arrays.setAll(counts, index -> counts[index] + histogram.counts[offset + index]));
      countsByItem.put(row == 0 ? SizeProfiles.ALL_BASKETS : names.get(row - 2), counts);
    }
    return countsByItem;
  }

  private static void addPage(
      Segment.Page page, PageBuffer buffer, int[] rowOffsets, int[] counts) {
    int[] entries = buffer.readPage(page);
    int[] starts = new int[page.basketCount() + 1 + Primitives.PADDING];
    int basketCount = Primitives.getInstance().findSeparators(entries, page.entryCount(), starts);
    for (int basket = 0; basket < basketCount; basket++) {
      int sizeClass = SizeProfiles.classifySize(starts[basket + 1] - starts[basket] - 1);
      for (int index = starts[basket]; index < starts[basket + 1]; index++) {
        counts[rowOffsets[entries[index]] + sizeClass]++;
      }
    }
  }
}
