package io.bordermine.coordinator.results;

import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A least-recently-used cache whose concurrent users share one computation. Thread-safe. */
public final class FutureCache<K, V> {
  private final class Entry {
    final CompletableFuture<V> future = new CompletableFuture<>();
    long byteCount;
    long lastUseNanos;
  }

  private final long capacityBytes;
  private final ToLongFunction<V> weigher;
  private final Map<K, Entry> entries = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private long usedBytes;

  public FutureCache(long capacityBytes, ToLongFunction<V> weigher) {
    this.capacityBytes = capacityBytes;
    this.weigher = weigher;
  }

  /** Runs {@code loader} on {@code executor} unless the value is cached or being computed. */
  public CompletableFuture<V> getValue(K key, Supplier<V> loader, Executor executor) {
    Entry entry = new Entry();
    synchronized (this) {
      Entry existing = entries.putIfAbsent(key, entry);
      Objects.requireNonNullElse(existing, entry).lastUseNanos = System.nanoTime();
      if (existing != null) {
        return existing.future;
      }
    }
    var _ =
        entry.future.whenComplete((value, failure) ->
            finishEntry(key, entry, failure == null ? weigher.applyAsLong(value) : Long.MAX_VALUE));
    return entry.future.completeAsync(loader, executor);
  }

  /** Returns null unless the value is complete. */
  public synchronized @Nullable V findValue(K key) {
    Entry entry = entries.get(key);
    if (entry == null || entry.future.state() != Future.State.SUCCESS) {
      return null;
    }
    entry.lastUseNanos = System.nanoTime();
    return entry.future.resultNow();
  }

  private synchronized void finishEntry(K key, Entry entry, long byteCount) {
    if (byteCount > capacityBytes) {
      entries.remove(key, entry);
    } else if (entry.equals(entries.get(key))) {
      entry.byteCount = byteCount;
      usedBytes += byteCount;
      evictWhile(_ -> usedBytes > capacityBytes);
    }
  }

  public synchronized void evictUnused(Duration idleTimeout) {
    long nowNanos = System.nanoTime();
    evictWhile(entry -> nowNanos - entry.lastUseNanos > idleTimeout.toNanos());
  }

  private void evictWhile(Predicate<Entry> condition) {
    for (Iterator<Entry> oldest = entries.values().iterator(); oldest.hasNext(); ) {
      Entry entry = oldest.next();
      if (!condition.test(entry)) {
        return;
      }
      usedBytes -= entry.byteCount;
      oldest.remove();
    }
  }
}
