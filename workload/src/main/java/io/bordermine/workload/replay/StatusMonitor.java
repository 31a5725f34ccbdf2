package io.bordermine.workload.replay;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.core.BordermineException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntPredicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Follows {@code /v1/status}: the leader, the tiers and the unreachable sites. */
public final class StatusMonitor implements AutoCloseable {
  private static final long POLL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long RETURN_POLL_NANOS = Duration.ofMillis(100).toNanos();
  private static final long MAX_SETTLE_NANOS = Duration.ofMinutes(10).toNanos();

  private final BordermineClient client;
  private final CountDownLatch stop = new CountDownLatch(1);
  private final Queue<Long> leaderChangeNanos = new ConcurrentLinkedQueue<>();

  public StatusMonitor(BordermineClient client) {
    this.client = client;
  }

  public static JsonNode fetchStatus(BordermineClient client) {
    return client.callCoordinator(ApiRequest.createGet("/v1/status"));
  }

  public void startMonitoring() {
    String firstLeader = fetchStatus(client).path("coordinator").asString();
    Thread.startVirtualThread(() -> {
      String leader = firstLeader;
      while (Tasks.waitUntil(System.nanoTime() + POLL_NANOS, stop)) {
        try {
          String current = fetchStatus(client).path("coordinator").asString();
          if (!current.equals(leader)) {
            leaderChangeNanos.add(System.nanoTime());
          }
          leader = current;
        } catch (BordermineException e) {
          // The analysts' queries record that no coordinator leads.
        }
      }
    });
  }

  public int getLeaderChangeCount() {
    return leaderChangeNanos.size();
  }

  boolean hasLeaderChangedSince(long nanos) {
    return leaderChangeNanos.stream().anyMatch(changeNanos -> changeNanos - nanos >= 0);
  }

  /**
   * Waits until all tiers have been ready, with the same floors, for {@code seconds}; returns the
   * lowest.
   */
  public JsonNode awaitSettledTier(double seconds) {
    long startNanos = System.nanoTime();
    long changeNanos = startNanos;
    List<JsonNode> floors = List.of();
    while (true) {
      JsonNode tiers = fetchStatus(client).path("tiers");
      List<JsonNode> ready =
          tiers.valueStream().filter(tier -> tier.path("ready").asBoolean()).toList();
      long nowNanos = System.nanoTime();
      if (ready.size() < tiers.size() || !tiers.findValues("floorSupport").equals(floors)) {
        floors = tiers.findValues("floorSupport");
        changeNanos = nowNanos;
      }
      if (nowNanos - changeNanos >= seconds * 1e9 || nowNanos - startNanos > MAX_SETTLE_NANOS) {
        return ready.stream()
            .min(Comparator.comparingDouble(tier -> tier.path("floorSupport").asDouble()))
            .orElse(MissingNode.getInstance());
      }
      Tasks.sleepUntil(nowNanos + POLL_NANOS);
    }
  }

  /**
   * Returns the last time at which a site was known to be unreachable, once none is or {@code
   * query} has ended.
   */
  long awaitReturn(CompletableFuture<?> query) {
    long absentNanos = System.nanoTime();
    while (!query.isDone()) {
      long sentNanos = System.nanoTime();
      if (countUnreachableSites() == 0) {
        break;
      }
      absentNanos = sentNanos;
      Tasks.sleepUntil(sentNanos + RETURN_POLL_NANOS);
    }
    return absentNanos;
  }

  /** Returns whether the number of unreachable sites met {@code condition} before the deadline. */
  boolean awaitUnreachableCount(IntPredicate condition, long deadlineNanos) {
    while (!condition.test(countUnreachableSites())) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      Tasks.sleepUntil(System.nanoTime() + RETURN_POLL_NANOS);
    }
    return true;
  }

  private int countUnreachableSites() {
    return Collections.frequency(
        fetchStatus(client).path("sites").findValuesAsString("health"), "unreachable");
  }

  @Override
  public void close() {
    stop.countDown();
  }
}
