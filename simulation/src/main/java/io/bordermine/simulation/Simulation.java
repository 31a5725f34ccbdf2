package io.bordermine.simulation;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The clock and the event queue. An exception in any task fails the run and names the seed. */
public final class Simulation {
  private final long seed;
  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, SimulatedNode> nodes = new LinkedHashMap<>();
  private final SimulatedNetwork network;
  private long nanoTime;
  private long eventCount;

  public Simulation(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(this);
  }

  /** Adds a stopped node. An address reaches it by {@code host}, whatever its port. */
  public SimulatedNode addNode(String host) {
    SimulatedNode node = new SimulatedNode(this, host);
    if (nodes.putIfAbsent(host, node) != null) {
      throw new IllegalArgumentException("host " + host + " already exists");
    }
    return node;
  }

  /** Returns the nodes in the order of their creation. */
  public List<SimulatedNode> getNodes() {
    return List.copyOf(nodes.values());
  }

  @Nullable SimulatedNode findNode(String host) {
    return nodes.get(host);
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns the simulated time since the start of the run. */
  public long getNanoTime() {
    return nanoTime;
  }

  /** Returns the number of events scheduled so far, which is equal in runs with equal seeds. */
  public long getEventCount() {
    return eventCount;
  }

  /** Schedules a task of the test itself, which no fault affects. */
  public void schedule(Duration delay, Runnable task) {
    scheduleAt(nanoTime + Math.max(0, delay.toNanos()), task);
  }

  void scheduleAt(long time, Runnable task) {
    events.add(new Event(time, eventCount++, task));
  }

  /** Returns a delay of up to {@code maximum}: mostly short, with a long tail. */
  long drawDelayNanos(Duration maximum) {
    double uniform = random.nextDouble();
    return (long) (maximum.toNanos() * uniform * uniform * uniform);
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs until {@code condition} holds or {@code timeout} passes, and returns whether it holds. */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadline = nanoTime + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.time > deadline) {
        nanoTime = deadline;
        return false;
      }
      events.remove();
      nanoTime = event.time;
      try {
        event.task.run();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError(describeFailure(e.toString()), e);
      }
    }
    return true;
  }

  /** Runs until {@code condition} holds, and fails after {@code timeout}. */
  public void waitUntil(BooleanSupplier condition, Duration timeout) {
    if (!runUntil(condition, timeout)) {
      throw new AssertionError(describeFailure("condition is false after timeout " + timeout));
    }
  }

  /** Runs until {@code future} is done, and returns the result of its {@code join}. */
  public <T> T waitFor(CompletableFuture<T> future, Duration timeout) {
    waitUntil(future::isDone, timeout);
    return future.join();
  }

  private String describeFailure(String cause) {
    return "seed " + seed + " at " + Duration.ofNanos(nanoTime) + ": " + cause;
  }

  private record Event(long time, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return time != other.time
          ? Long.compare(time, other.time)
          : Long.compare(sequence, other.sequence);
    }
  }
}
