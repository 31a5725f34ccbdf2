package io.bordermine.counting;

import static io.bordermine.counting.ItemDictionary.SEPARATOR;

import io.bordermine.core.WeakCache;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.PlanScope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the item mapping and the required items and groups of a scope to segments. Thread-safe.
 */
public final class ScopeFilter {
  /** A tree's entry, a string without its characters, and two array elements. */
  private static final int BYTES_PER_MAPPED_ITEM = 96;

  private static final WeakCache<ItemMapping, PackedMapping> PACKED_MAPPINGS =
      new WeakCache<>(mapping -> PackedMapping.of(mapping.getValuesByItem()));

  /**
   * The items of a mapping, each with the index of its value among the distinct {@code values}, or
   * -1.
   */
  private record PackedMapping(PackedNames items, int[] valueIndexes, String[] values) {
    static PackedMapping of(Map<String, String> valuesByItem) {
      Map<String, Integer> indexes = new LinkedHashMap<>();
      int[] valueIndexes =
          valuesByItem.values().stream()
              .mapToInt(value ->
                  value.equals(ItemMapping.DROPPED)
                      ? -1
                      : indexes.computeIfAbsent(value, _ -> indexes.size()))
              .toArray();
      return new PackedMapping(
          PackedNames.of(valuesByItem.keySet().toArray(new String[0])),
          valueIndexes,
          indexes.keySet().toArray(new String[0]));
    }
  }

  private final PlanScope scope;
  private final ItemDictionary dictionary;
  private final PackedMapping packed;

  /** The code of each value of {@link #packed}. */
  private final int[] valueCodes;

  /** The code of each item code's value, at the dictionary's {@link #mappingRevision}. */
  private int[] codeMapping = {};

  private long mappingRevision = -1;

  public ScopeFilter(PlanScope scope, ItemDictionary dictionary) {
    this.scope = scope;
    this.dictionary = dictionary;
    packed =
        scope.mapping() == null
            ? PackedMapping.of(Map.of())
            : PACKED_MAPPINGS.getValue(scope.mapping());
    valueCodes = dictionary.encodeNames(packed.values());
  }

  /** Estimates the heap of the scope's mapping, which filters of other scopes may share. */
  public long estimateMappingBytes() {
    return (long) BYTES_PER_MAPPED_ITEM * packed.items().size()
        + 2L * packed.items().getBytes().length;
  }

  /** Estimates the heap of this filter's own table of codes. */
  public long estimateTableBytes() {
    return scope.mapping() == null ? 0 : (long) Integer.BYTES * dictionary.size();
  }

  public PlanScope getScope() {
    return scope;
  }

  /** Applies {@code reader} to as many baskets as {@code segments} have, with the scope's items. */
  public <T> T readFiltered(
      List<Segment> segments, ScanContext context, Function<List<Segment>, T> reader) {
    if (segments.isEmpty() || (scope.mapping() == null && !scope.filtersBaskets())) {
      return reader.apply(segments);
    }
    // Codes can be reused, so they are valid only while the caller retains the segments.
    int[] requiredCodes = scope.requiredItems().stream().mapToInt(dictionary::findCode).toArray();
    int[] mapping = scope.mapping() == null ? new int[0] : getMapping();
    List<Segment.Page> pages =
        Arrays.stream(requiredCodes).anyMatch(code -> code == SEPARATOR)
            ? List.of()
            : Segment.listPages(segments);
    List<Segment> filtered = new ArrayList<>();
    try {
      context
          .runLoop(
              pages.size(),
              () -> new PageFilter(mapping, requiredCodes, Segment.countEntries(pages)),
              (filter, index) -> filter.addPage(pages.get(index)))
          .forEach(filter -> filtered.add(filter.writer.finishSegment()));
      filtered.addFirst(
          Segment.createEmptyBaskets(
              Math.toIntExact(Segment.countBaskets(segments) - Segment.countBaskets(filtered))));
      return reader.apply(filtered);
    } finally {
      filtered.forEach(Segment::release);
    }
  }

  /** Returns null unless the scope only maps the items, and to few enough values. */
  @Nullable ValuePairs countValuePairs(List<Segment> segments, ScanContext context) {
    return scope.mapsToLevel()
            && !scope.filtersBaskets()
            && ValuePairs.isFaster(segments, valueCodes.length)
        ? new ValuePairs(segments, getMapping(), valueCodes, context)
        : null;
  }

  /** Looking up a whole catalog takes far longer than filtering a batch or a small window. */
  private synchronized int[] getMapping() {
    long revision = dictionary.getRevision();
    if (revision != mappingRevision) {
      codeMapping = createMapping();
      mappingRevision = revision;
    }
    return codeMapping;
  }

  private int[] createMapping() {
    int[] itemCodes = dictionary.findCodes(packed.items());
    int[] mapping =
        !scope.mapsToLevel()
            ? IntStream.rangeClosed(0, dictionary.size()).toArray()
            : Entries.createMapping(dictionary.size() + 1);
    for (int index = 0; index < itemCodes.length; index++) {
      int valueIndex = packed.valueIndexes()[index];
      mapping[itemCodes[index]] = valueIndex < 0 ? -1 : valueCodes[valueIndex];
    }
    mapping[SEPARATOR] = SEPARATOR;
    return mapping;
  }

  /** The state of one thread. An empty {@code mapping} keeps the items. */
  private final class PageFilter {
    private final PageBuffer buffer = new PageBuffer();
    private final int[] mapping;
    private final int[] requiredCodes;
    private final SegmentWriter writer;

    /** The number of the last basket in which each value occurred. */
    private final int[] lastBaskets;

    private int basketCount;

    /** The groups of each code, with the sign bit. A mask is 0 until its code occurs. */
    private final long[] groupMasks =
        new long[scope.requiredGroups().isEmpty() ? 0 : dictionary.size() + 1];

    PageFilter(int[] mapping, int[] requiredCodes, long maxEntryCount) {
      this.mapping = mapping;
      this.requiredCodes = requiredCodes;
      this.writer = new SegmentWriter(maxEntryCount);
      this.lastBaskets = new int[mapping.length];
    }

    void addPage(Segment.Page page) {
      int[] entries = buffer.readPage(page);
      int size = page.entryCount();
      if (mapping.length > 0) {
        size = removeDuplicates(entries, Entries.mapEntries(entries, size, mapping));
      }
      if (requiredCodes.length > 0) {
        addMatchingBaskets(entries, size);
      } else if (groupMasks.length > 0) {
        addGroupBaskets(entries, size);
      } else {
        writer.addBaskets(entries, 0, size, page.basketCount());
      }
    }

    private int removeDuplicates(int[] entries, int size) {
      int keptCount = 0;
      int basket = basketCount;
      for (int index = 0; index < size; index++) {
        int entry = entries[index];
        basket -= Entries.getSeparatorMask(entry);
        entries[keptCount] = entry;
        keptCount += (lastBaskets[entry] - basket) >>> 31;
        lastBaskets[entry] = basket;
      }
      basketCount = basket;
      return keptCount;
    }

    private void addMatchingBaskets(int[] entries, int size) {
      for (int start, end = 0; (start = findEntry(entries, end, size, requiredCodes[0])) < size; ) {
        end = findEntry(entries, start, size, SEPARATOR);
        while (entries[start] != SEPARATOR) {
          start--;
        }
        boolean matches = true;
        for (int index = 1; matches && index < requiredCodes.length; index++) {
          matches = findEntry(entries, start, end, requiredCodes[index]) < end;
        }
        if (matches && (groupMasks.length == 0 || meetsGroups(entries, start, end))) {
          writer.addBaskets(entries, start, end, 1);
        }
      }
    }

    private void addGroupBaskets(int[] entries, int size) {
      for (int start = 0, end; start < size; start = end) {
        end = findEntry(entries, start + 1, size, SEPARATOR);
        if (meetsGroups(entries, start, end)) {
          writer.addBaskets(entries, start, end, 1);
        }
      }
    }

    /** Tests the basket whose separator is at {@code start}. */
    private boolean meetsGroups(int[] entries, int start, int end) {
      long mask = 0;
      for (int index = start + 1; index < end; index++) {
        int code = entries[index];
        if (groupMasks[code] == 0) {
          groupMasks[code] = Long.MIN_VALUE | scope.computeGroupMask(dictionary.getName(code));
        }
        mask |= groupMasks[code];
      }
      return (mask & Long.MAX_VALUE) == scope.getFullGroupMask();
    }

    /** Returns the first index of {@code code} from {@code start} on, or {@code end}. */
    private static int findEntry(int[] entries, int start, int end, int code) {
      for (int index = start; index < end; index++) {
        if (entries[index] == code) {
          return index;
        }
      }
      return end;
    }
  }
}
