package io.bordermine.systemtests.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNetwork;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Coordinator;
import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Draws faults. They overlap freely, except that at any time only one machine of a site and one of
 * the coordinators have lost data, a machine has only one corrupt state file, and only one clock is
 * wrong.
 */
final class FaultInjector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultInjector.class);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final SimulatedNetwork network;

  private final Map<String, SimulatedDisk.Snapshot> snapshots = new HashMap<>();
  private final Map<String, Copy> damagedCopies = new HashMap<>();
  private final Set<String> sitesUnderRepair = new HashSet<>();
  private final List<ByteString> corruptContents = new ArrayList<>();
  private @Nullable Coordinator damagedCoordinator;

  /** The skew of a right clock. */
  private Duration skippedTime = Duration.ZERO;

  FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.random = cluster.simulation.getRandom();
    this.network = cluster.simulation.getNetwork();
  }

  private List<SimulatedNode> listMachines() {
    return cluster.simulation.getNodes();
  }

  <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  void injectFault() {
    SimulatedNode machine = chooseElement(listMachines());
    int faultIndex = random.nextInt(19);
    LOGGER.info(
        "Fault {} for {} at {} ms",
        faultIndex,
        machine.getHost(),
        cluster.simulation.getNanoTime() / 1_000_000);
    switch (faultIndex) {
      case 0 -> machine.crash();
      case 1 -> machine.losePower();
      case 2 -> {
        if (machine.isRunning()) {
          machine.getDisk().scheduleFault(random.nextInt(8), machine::losePower);
        }
      }
      case 3 -> machine.pause();
      case 4 -> machine.getDisk().setFull(true);
      case 5 -> network.cutLink(machine.getHost(), chooseElement(listMachines()).getHost());
      case 6 -> network.isolateHost(machine.getHost());
      case 7 -> network.setFaultRates(random.nextDouble(0.1), 0.3, 0.3);
      case 8 -> machine.setMaxWorkerDelay(Duration.ofSeconds(3));
      case 9 ->
          listMachines()
              .forEach(node -> snapshots.put(node.getHost(), node.getDisk().takeSnapshot()));
      case 10, 11 -> failCoordinator();
      case 12 -> corruptStateFile(machine);
      case 13 -> setWrongClock(random.nextBoolean() ? machine : cluster.getLeader().machine);
      case 14 -> delayMessages(machine);
      case 15 -> changeLeader();
      case 16 -> damageCopyAndStateFiles(chooseElement(cluster.sites));
      default -> damageCopy(chooseElement(cluster.sites));
    }
  }

  /** Lets {@code duration} pass at once, by the wall clocks and the monotonic clocks. */
  void skipTime(Duration duration) {
    skippedTime = skippedTime.plus(duration);
    listMachines().forEach(machine -> machine.advanceClocks(duration));
  }

  void healOneMachine() {
    healMachine(chooseElement(listMachines()));
    if (random.nextInt(3) == 0) {
      network.clearFaults();
    }
  }

  void healAll() {
    network.clearFaults();
    listMachines().forEach(this::healMachine);
  }

  void healMachine(SimulatedNode machine) {
    machine.getDisk().cancelFault();
    machine.getDisk().setFull(false);
    machine.setMaxWorkerDelay(Duration.ofMillis(10));
    machine.setClockSkew(skippedTime);
    machine.resume();
    cluster.startIfStopped(machine);
  }

  /** Ends the leader's term. Its messages may arrive after those of its successor. */
  void changeLeader() {
    SimulatedNode leader = cluster.getLeader().machine;
    LOGGER.info("Ending the term of {}", leader.getHost());
    if (random.nextBoolean()) {
      delayMessages(leader);
    }
    if (cluster.raft != null && random.nextBoolean()) {
      cluster.raft.startElection(chooseElement(cluster.coordinators).machine.getHost());
    } else {
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(300)));
      stopMachine(leader);
      healMachine(leader);
    }
  }

  /** No later fault restores a disk to a state from before this call. */
  void discardSnapshots() {
    snapshots.clear();
  }

  void stopMachine(SimulatedNode machine) {
    if (random.nextBoolean()) {
      machine.crash();
    } else {
      machine.losePower();
    }
  }

  /** Makes {@code site} slow: it answers probes, but none of its counts arrive. */
  void dropCounts(Site site) {
    dropCounts(List.of(site));
  }

  void dropCounts(List<Site> sites) {
    dropReplies(sites, reply -> !reply.getCounts().isEmpty());
  }

  void dropReplies(List<Site> sites, Predicate<Reply> filter) {
    network.setDropFilter(message ->
        sites.stream().anyMatch(site -> message.source().startsWith(site.id()))
            && message.service().equals(Uplink.SERVICE)
            && filter.test(parseReply(message)));
  }

  private static Reply parseReply(SimulatedNetwork.Message message) {
    try {
      return UpstreamMessage.parseFrom(message.payload()).getReply();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void delayMessages(SimulatedNode machine) {
    network.delayMessages(machine.getHost(), Duration.ofMillis(random.nextInt(9000)));
  }

  private void setWrongClock(SimulatedNode machine) {
    listMachines().forEach(node -> node.setClockSkew(skippedTime));
    long maxSeconds = 1L << random.nextInt(4, 30);
    machine.setClockSkew(skippedTime.plusSeconds(random.nextLong(-maxSeconds, maxSeconds)));
  }

  private void failCoordinator() {
    if (cluster.raft != null && random.nextBoolean()) {
      changeLeader();
      return;
    }
    if (damagedCoordinator == null
        || cluster.coordinators.stream().allMatch(Coordinator::isCaughtUp)) {
      damagedCoordinator = chooseElement(cluster.coordinators);
    }
    replaceDisk(damagedCoordinator.machine);
  }

  /** Restarts {@code machine} with one flipped bit in a file that is not a log. */
  private void corruptStateFile(SimulatedNode machine) {
    machine.crash();
    SimulatedDisk disk = machine.getDisk();
    Map<String, byte[]> files = disk.takeSnapshot().files();
    files
        .entrySet()
        .removeIf(file -> file.getKey().endsWith(".log") || file.getValue().length == 0);
    if (!files.isEmpty()
        && files.values().stream()
            .map(ByteString::copyFrom)
            .noneMatch(content -> corruptContents.stream().anyMatch(content::startsWith))) {
      Map.Entry<String, byte[]> file = chooseElement(List.copyOf(files.entrySet()));
      LOGGER.info("Corrupting file {} of {}", file.getKey(), machine.getHost());
      disk.corruptFile(file.getKey(), random.nextInt(file.getValue().length));
      corruptContents.add(ByteString.copyFrom(disk.takeSnapshot().files().get(file.getKey())));
    }
    healMachine(machine);
  }

  private void damageCopyAndStateFiles(Site site) {
    List<Copy> copies = site.getCopies();
    damageCopy(site);
    copies.forEach(copy -> corruptStateFile(copy.machine));
  }

  /** Returns the one node of {@code site} that may lose its data now, unless an operator has it. */
  Optional<Copy> selectDamagedCopy(Site site) {
    if (sitesUnderRepair.contains(site.id())) {
      return Optional.empty();
    }
    Copy damaged = damagedCopies.get(site.id());
    Copy copy =
        damaged != null && !hasCaughtUp(damaged, site) ? damaged : chooseElement(site.nodes());
    damagedCopies.put(site.id(), copy);
    return Optional.of(copy);
  }

  private static boolean hasCaughtUp(Copy copy, Site site) {
    return site.isHealthy()
        && copy.isVoter()
        && copy.getLog().getEpoch().getId() == site.getEpoch().getId()
        && copy.getLog().getState().problem().isEmpty();
  }

  /** Makes {@code copy} the damaged node of {@code site}, and no disk is lost there meanwhile. */
  void startRepair(Site site, Copy copy) {
    damagedCopies.put(site.id(), copy);
    sitesUnderRepair.add(site.id());
  }

  void endRepair(Site site) {
    sitesUnderRepair.remove(site.id());
  }

  private void damageCopy(Site site) {
    selectDamagedCopy(site).ifPresent(this::damageDisk);
  }

  private void damageDisk(Copy copy) {
    if (random.nextInt(3) == 0) {
      LOGGER.info("Corrupting a file of {}", copy.machine.getHost());
      copy.machine.crash();
      copy.machine.getDisk().corruptRandomFile();
      healMachine(copy.machine);
    } else {
      replaceDisk(copy.machine);
    }
  }

  private void replaceDisk(SimulatedNode machine) {
    machine.crash();
    SimulatedDisk.Snapshot snapshot = snapshots.get(machine.getHost());
    if (snapshot != null && random.nextBoolean()) {
      LOGGER.info("Restoring an old disk of {}", machine.getHost());
      machine.getDisk().restoreSnapshot(snapshot);
    } else {
      LOGGER.info("Wiping the disk of {}", machine.getHost());
      machine.getDisk().wipe();
    }
    replaceBundle(machine);
    healMachine(machine);
  }

  /** Gives {@code machine} the current configuration, or one from before the sites had spares. */
  private void replaceBundle(SimulatedNode machine) {
    cluster.configurationsByHost.remove(machine.getHost());
    ClusterConfiguration current = cluster.getConfiguration();
    if (!current.sites().getFirst().spares().isEmpty()
        && !machine.getHost().contains("-spare")
        && random.nextBoolean()) {
      LOGGER.info("Restoring an old bundle of {}", machine.getHost());
      List<SiteConfiguration> pairs =
          current.sites().stream()
              .map(site ->
                  new SiteConfiguration(site.id(), site.primary(), site.replica(), List.of(), null))
              .toList();
      cluster.configurationsByHost.put(
          machine.getHost(), current.withTopology(current.processes(), pairs));
    }
  }
}
