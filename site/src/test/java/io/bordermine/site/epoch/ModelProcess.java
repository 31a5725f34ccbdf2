package io.bordermine.site.epoch;

import static io.bordermine.site.epoch.ModelSite.isPrefix;

import com.google.protobuf.TextFormat;
import io.bordermine.protocol.wire.Position;
import io.bordermine.protocol.wire.SiteDirective;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.protocol.wire.SiteRole;
import io.bordermine.site.epoch.EpochState.ActiveRole;
import io.bordermine.site.epoch.EpochState.DiskTask;
import io.bordermine.site.epoch.wire.DiskCondition;
import io.bordermine.site.epoch.wire.NodeState;
import io.bordermine.site.epoch.wire.Phase;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Drives a real {@link EpochState}, as a node does, with a model of its log and its network. */
final class ModelProcess {
  private static final long TICK_MILLIS = 500;

  final ModelMachine machine;
  final EpochState epochs;

  /** The real duration of a tick, since clocks may be wrong. */
  long tickMillis = TICK_MILLIS;

  DiskCondition diskCondition = DiskCondition.HEALTHY;
  ActiveRole activeRole = ActiveRole.NONE;

  /** A primary's connection, or the last one that a replica has accepted. */
  @Nullable ModelSession session;

  /** Whether a survey has an answer that precedes the blocked writes. */
  boolean commitsFenced;

  private final ModelSite site;
  private final Set<String> knownNodeIds;
  private final List<Runnable> deferredTasks = new ArrayList<>();
  private NodeState sent;
  private boolean paused;
  private boolean caughtUp;
  private final List<Runnable> blockedDiskTasks = new ArrayList<>();
  private boolean shouldBlockDisk;
  private boolean diskBlocked;
  private boolean diskTasksResumed;
  private long lastStoreId;

  /** {@code bundle} has the node ids whose addresses the process starts with. */
  ModelProcess(ModelSite site, ModelMachine machine, Set<String> bundle) {
    this.site = site;
    this.machine = machine;
    knownNodeIds = new HashSet<>(bundle);
    epochs = new EpochState(machine.member, site.random);
    sent = epochs.getState();
    schedule(
        site.drawDelay(),
        () -> epochs.onRecovered(machine.disk.epoch(), machine.disk.generation(), false));
    schedule(1, this::runTick);
  }

  long getId() {
    return sent.getProcessId();
  }

  void setPaused(boolean value) {
    paused = value;
    if (!paused) {
      deferredTasks.forEach(task -> schedule(site.random.nextInt(3), task));
      deferredTasks.clear();
    }
  }

  void schedule(long delayMillis, Runnable task) {
    site.schedule(
        delayMillis,
        () -> {
          if (paused) {
            deferredTasks.add(task);
          } else if (machine.process == this) {
            task.run();
            applyState();
          }
        });
  }

  void receiveDirective(SiteDirective directive) {
    directive.getNodesList().forEach(node -> knownNodeIds.add(node.getId()));
    addAddresses(directive.getKnownEpoch());
    epochs.onDirective(directive);
  }

  /** Tells the others that this process has ended, which need not be true. */
  void reportLoss() {
    site.listProcesses()
        .forEach(other -> site.send(this, other, () -> other.epochs.onPeerLost(getId())));
  }

  private void runTick() {
    epochs.onTick(TICK_MILLIS);
    applyState();
    addAddresses(sent.getEpoch());
    epochs.listLivePeers().forEach(peer -> addAddresses(peer.getEpoch()));
    sendState();
    if (activeRole.role() == SiteRole.PRIMARY) {
      continueSession();
    } else if (activeRole.role() == SiteRole.FOLLOWER) {
      followCopy();
    }
    startRead();
    schedule(tickMillis, this::runTick);
  }

  private void addAddresses(SiteEpoch epoch) {
    for (SiteMember member : epoch.getMembersList()) {
      knownNodeIds.add(member.getNode().getId());
    }
  }

  private void applyState() {
    if (!epochs.getActiveRole().equals(activeRole)) {
      session = epochs.getActiveRole().role() == activeRole.role() ? session : null;
      caughtUp = false;
      activeRole = epochs.getActiveRole();
      if (activeRole.role() == SiteRole.PRIMARY) {
        schedule(0, this::continueSession);
      }
    }
    DiskCondition condition = diskBlocked ? DiskCondition.FAILED : diskCondition;
    if (sent.getDisk() != condition
        || sent.getCannotStore() != diskBlocked
        || sent.getCaughtUp() != caughtUp) {
      epochs.onCondition(condition, !diskBlocked, caughtUp);
      schedule(0, () -> {});
    }
    epochs.takeDiskTask().ifPresent(this::startDiskTask);
    checkSurveyedCopy();
    if (diskBlocked && epochs.getState().getPhase() == Phase.READING_LOG) {
      commitsFenced = true;
      answerSurvey();
      schedule(0, () -> {});
    }
    if (epochs.isServing()) {
      site.exposeLog(machine.disk.getCommittedLog());
    }
    if (epochs.getState().getVersion() != sent.getVersion()) {
      Phase previous = sent.getPhase();
      sent = epochs.getState();
      sendState();
      if (sent.getPhase() != previous) {
        site.onPhaseChange.run();
      }
    }
  }

  /** The other two voters of an epoch with a spare may have gone on without this copy. */
  private void checkSurveyedCopy() {
    NodeState state = epochs.getState();
    if (epochs.isServing()
        && state.getPhase() == Phase.READING_LOG
        && state.getEpoch().getSpareProcess() != 0) {
      throw new ModelSite.Violation("a surveyed copy serves: " + this);
    }
  }

  private void startDiskTask(DiskTask task) {
    long changeId = epochs.getState().getChangeId();
    lastStoreId = task instanceof DiskTask.StoreEpoch ? changeId : lastStoreId;
    schedule(
        site.drawDelay(),
        () ->
            runOnDisk(() -> {
              if (task instanceof DiskTask.StoreEpoch store) {
                storeEpoch(store);
              } else if (epochs.getState().getPhase() == Phase.READING_LOG
                  && epochs.getState().getChangeId() == changeId) {
                answerSurvey();
              }
            }));
  }

  /** The real disk queue keeps its order, so no store follows a later one. */
  private void storeEpoch(DiskTask.StoreEpoch store) {
    if (store.epoch().getId() == lastStoreId || diskTasksResumed) {
      machine.writeEpoch(store.epoch());
      if (store.generation() != 0) {
        machine.writeGeneration(store.generation());
      }
      schedule(site.drawDelay(), () -> epochs.onEpochStored(store.epoch()));
    }
  }

  private void answerSurvey() {
    ModelMachine.Disk disk = machine.disk;
    epochs.onLogRead(disk.generation(), disk.log().size(), disk.committed());
  }

  void runOnDisk(Runnable task) {
    if (diskBlocked) {
      blockedDiskTasks.add(task);
    } else {
      task.run();
    }
  }

  void setDiskBlocked(boolean blocked) {
    shouldBlockDisk = blocked;
    schedule(0, this::applyDiskFault);
  }

  private void applyDiskFault() {
    diskBlocked = shouldBlockDisk;
    if (!diskBlocked) {
      diskTasksResumed = true;
      blockedDiskTasks.forEach(Runnable::run);
      blockedDiskTasks.clear();
      diskTasksResumed = false;
      commitsFenced = false;
    }
  }

  private void sendState() {
    NodeState state = sent;
    for (ModelProcess other : site.listProcesses()) {
      if (other != this && (knowsAddress(other) || other.knowsAddress(this))) {
        site.send(this, other, () -> other.epochs.onPeerState(state));
      }
    }
  }

  private boolean knowsAddress(ModelProcess other) {
    return knownNodeIds.contains(other.machine.member.getNode().getId());
  }

  private void continueSession() {
    if (activeRole.role() != SiteRole.PRIMARY) {
      return;
    }
    if (session == null || session.hasTimedOut()) {
      session =
          site.findProcess(activeRole.epoch().getReplicaProcess())
              .map(replica -> new ModelSession(site, this, replica))
              .orElse(null);
    }
    if (session != null) {
      session.startExchange();
    }
  }

  private void followCopy() {
    ActiveRole followed = activeRole;
    List<Integer> committed = machine.disk.getCommittedLog();
    SiteEpoch epoch = followed.epoch();
    long sourceId =
        site.random.nextBoolean() ? epoch.getPrimaryProcess() : epoch.getReplicaProcess();
    site.findProcess(sourceId)
        .ifPresent(
            source -> site.send(this, source, () -> source.feedLog(this, followed, committed)));
  }

  private void feedLog(ModelProcess follower, ActiveRole followed, List<Integer> followerLog) {
    if (!epochs.isServing() || activeRole.epoch().getId() != followed.epoch().getId()) {
      return;
    }
    if (!isPrefix(followerLog, machine.disk.log())) {
      epochs.onLogInvalid(Position.getDefaultInstance());
      return;
    }
    List<Integer> log = machine.disk.getCommittedLog();
    site.send(this, follower, () -> follower.storeFollowedLog(followed, log));
  }

  private void storeFollowedLog(ActiveRole followed, List<Integer> log) {
    if (!activeRole.equals(followed) || diskBlocked) {
      return;
    }
    if (log.size() > machine.disk.committed()) {
      machine.writeLog(isPrefix(log, machine.disk.log()) ? machine.disk.log() : log, log.size());
    }
    caughtUp = true;
    if (epochs.getVotedEpochId() == followed.epoch().getId()) {
      site.damaged.remove(machine);
    }
  }

  @Override
  public String toString() {
    return "%n%s: %s in epoch %d.%d of %s, generation %x, %s, %s"
        .formatted(
            machine,
            sent.getPhase(),
            sent.getEpoch().getHistoryId(),
            sent.getEpoch().getNumber(),
            sent.getEpoch().getMembersList().stream().map(SiteMember::getId).toList(),
            machine.disk.generation(),
            activeRole.role(),
            epochs
                .findWait()
                .map(TextFormat.printer().emittingSingleLine(true)::printToString)
                .orElse("no wait"));
  }

  private void startRead() {
    List<Integer> expected = site.acknowledgedLog;
    long epochId = epochs.getVotedEpochId();
    if (epochs.isServing() && !epochs.needsConfirmation()) {
      site.answerRead(machine, expected);
    } else if (epochs.isServing() && epochId != 0) {
      ModelProcess other = site.chooseElement(site.listProcesses());
      Runnable answer =
          () -> {
            if (epochs.getVotedEpochId() == epochId) {
              site.answerRead(machine, expected);
            }
          };
      site.send(
          this,
          other,
          () -> {
            if (other != this && other.epochs.getVotedEpochId() == epochId) {
              site.send(other, this, answer);
            }
          });
    }
  }
}
