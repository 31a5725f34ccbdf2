package io.bordermine.site.replication;

import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.site.log.StateFile;
import java.io.IOException;
import java.time.Duration;

/**
 * Tests the disk of a copy that may have to survive a replacement. The leader ignores a copy that
 * cannot store the new epoch, and the last write of the log says nothing about the present.
 * Confined to the event loop.
 */
final class DiskProbe {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** Enough for the assignments of several epochs. */
  private static final int PROBE_BYTES = 64 << 10;

  private final Copy copy;
  private final StateFile file;
  private boolean running;
  private boolean writable;
  private boolean failed;

  DiskProbe(Copy copy) {
    this.copy = copy;
    file = new StateFile(copy.runtime().disk(), "probe");
  }

  /** Returns whether a probe has just succeeded. None runs while both copies are healthy. */
  boolean isWritable() {
    return writable;
  }

  boolean hasFailed() {
    return failed;
  }

  void startIfNeeded() {
    if (!running && isNeeded()) {
      running = true;
      runProbe();
    }
  }

  private boolean isNeeded() {
    CopyState state = copy.state();
    return copy.isServing()
        && (state.isPeerSilent()
            || state.hasPeerDiskFailed()
            || state.getHealth() == CopyHealth.FROZEN);
  }

  private void runProbe() {
    if (isNeeded()) {
      copy.queue().submitAction(this::writeFile, () -> finishProbe(true), _ -> finishProbe(false));
    } else {
      running = false;
      setWritable(false);
    }
  }

  private void writeFile() throws IOException {
    try {
      file.overwriteContent(new byte[PROBE_BYTES]);
    } finally {
      file.disk().delete(file.name());
    }
  }

  private void finishProbe(boolean succeeded) {
    if (succeeded && copy.state().isPeerSilent()) {
      // Without the peer, no write to the log can show that the disk has recovered.
      copy.state().clearDiskProblem();
    }
    setWritable(succeeded);
    copy.runtime().loop().schedule(INTERVAL, this::runProbe);
  }

  private void setWritable(boolean value) {
    boolean probeFailed = running && !value;
    if (writable != value || failed != probeFailed) {
      failed = probeFailed;
      writable = value;
      copy.state().notifyListeners();
    }
  }
}
