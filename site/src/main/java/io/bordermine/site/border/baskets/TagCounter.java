package io.bordermine.site.border.baskets;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.plan.BasketPredicate;
import io.bordermine.counting.BasketTags;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.Segment;
import io.bordermine.protocol.PredicateCodec;
import io.bordermine.protocol.wire.TagCell;
import io.bordermine.protocol.wire.TagCounts;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Counts the baskets of a window by day and by their values of some tags. */
public final class TagCounter {
  /** Bounds a reply to about 150 KB. An entry is a day of a cell, and a cell counts as many. */
  private static final int MAX_ENTRY_COUNT = 60_000;

  private static final int ENTRIES_PER_CELL = 10;

  private final List<String> names;
  private final Map<String, Set<String>> valuesByName = new TreeMap<>();
  private final Map<List<String>, Int2IntMap> countsByCell = new LinkedHashMap<>();
  private final TagCounts.Builder reply = TagCounts.newBuilder();
  private int entryCount;

  private TagCounter(List<String> names) {
    this.names = names;
    names.forEach(name -> valuesByName.put(name, new TreeSet<>()));
  }

  public static TagCounts countTags(
      Window window, long sequence, List<String> names, ScanContext context) {
    var counter = new TagCounter(names);
    window.scanDays(
        sequence,
        BasketPredicate.ALL,
        context,
        (segments, day) -> segments.forEach(segment -> counter.addSegment(day, segment)));
    return counter.createReply();
  }

  private void addSegment(int day, Segment segment) {
    int basketCount = segment.getBasketCount();
    // Each tag refines the cells of the preceding ones, so their number stays below the baskets'.
    int[] cellIndexes = new int[basketCount];
    List<List<String>> cells = List.of(List.of());
    for (String name : names) {
      BasketTags.Column column = segment.readTags(name::equals).findColumn(name);
      cells =
          column == null
              ? cells.stream().map(cell -> appendValue(cell, "")).toList()
              : refineCells(cells, cellIndexes, column);
    }
    int[] counts = new int[cells.size()];
    for (int cell : cellIndexes) {
      counts[cell]++;
    }
    for (int cell = 0; cell < counts.length && basketCount > 0; cell++) {
      addCell(day, cells.get(cell), counts[cell]);
    }
  }

  /** Divides {@code cells} by {@code column}, and updates the cell index of each basket. */
  private static List<List<String>> refineCells(
      List<List<String>> cells, int[] cellIndexes, BasketTags.Column column) {
    int codeCount = column.values().size() + 1;
    int[] refinedNumbers = new int[cells.size() * codeCount];
    List<List<String>> refined = new ArrayList<>();
    for (int basket = 0; basket < cellIndexes.length; basket++) {
      int key = cellIndexes[basket] * codeCount + column.getCode(basket);
      if (refinedNumbers[key] == 0) {
        refined.add(
            appendValue(cells.get(cellIndexes[basket]), column.getValue(column.getCode(basket))));
        refinedNumbers[key] = refined.size();
      }
      cellIndexes[basket] = refinedNumbers[key] - 1;
    }
    return refined;
  }

  private static List<String> appendValue(List<String> cell, String value) {
    String[] values = cell.toArray(new String[cell.size() + 1]);
    values[cell.size()] = value;
    return Arrays.asList(values);
  }

  private void addCell(int day, List<String> cell, int basketCount) {
    if (cell.contains("")) {
      reply.putUntaggedByDay(day, reply.getUntaggedByDayOrDefault(day, 0) + basketCount);
    }
    Int2IntMap counts = countsByCell.get(cell);
    for (int index = 0; counts == null && index < cell.size(); index++) {
      requireNonNull(valuesByName.get(names.get(index))).add(cell.get(index));
    }
    if (entryCount <= MAX_ENTRY_COUNT) {
      entryCount += counts == null ? ENTRIES_PER_CELL : counts.containsKey(day) ? 0 : 1;
      countsByCell
          .computeIfAbsent(cell, _ -> new Int2IntLinkedOpenHashMap())
          .mergeInt(day, basketCount, Integer::sum);
    }
  }

  private TagCounts createReply() {
    valuesByName.values().forEach(values -> values.remove(""));
    reply.addAllTags(PredicateCodec.encodeTags(valuesByName));
    if (entryCount > MAX_ENTRY_COUNT) {
      return reply.setOmitsCells(true).build();
    }
    // In the order of their first baskets, the cells would tell more than their counts.
    countsByCell.entrySet().stream()
        .sorted(Comparator.comparing(cell -> String.join("\n", cell.getKey())))
        .forEach(entry -> {
          TagCell.Builder cell = reply.addCellsBuilder().addAllValues(entry.getKey());
          int previousDay = 0;
          for (Int2IntMap.Entry day : entry.getValue().int2IntEntrySet()) {
            cell.addDayGaps(day.getIntKey() - previousDay).addCounts(day.getIntValue());
            previousDay = day.getIntKey();
          }
        });
    return reply.build();
  }
}
