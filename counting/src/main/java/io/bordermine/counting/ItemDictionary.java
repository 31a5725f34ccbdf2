package io.bordermine.counting;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Assigns each item name a permanent code, from 1. Segments of one scan share a dictionary. */
public final class ItemDictionary {
  /** The code of no item. It precedes each basket in a sequence of codes. */
  static final int SEPARATOR = 0;

  private final Object2IntOpenHashMap<String> codes = new Object2IntOpenHashMap<>();
  private final List<String> names = new ArrayList<>();

  /** Returns the number of items. */
  public synchronized int size() {
    return names.size();
  }

  /** Returns the code of each name, and assigns codes to new names. */
  public synchronized int[] encodeNames(String[] itemNames) {
    int[] result = new int[itemNames.length];
    for (int index = 0; index < result.length; index++) {
      result[index] = codes.getInt(itemNames[index]);
      if (result[index] == SEPARATOR) {
        // Sites that share a process share one copy of each name.
        names.add(itemNames[index].intern());
        codes.put(names.getLast(), names.size());
        result[index] = names.size();
      }
    }
    return result;
  }

  /** Returns the code of {@code name}, or 0 if it has none. */
  public synchronized int findCode(String name) {
    return codes.getInt(name);
  }

  /** Returns the names of {@code codes} after the first, which is the separator. */
  String[] getNames(int[] codes) {
    return Arrays.stream(codes, 1, codes.length).mapToObj(this::getName).toArray(String[]::new);
  }

  public synchronized String getName(int code) {
    return names.get(code - 1);
  }
}
