package io.bordermine.core;

import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Function;

/** Remembers a value for as long as its key is reachable. Thread-safe. */
public final class WeakCache<K, V> {
  private final Map<K, V> values = Collections.synchronizedMap(new WeakHashMap<>());
  private final Function<K, V> loader;

  /** The values of {@code loader} must not refer to their keys. A race may call it twice. */
  public WeakCache(Function<K, V> loader) {
    this.loader = loader;
  }

  public V getValue(K key) {
    V value = values.get(key);
    if (value != null) {
      return value;
    }
    V loaded = loader.apply(key);
    return values.computeIfAbsent(key, _ -> loaded);
  }
}
