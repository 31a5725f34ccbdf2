package io.bordermine.site.epoch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The machines, network and time of an {@link EpochScenario}, and its safety invariants. */
final class ModelSite {
  final RandomGenerator random;
  final List<ModelMachine> machines = new ArrayList<>();

  /** Each is a source and a target. */
  final Set<List<ModelMachine>> cutLinks = new HashSet<>();

  /** The machines whose disks are lost, until they have rejoined or been replaced. */
  final Set<ModelMachine> damaged = new HashSet<>();

  double delayRate;
  double lossRate;

  /** Runs after each change of a phase, where a fault does most harm. */
  Runnable onPhaseChange = () -> {};

  List<Integer> acknowledgedLog = List.of();
  int readCount;

  /** The coordinators ignore the answers of any earlier history. */
  long historyId;

  private List<Integer> exposedLog = List.of();
  private final Queue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::millis).thenComparingLong(Event::order));
  private long nowMillis;
  private int lastId;

  private record Event(long millis, long order, Runnable task) {}

  /** A safety invariant does not hold. */
  static final class Violation extends RuntimeException {
    Violation(String message) {
      super(message);
    }
  }

  ModelSite(long seed) {
    random = new SplittableRandom(seed);
  }

  int createId() {
    return ++lastId;
  }

  void schedule(long delayMillis, Runnable task) {
    events.add(new Event(nowMillis + delayMillis, createId(), task));
  }

  void runFor(long millis) {
    long endMillis = nowMillis + millis;
    while (!events.isEmpty() && events.element().millis <= endMillis) {
      Event event = events.remove();
      nowMillis = event.millis;
      event.task.run();
    }
    nowMillis = endMillis;
  }

  long drawDelay() {
    return 1L + random.nextInt(random.nextDouble() < delayRate ? 8000 : 5);
  }

  /** Runs {@code delivery} at {@code target} later, even if {@code source} has ended by then. */
  void send(ModelProcess source, ModelProcess target, Runnable delivery) {
    if (random.nextDouble() >= lossRate
        && (cutLinks.isEmpty() || !cutLinks.contains(List.of(source.machine, target.machine)))) {
      target.schedule(drawDelay(), delivery);
    }
  }

  List<ModelProcess> listProcesses() {
    List<ModelProcess> processes = new ArrayList<>();
    for (ModelMachine machine : machines) {
      if (machine.process != null) {
        processes.add(machine.process);
      }
    }
    return processes;
  }

  Optional<ModelProcess> findProcess(long processId) {
    return listProcesses().stream().filter(process -> process.getId() == processId).findAny();
  }

  <T> T chooseElement(List<T> list) {
    return list.get(random.nextInt(list.size()));
  }

  static boolean isPrefix(List<Integer> prefix, List<Integer> log) {
    return prefix.size() <= log.size() && prefix.equals(log.subList(0, prefix.size()));
  }

  /**
   * Requires one history of all that any copy serves, and so that no acknowledged write is lost.
   */
  void exposeLog(List<Integer> log) {
    if (isPrefix(exposedLog, log)) {
      exposedLog = log;
    } else if (!isPrefix(log, exposedLog)) {
      throw new Violation("two histories: " + log + " after " + exposedLog);
    }
  }

  void acknowledgeLog(List<Integer> log) {
    exposeLog(log);
    acknowledgedLog = log.size() > acknowledgedLog.size() ? log : acknowledgedLog;
  }

  /** {@code expected} had been acknowledged when the read began. */
  void answerRead(ModelMachine machine, List<Integer> expected) {
    List<Integer> log = machine.disk.getCommittedLog();
    if (machine.disk.epoch().getHistoryId() >= historyId && !isPrefix(expected, log)) {
      throw new Violation("stale read: " + machine + " has " + log + ", expected " + expected);
    }
    exposeLog(log);
    readCount++;
  }
}
