package io.bordermine.cli.sites;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SiteRequestsTest {
  @Test
  void heapBoundsTheBodiesOfFirstAttemptsAndOfRetries() {
    var settings =
        new ClientSettings(
            List.of(URI.create("http://127.0.0.1:1")), Map.of(), null, null, Duration.ZERO);
    Set<Integer> attempted = ConcurrentHashMap.newKeySet();
    var runningCount = new AtomicInteger();
    var maxCount = new AtomicInteger();
    try (var client = new BordermineClient(settings)) {
      new SiteRequests(client, Duration.ZERO, 16, 128 << 20)
          .sendRequests(
              IntStream.range(0, 64).boxed().toList(),
              (_, element) -> {
                maxCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
                LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
                runningCount.decrementAndGet();
                if (attempted.add(element)) {
                  throw new BordermineException(ErrorCode.UNAVAILABLE, "first attempt");
                }
              });
    }
    assertEquals(64, attempted.size());
    assertTrue(maxCount.get() <= 4, maxCount + " concurrent requests");
  }
}
