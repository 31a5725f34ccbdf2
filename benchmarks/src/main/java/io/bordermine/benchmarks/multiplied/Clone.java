package io.bordermine.benchmarks.multiplied;

import io.bordermine.protocol.wire.Position;
import io.bordermine.runtime.transport.LinkLimit;
import io.bordermine.workload.generator.Chain;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** One site as the coordinators see it: a real site's log, committed a little later. */
final class Clone {
  private static final double GOLDEN_RATIO = 0.6180339887498949;
  private static final double MAX_STEP_DELAY_SHARE = 0.2;

  final String name;
  final RealSite realSite;
  final List<CloneCopy> copies = new ArrayList<>();

  /** The fraction of the spread by which this clone follows a real commit. */
  final double commitOffset;

  private final double stepDelayShare;
  private final LinkLimit link;
  private final List<Runnable> deferredActions = new ArrayList<>();
  private boolean paused;
  private Position head = Position.getDefaultInstance();

  Clone(String name, int cloneIndex, LinkLimit link, RealSite realSite) {
    this.name = name;
    this.link = link;
    this.realSite = realSite;
    commitOffset = Chain.parseSiteId(name) * GOLDEN_RATIO % 1;
    stepDelayShare = MAX_STEP_DELAY_SHARE * (cloneIndex * Math.sqrt(2) % 1);
  }

  /**
   * Returns the further delay of a reply for a new plan version. Sites differ in size, so they
   * arrive one by one, and not in a group for each real site and link.
   */
  Duration computeStepDelay(long serviceNanos, int byteCount) {
    double transitNanos = byteCount * 8e3 / link.megabitsPerSecond();
    return Duration.ofNanos((long) (stepDelayShare * (serviceNanos + transitNanos)));
  }

  Position getHead() {
    return head;
  }

  boolean isOriginal() {
    return equals(realSite.clones.getFirst());
  }

  void applyConditions(Conditions conditions) {
    boolean connected = !conditions.offSites().contains(name);
    copies.getFirst().setConnected(connected && !conditions.deadPrimarySite().equals(name));
    copies.getLast().setConnected(connected);
    // Every fourth site loses its primary, and as many their replica. The clones need the
    // originals.
    boolean losesCopy = conditions.machinesLost() && !isOriginal();
    copies.getFirst().setSilent(losesCopy && Chain.parseSiteId(name) % 4 == 1);
    copies.getLast().setSilent(losesCopy && Chain.parseSiteId(name) % 4 == 3);
    paused = conditions.pausedSites().contains(name);
    List<Runnable> actions = List.copyOf(deferredActions);
    deferredActions.clear();
    actions.forEach(this::runWhenResumed);
  }

  void runWhenResumed(Runnable action) {
    if (paused) {
      deferredActions.add(action);
    } else {
      action.run();
    }
  }

  void commitPosition(Position position) {
    if (position.getSequence() > head.getSequence()) {
      head = position;
      copies.forEach(CloneCopy::announceCommit);
    }
  }
}
