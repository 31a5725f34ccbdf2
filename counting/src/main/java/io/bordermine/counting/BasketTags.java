package io.bordermine.counting;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The tags of consecutive baskets, at one byte for each basket and name. Immutable.
 *
 * @param columns sorted by name
 */
public record BasketTags(List<Column> columns) {
  public static final BasketTags NONE = new BasketTags(List.of());
  private static final int MAX_CODE = 255;

  /**
   * One tag. It may list values that no basket has.
   *
   * @param codes for each basket, the unsigned index of its value plus 1, or 0 if it has none
   */
  public record Column(String name, List<String> values, byte[] codes) {
    public int getCode(int basket) {
      return Byte.toUnsignedInt(codes[basket]);
    }

    /** Returns an empty string for the code 0. */
    public String getValue(int code) {
      return code == 0 ? "" : values.get(code - 1);
    }
  }

  public boolean isEmpty() {
    return columns.isEmpty();
  }

  public @Nullable Column findColumn(String name) {
    for (Column column : columns) {
      if (column.name.equals(name)) {
        return column;
      }
    }
    return null;
  }

  public long getByteSize() {
    return columns.stream().mapToLong(column -> column.codes.length).sum();
  }

  public Map<String, List<String>> listValues() {
    Map<String, List<String>> values = new TreeMap<>();
    columns.forEach(column -> values.put(column.name, column.values));
    return values;
  }

  /** Returns the tags of the baskets with {@code indexes}, in that order. */
  public BasketTags selectBaskets(int[] indexes) {
    List<Column> selected = new ArrayList<>();
    for (Column column : columns) {
      byte[] codes = new byte[indexes.length];
      for (int basket = 0; basket < codes.length; basket++) {
        codes[basket] = column.codes[indexes[basket]];
      }
      selected.add(new Column(column.name, column.values, codes));
    }
    return new BasketTags(selected);
  }

  /** Returns the indexes of the baskets that have one of the values of each of {@code tags}. */
  public BitSet matchBaskets(Map<String, Set<String>> tags, int basketCount) {
    long[] words = new long[Math.ceilDiv(basketCount, Long.SIZE)];
    BitSet matches = new BitSet();
    matches.set(0, basketCount);
    for (Map.Entry<String, Set<String>> tag : tags.entrySet()) {
      Column column = findColumn(tag.getKey());
      if (column == null) {
        return new BitSet();
      }
      long[] bits = new long[column.values.size() + 1];
      Arrays.setAll(bits, code -> tag.getValue().contains(column.getValue(code)) ? 1 : 0);
      Arrays.fill(words, 0);
      for (int basket = 0; basket < basketCount; basket++) {
        words[basket >>> 6] |= bits[column.getCode(basket)] << basket;
      }
      matches.and(BitSet.valueOf(words));
    }
    return matches;
  }

  /** Returns the tags of all baskets of {@code segments}, or null if a tag has too many values. */
  static @Nullable BasketTags concatenate(List<Segment> segments) {
    Map<String, Column> merged = new TreeMap<>();
    int basketCount = Math.toIntExact(Segment.countBaskets(segments));
    int offset = 0;
    for (Segment segment : segments) {
      for (Column column : segment.readTags(_ -> true).columns) {
        Column target =
            merged.computeIfAbsent(
                column.name, name -> new Column(name, new ArrayList<>(), new byte[basketCount]));
        byte[] codes = new byte[column.values.size() + 1];
        for (int code = 1; code < codes.length; code++) {
          if (!target.values.contains(column.getValue(code))) {
            target.values.add(column.getValue(code));
          }
          codes[code] = (byte) (target.values.indexOf(column.getValue(code)) + 1);
        }
        if (target.values.size() > MAX_CODE) {
          return null;
        }
        for (int basket = 0; basket < column.codes.length; basket++) {
          target.codes[offset + basket] = codes[column.getCode(basket)];
        }
      }
      offset += segment.getBasketCount();
    }
    return new BasketTags(List.copyOf(merged.values()));
  }
}
