package io.bordermine.coordinator.state;

import io.bordermine.runtime.Disk;
import io.bordermine.runtime.NodeRuntime;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The local checkpoint of recomputable state. */
final class CheckpointFile {
  static final String NAME = "checkpoint";

  private final NodeRuntime runtime;
  private CompletableFuture<Void> lastSave = CompletableFuture.completedFuture(null);

  CheckpointFile(NodeRuntime runtime) {
    this.runtime = runtime;
  }

  /** Replaces the checkpoint. Concurrent calls take effect in order. */
  synchronized CompletableFuture<Void> save(byte[] checkpoint) {
    lastSave =
        lastSave
            .exceptionally(_ -> null)
            .thenCompose(_ ->
                Tasks.runAsync(
                    runtime.diskExecutor(),
                    () -> Frames.replaceFile(runtime.disk(), NAME, checkpoint)));
    return lastSave.copy();
  }

  CompletableFuture<Optional<byte[]>> load() {
    return Tasks.supplyAsync(
            runtime.diskExecutor(),
            () -> {
              try (Disk.File file = runtime.disk().open(NAME)) {
                return Frames.readFrame(file, 0);
              }
            })
        // An unreadable checkpoint is recomputed.
        .exceptionally(_ -> Optional.empty());
  }
}
