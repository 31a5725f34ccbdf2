package io.bordermine.site.replication;

import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.site.CommittedLog.State;
import io.bordermine.site.log.index.LogIndex;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether a copy serves, and why not. It changes on the event loop; any thread may read it. */
final class CopyState {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyState.class);

  /** The sources of problems, most severe first. */
  enum Source {
    EPOCH_DISK,
    EPOCH,
    REPLICATION,
    DISK,
    CORRUPTION,
    WINDOW
  }

  private final String site;
  private final LogIndex index;
  private final Map<Source, String> problems = new EnumMap<>(Source.class);
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final AtomicInteger fenceCount = new AtomicInteger();
  private long maxSharedSequence = Long.MAX_VALUE;
  private boolean reconciled;
  private long epoch;
  private volatile CopyHealth stage = CopyHealth.STARTING;
  private boolean waiting;
  private volatile CopyHealth health = CopyHealth.STARTING;
  private volatile String followedNode = "";
  private volatile State published = new State(null, 0, 0, "recovering the log");

  CopyState(String site, LogIndex index) {
    this.site = site;
    this.index = index;
    problems.put(Source.REPLICATION, published.problem());
  }

  State getPublished() {
    return published;
  }

  boolean isReplicating() {
    return stage == CopyHealth.REPLICATING;
  }

  CopyHealth getHealth() {
    return health;
  }

  /** Returns the copy that this spare has caught up with, or "". */
  String getFollowedNode() {
    return followedNode;
  }

  /** Records that this node is a spare that has caught up with {@code node}, unless that is "". */
  void setFollowedNode(String node) {
    if (!node.equals(followedNode)) {
      followedNode = node;
      notifyListeners();
    }
    setStage(CopyHealth.SPARE, node.isEmpty() ? "the spare has not caught up with a copy" : "");
  }

  /** Records what the role is doing. {@code problem} says why that permits no write. */
  void setStage(CopyHealth newStage, String problem) {
    stage = newStage;
    setProblem(Source.REPLICATION, problem);
  }

  boolean hasProblem(Source source) {
    return problems.containsKey(source);
  }

  /** Returns the sequence above which no other node has received a record of this log. */
  long getMaxSharedSequence() {
    return maxSharedSequence;
  }

  void setMaxSharedSequence(long sequence) {
    maxSharedSequence = sequence;
  }

  /** Until the matching {@link #releaseCommits}, a write in the disk queue commits no record. */
  void fenceCommits() {
    fenceCount.incrementAndGet();
  }

  void releaseCommits() {
    fenceCount.decrementAndGet();
  }

  boolean areCommitsFenced() {
    return fenceCount.get() > 0;
  }

  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Records a problem, or clears it if {@code problem} is empty. */
  void setProblem(Source source, String problem) {
    if (problem.isEmpty()) {
      problems.remove(source);
    } else {
      problems.put(source, problem);
    }
    publishState();
  }

  /** {@code isReconciled} tells whether the log has held every committed record in the epoch. */
  void setEpoch(long number, boolean isReconciled, boolean isWaiting) {
    if (epoch != number || reconciled != isReconciled || waiting != isWaiting) {
      epoch = number;
      reconciled = isReconciled;
      waiting = isWaiting;
      publishState();
    }
  }

  /** Takes a snapshot of the index and the problems, and calls the listeners if it has changed. */
  void publishState() {
    updateCorruption();
    SitePosition committed = reconciled ? index.getPosition(index.getCommitted().sequence()) : null;
    // A node that waits has no role whose problem would add anything.
    boolean omitsRole = waiting && stage == CopyHealth.STARTING;
    String problem =
        problems.entrySet().stream()
            .filter(entry -> !omitsRole || entry.getKey() != Source.REPLICATION)
            .map(Map.Entry::getValue)
            .distinct()
            .collect(Collectors.joining("; "));
    State state = new State(committed, index.getTail().sequence(), epoch, problem);
    if (!problem.equals(published.problem())) {
      LOGGER.info("{}: {}", site, problem.isEmpty() ? "healthy" : problem);
    }
    CopyHealth currentHealth = computeHealth();
    if (!state.equals(published) || currentHealth != health) {
      health = currentHealth;
      published = state;
      notifyListeners();
    }
  }

  void notifyListeners() {
    listeners.forEach(Runnable::run);
  }

  private CopyHealth computeHealth() {
    if (hasProblem(Source.DISK) || hasProblem(Source.EPOCH_DISK)) {
      return CopyHealth.DISK_FAILED;
    }
    return waiting && stage != CopyHealth.STARTING ? CopyHealth.PEER_UNREACHABLE : stage;
  }

  private void updateCorruption() {
    List<Long> missing = reconciled ? index.getMissingPayloads() : List.of();
    if (missing.isEmpty()) {
      problems.remove(Source.CORRUPTION);
    } else {
      problems.put(
          Source.CORRUPTION,
          "%d corrupt batches await repair from the other copy, the first at sequence %d"
              .formatted(missing.size(), missing.getFirst()));
    }
  }
}
