package io.bordermine.counting;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Assigns each item name a permanent code, from 1. Segments of one scan share a dictionary. */
public final class ItemDictionary {
  /** The code of no item. It precedes each basket in a sequence of codes. */
  static final int SEPARATOR = 0;

  /** The names of one block are looked up together, so that their cache misses overlap. */
  private static final int BLOCK_NAME_COUNT = 256;

  /** A name's index is its code minus 1. */
  private final ByteStringIndex indexes = new ByteStringIndex(0);

  private final List<String> names = new ArrayList<>();

  /** Returns the number of items. */
  public synchronized int size() {
    return names.size();
  }

  /** Returns the code of each name, and assigns codes to new names. */
  public int[] encodeNames(String[] itemNames) {
    return encodeNames(PackedNames.of(itemNames));
  }

  public synchronized int[] encodeNames(PackedNames itemNames) {
    int[] codes = new int[itemNames.size()];
    int[] offsets = new int[BLOCK_NAME_COUNT + 1];
    int[] blockCodes = new int[BLOCK_NAME_COUNT];
    for (int first = 0; first < codes.length; first += BLOCK_NAME_COUNT) {
      int count = Math.min(BLOCK_NAME_COUNT, codes.length - first);
      System.arraycopy(itemNames.getOffsets(), first, offsets, 0, count + 1);
      encodeBlock(itemNames.getBytes(), offsets, count, blockCodes);
      System.arraycopy(blockCodes, 0, codes, first, count);
    }
    return codes;
  }

  private void encodeBlock(byte[] bytes, int[] offsets, int count, int[] codes) {
    indexes.findKeys(bytes, offsets, 0, count, codes);
    for (int index = 0; index < count; index++) {
      codes[index] =
          codes[index] >= 0
              ? codes[index] + 1
              : encodeName(bytes, offsets[index], offsets[index + 1] - offsets[index]);
    }
  }

  private int encodeName(byte[] bytes, int offset, int length) {
    int index = indexes.findKey(bytes, offset, length);
    if (index >= 0) {
      return index + 1;
    }
    indexes.addKey(bytes, offset, length);
    // Sites that share a process share one copy of each name.
    names.add(new String(bytes, offset, length, UTF_8).intern());
    return names.size();
  }

  /** Returns the code of {@code name}, or 0 if it has none. */
  public synchronized int findCode(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    int index = indexes.findKey(bytes, 0, bytes.length);
    // An unpaired surrogate is encoded as a question mark.
    return index >= 0 && names.get(index).equals(name) ? index + 1 : SEPARATOR;
  }

  /** Returns the names of {@code codes} after the first, which is the separator. */
  String[] getNames(int[] codes) {
    return Arrays.stream(codes, 1, codes.length).mapToObj(this::getName).toArray(String[]::new);
  }

  public synchronized String getName(int code) {
    return names.get(code - 1);
  }
}
