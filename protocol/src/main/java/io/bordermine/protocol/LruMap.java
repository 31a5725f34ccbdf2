package io.bordermine.protocol;

import java.util.LinkedHashMap;
import java.util.Map;

/** A map that keeps only its most recently used entries. */
public final class LruMap<K, V> extends LinkedHashMap<K, V> {
  private final int capacity;

  public LruMap(int capacity) {
    super(capacity, 1, true);
    this.capacity = capacity;
  }

  @Override
  protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
    return size() > capacity;
  }
}
