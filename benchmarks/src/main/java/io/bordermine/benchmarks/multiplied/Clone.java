package io.bordermine.benchmarks.multiplied;

import io.bordermine.protocol.wire.Position;
import java.util.ArrayList;
import java.util.List;

/** One site as the coordinators see it: a real site's log, committed a little later. */
final class Clone {
  private static final double GOLDEN_RATIO = 0.6180339887498949;

  final String name;
  final int siteIndex;
  final RealSite realSite;
  final List<CloneCopy> copies = new ArrayList<>();

  /** The fraction of the spread by which this clone follows a real commit. */
  final double commitOffset;

  private final List<Runnable> deferredActions = new ArrayList<>();
  private boolean paused;
  private Position head = Position.getDefaultInstance();

  Clone(String name, int siteIndex, RealSite realSite) {
    this.name = name;
    this.siteIndex = siteIndex;
    this.realSite = realSite;
    commitOffset = siteIndex * GOLDEN_RATIO % 1;
  }

  Position getHead() {
    return head;
  }

  boolean isOriginal() {
    return equals(realSite.clones.getFirst());
  }

  void setPaused(boolean paused) {
    this.paused = paused;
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
