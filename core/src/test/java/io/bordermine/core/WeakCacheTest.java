package io.bordermine.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WeakCacheTest {
  /** After a failover, all waiting queries need the sorted items of one plan at once. */
  @Test
  void callerWaitsForTheLoadOfItsKeyButNotOfAnother() throws InterruptedException {
    var loadCount = new AtomicInteger();
    var started = new CompletableFuture<Void>();
    var released = new CompletableFuture<Void>();
    var cache =
        new WeakCache<String, Integer>(key -> {
          if (key.equals("tea")) {
            loadCount.incrementAndGet();
            started.complete(null);
            released.join();
          }
          return key.length();
        });
    Thread first = Thread.ofPlatform().start(() -> cache.getValue("tea"));
    started.join();
    Thread second = Thread.ofPlatform().start(() -> cache.getValue("tea"));
    while (second.getState() == Thread.State.RUNNABLE) {
      Thread.sleep(1);
    }
    assertEquals(4, cache.getValue("milk"));
    assertTrue(second.isAlive());

    released.complete(null);
    first.join();
    second.join();
    assertEquals(3, cache.getValue("tea"));
    assertEquals(1, loadCount.get());
  }

  @Test
  void releasesTheValueOfACollectedKeyWithoutAnotherCall() throws InterruptedException {
    var cache = new WeakCache<Object, Object>(_ -> new Object());
    var value = new WeakReference<>(cache.getValue(new Object()));
    try {
      for (int attempt = 0; attempt < 200 && !value.refersTo(null); attempt++) {
        System.gc();
        Thread.sleep(50);
      }
      assertTrue(value.refersTo(null));
    } finally {
      Reference.reachabilityFence(cache);
    }
  }
}
