package io.bordermine.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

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
}
