package io.bordermine.site.replication;

import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.site.log.files.StateFile;
import java.io.IOException;
import java.time.Duration;

/**
 * Tests a failed disk while its node is no part of a replicating pair, because no write to the log
 * may then show that it has recovered. Confined to the event loop.
 */
final class DiskProbe {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final int PROBE_BYTES = 64 << 10;

  private final Copy copy;
  private final StateFile file;
  private boolean running;

  DiskProbe(Copy copy) {
    this.copy = copy;
    file = new StateFile(copy.runtime().disk(), "probe");
  }

  void startIfNeeded() {
    if (!running && copy.state().hasDiskProblem() && isUnpaired()) {
      running = true;
      copy.runtime().loop().schedule(INTERVAL, this::runProbe);
    }
  }

  private boolean isUnpaired() {
    return copy.state().getStage() == CopyHealth.SPARE || copy.state().isWaiting();
  }

  private void runProbe() {
    copy.queue().submitAction(this::writeFile, () -> finishProbe(true), _ -> finishProbe(false));
  }

  private void writeFile() throws IOException {
    try {
      file.overwriteContent(new byte[PROBE_BYTES]);
    } finally {
      file.disk().delete(file.name());
    }
  }

  private void finishProbe(boolean succeeded) {
    if (succeeded && isUnpaired()) {
      copy.state().clearDiskProblem();
    }
    running = false;
    startIfNeeded();
  }
}
