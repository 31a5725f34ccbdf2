package io.bordermine.site.epoch;

import io.bordermine.protocol.wire.SiteRole;
import io.bordermine.site.epoch.ModelMachine.Disk;
import io.bordermine.site.epoch.wire.DiskCondition;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * One seeded run of three to five machines. Crashes, pauses, partitions, delays, wrong clocks,
 * blocked disks and old bundles are unlimited, and one disk at a time is old, empty or destroyed.
 */
final class EpochScenario {
  private static final int FAULT_COUNT = 60;
  private static final int MAX_RECOVERY_SECONDS = 120;

  private final ModelSite site;
  private final RandomGenerator random;
  private final ModelOperator operator;
  private final Map<Fault, Double> weights = new EnumMap<>(Fault.class);
  private final List<Fault> faults;
  private double uplinkRate;

  private enum Fault {
    CRASH(2),
    CLOSE_CONNECTIONS(1),
    START(4),
    PAUSE(1),
    ISOLATE(3),
    CUT_LINK(1),
    HEAL(4),
    OLD_DISK(5),
    EMPTY_DISK(1.5),
    DESTROY(1.5),
    REPAIR(1.5),
    OPERATOR(5),
    CHANGE_SPARES(1.5),
    HANDOVER(1),
    SLOW_DISK(0.5),
    WRONG_CLOCK(0.5),
    ROLL_BACK(2),
    RESTORE(0.1),
    BLOCK_DISK(4),
    UNBLOCK_DISK(3);

    final double weight;

    Fault(double weight) {
      this.weight = weight;
    }
  }

  /** Returns a seed's safety violation, or "". Another class loader may call it. */
  public static final class SafetyCheck implements LongFunction<String> {
    @Override
    public String apply(long seed) {
      try {
        new EpochScenario(seed).run();
      } catch (ModelSite.Violation e) {
        return String.valueOf(e.getMessage());
      } catch (AssertionError _) {
        // A weakened rule may also stall the site.
      }
      return "";
    }
  }

  /** Disks block in the runs with a negative {@code seed}. */
  EpochScenario(long seed) {
    faults = List.copyOf(EnumSet.range(Fault.CRASH, seed < 0 ? Fault.UNBLOCK_DISK : Fault.RESTORE));
    site = new ModelSite(seed);
    random = site.random;
    int machineCount = site.chooseElement(List.of(3, 4, 4, 5));
    for (int index = 0; index < machineCount; index++) {
      // The fifth machine takes the name of the second.
      site.machines.add(new ModelMachine(index + 1, "node-" + (index == 4 ? 1 : index)));
    }
    operator = new ModelOperator(site);
    for (Fault fault : faults) {
      weights.put(fault, fault.weight * site.chooseElement(List.of(0.1, 1.0, 3.0)));
    }
  }

  /** Returns the number of acknowledged writes. */
  int run() {
    startSite();
    site.delayRate = site.chooseElement(List.of(0.0, 0.01, 0.05));
    site.lossRate = site.chooseElement(List.of(0.0, 0.0, 0.03));
    uplinkRate = site.chooseElement(List.of(0.1, 0.5, 1.0));
    double interruptRate = site.chooseElement(List.of(0.0, 0.03, 0.1));
    site.onPhaseChange =
        () -> {
          if (random.nextDouble() < interruptRate) {
            site.schedule(random.nextInt(6), this::injectFault);
          }
        };
    for (int count = 0; count < FAULT_COUNT; count++) {
      injectFault();
      exchangeDirectives();
      site.runFor(random.nextInt(site.chooseElement(List.of(10, 1000, 4000, 8000))));
    }
    requireProgress();
    return site.acknowledgedLog.size();
  }

  private void startSite() {
    List<ModelMachine> nodes = site.machines.subList(0, random.nextInt(3) == 0 ? 2 : 3);
    operator.setNodes(nodes);
    nodes.forEach(this::startProcess);
    uplinkRate = 1;
    while (!operator.knowsAnEpoch()) {
      site.runFor(1000);
      exchangeDirectives();
    }
    site.runFor(2000);
  }

  private void exchangeDirectives() {
    for (ModelProcess process : site.listProcesses()) {
      if (random.nextDouble() < uplinkRate) {
        operator.sendDirective(process);
      }
      if (random.nextDouble() < uplinkRate * uplinkRate) {
        operator.recordEpoch(process);
      }
    }
  }

  private Fault drawFault() {
    while (true) {
      Fault fault = site.chooseElement(faults);
      if (random.nextDouble(15) < weights.getOrDefault(fault, 0.0)) {
        return fault;
      }
    }
  }

  private void injectFault() {
    ModelMachine machine = site.chooseElement(site.machines);
    switch (drawFault()) {
      case CRASH -> machine.process = null;
      case START ->
          startProcess(
              site.machines.stream()
                  .filter(
                      other -> other.process == null && !other.destroyed && random.nextBoolean())
                  .findFirst()
                  .orElse(machine));
      case ISOLATE -> isolateMachine(machine);
      case ROLL_BACK -> rollBackPair();
      case CUT_LINK -> site.cutLinks.add(List.of(machine, site.chooseElement(site.machines)));
      case HEAL -> healSite();
      case OLD_DISK -> replaceDisk(machine, chooseSnapshot(machine));
      case EMPTY_DISK -> replaceDisk(machine, Disk.EMPTY);
      case DESTROY -> destroyMachine(machine);
      case REPAIR -> repairMachine();
      case OPERATOR -> resolveWaits();
      case CHANGE_SPARES ->
          operator.setNodes(site.machines.stream().filter(_ -> random.nextInt(4) > 0).toList());
      case RESTORE -> operator.restoreSite();
      case Fault fault -> injectProcessFault(machine, fault);
    }
  }

  private void injectProcessFault(ModelMachine machine, Fault fault) {
    ModelProcess process = machine.process;
    if (process == null) {
      return;
    }
    switch (fault) {
      case CLOSE_CONNECTIONS -> {
        process.reportLoss();
        machine.process = random.nextBoolean() ? process : null;
      }
      case PAUSE -> process.setPaused(true);
      case HANDOVER -> operator.requestHandover(process);
      case SLOW_DISK -> process.diskCondition = DiskCondition.forNumber(random.nextInt(3));
      case BLOCK_DISK -> process.setDiskBlocked(true);
      case UNBLOCK_DISK -> process.setDiskBlocked(false);
      default -> process.tickMillis = random.nextInt(100, 2000);
    }
  }

  private void resolveWaits() {
    site.listProcesses().forEach(process -> operator.resolveWait(process, false));
    exchangeDirectives();
  }

  private void healSite() {
    site.cutLinks.clear();
    site.listProcesses().forEach(process -> process.setPaused(false));
  }

  private void startProcess(ModelMachine machine) {
    if (!machine.destroyed) {
      Set<String> bundle =
          site.machines.stream()
              .filter(_ -> random.nextBoolean())
              .map(other -> other.member.getNode().getId())
              .collect(Collectors.toSet());
      machine.process = new ModelProcess(site, machine, bundle);
    }
  }

  private Disk chooseSnapshot(ModelMachine machine) {
    List<Disk> newestFirst = machine.snapshots.reversed();
    int count = random.nextBoolean() ? newestFirst.size() : Math.min(8, newestFirst.size());
    return count == 0 ? Disk.EMPTY : newestFirst.get(random.nextInt(count));
  }

  private boolean markDamaged(ModelMachine machine) {
    if (machine.destroyed || !List.of(machine).containsAll(site.damaged)) {
      return false;
    }
    site.damaged.add(machine);
    return true;
  }

  private void replaceDisk(ModelMachine machine, Disk disk) {
    if (!machine.disk.equals(Disk.EMPTY) && markDamaged(machine)) {
      machine.writeDisk(disk);
      startProcess(machine);
    }
  }

  private void destroyMachine(ModelMachine machine) {
    long remainingCount = site.machines.stream().filter(other -> !other.destroyed).count();
    if (remainingCount > Math.max(2, site.machines.size() - 2) && markDamaged(machine)) {
      machine.destroyed = true;
      machine.process = null;
      site.schedule(4000, this::resolveWaits);
    }
  }

  private void repairMachine() {
    site.machines.stream()
        .filter(machine -> machine.destroyed)
        .findFirst()
        .ifPresent(machine -> {
          machine.destroyed = false;
          startProcess(machine);
        });
  }

  /** One copy is cut off while the other's disk returns to an earlier epoch. */
  private void rollBackPair() {
    List<ModelMachine> copies =
        site.listProcesses().stream()
            .filter(process -> process.epochs.isServing())
            .map(process -> process.machine)
            .toList();
    if (copies.size() == Epochs.PAIR_SIZE) {
      int index = random.nextInt(Epochs.PAIR_SIZE);
      ModelMachine machine = copies.get(index);
      long maxNumber = machine.disk.epoch().getNumber() - random.nextInt(1, 4);
      isolateMachine(copies.get(1 - index));
      repairMachine();
      replaceDisk(
          machine,
          machine.snapshots.reversed().stream()
              .filter(disk -> disk.epoch().getNumber() <= maxNumber)
              .findFirst()
              .orElse(Disk.EMPTY));
    }
  }

  private void isolateMachine(ModelMachine machine) {
    for (ModelMachine other : site.machines) {
      site.cutLinks.addAll(List.of(List.of(machine, other), List.of(other, machine)));
    }
  }

  /** Requires writes, reads and a voting spare after the last fault. */
  private void requireProgress() {
    site.onPhaseChange = () -> {};
    site.delayRate = 0;
    site.lossRate = 0;
    site.runFor(10);
    uplinkRate = 1;
    healSite();
    operator.setNodes(site.machines);
    for (ModelMachine machine : site.machines) {
      if (machine.process == null) {
        startProcess(machine);
      } else {
        machine.process.tickMillis = 500;
        machine.process.setDiskBlocked(false);
        machine.process.diskCondition = DiskCondition.HEALTHY;
      }
    }
    long nameCount =
        site.listProcesses().stream()
            .map(process -> process.machine.member.getNode())
            .distinct()
            .count();
    for (int second = 1; second <= MAX_RECOVERY_SECONDS; second++) {
      int writeCount = site.acknowledgedLog.size();
      int readCount = site.readCount;
      exchangeDirectives();
      if (second % 20 == 0) {
        site.listProcesses().stream()
            .filter(process -> process.epochs.findWait().isPresent())
            .findFirst()
            .ifPresent(process -> operator.resolveWait(process, true));
      }
      site.runFor(1000);
      if (site.acknowledgedLog.size() > writeCount
          && site.readCount > readCount
          && (nameCount < 3 || hasVotingSpare())) {
        return;
      }
    }
    throw new AssertionError("no progress: " + site.listProcesses());
  }

  private boolean hasVotingSpare() {
    return site.listProcesses().stream()
        .anyMatch(process ->
            process.activeRole.role() == SiteRole.FOLLOWER
                && process.epochs.getVotedEpochId() != 0);
  }
}
