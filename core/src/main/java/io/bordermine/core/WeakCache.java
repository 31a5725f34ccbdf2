package io.bordermine.core;

import java.lang.ref.Cleaner;
import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Remembers a value for as long as its key is reachable. Thread-safe. */
public final class WeakCache<K, V> {
  private static final Cleaner CLEANER = Cleaner.create();

  private final Map<K, Entry> entries = Collections.synchronizedMap(new WeakHashMap<>());
  private final Function<K, V> loader;

  /** Lets the callers with one key share one load, without delaying the others. */
  private final class Entry {
    private @Nullable V value;

    synchronized V getValue(K key) {
      if (value == null) {
        value = loader.apply(key);
      }
      return value;
    }

    synchronized void clearValue() {
      value = null;
    }
  }

  /** The values of {@code loader} must not refer to their keys. */
  public WeakCache(Function<K, V> loader) {
    this.loader = loader;
  }

  public V getValue(K key) {
    return entries.computeIfAbsent(key, this::createEntry).getValue(key);
  }

  /** A {@link WeakHashMap} holds the value of a collected key until its next call. */
  private Entry createEntry(K key) {
    var entry = new Entry();
    // A key may outlive this cache.
    var reference = new WeakReference<>(entry);
    CLEANER.register(key, () -> Optional.ofNullable(reference.get()).ifPresent(Entry::clearValue));
    return entry;
  }
}
