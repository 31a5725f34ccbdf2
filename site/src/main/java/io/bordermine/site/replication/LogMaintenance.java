package io.bordermine.site.replication;

import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.health.DiskHealth;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.files.DiskQueue;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.partitions.WriteResult;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongIterators;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts, scrubs and redacts the log of a serving copy or of a spare that has caught up, outside
 * the queue that writes wait in.
 */
final class LogMaintenance implements Cancellable {
  static final Duration SCRUB_INTERVAL = Duration.ofMinutes(10);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Logger LOGGER = LoggerFactory.getLogger(LogMaintenance.class);

  private final Copy copy;
  private final WriteQueue writes;
  private final DiskQueue queue;
  private Cancellable timer = () -> {};
  private boolean cancelled;
  private long compactedSequence;
  private long lastScrubNanos;
  private long knownFailureCount;

  LogMaintenance(Copy copy, WriteQueue writes) {
    this.writes = writes;
    this.copy = copy;
    queue = new DiskQueue(copy.runtime());
    lastScrubNanos = copy.runtime().loop().nanoTime();
    copy.state().addListener(this::observeCommit);
  }

  private void observeCommit() {
    copy.store().observeCommit(copy.runtime().loop().getUptimeMillis());
  }

  void scheduleCheck() {
    if (!cancelled) {
      timer = copy.runtime().loop().schedule(CHECK_INTERVAL, this::runDueTask);
    }
  }

  @Override
  public void cancel() {
    cancelled = true;
    timer.cancel();
  }

  private void runDueTask() {
    DiskHealth disk = copy.disk().getHealth();
    if (!cancelled && disk.getFailureCount() != knownFailureCount && disk.findProblem().isEmpty()) {
      queue.submitAction(
          copy.store()::rereadMissingPayloads, this::finishReread, _ -> finishReread());
    } else if (cancelled || !isLogCurrent()) {
      scheduleCheck();
    } else if (copy.hasErasedItems()) {
      copy.queue().submitTask(copy.store()::startSweep, this::runSweep, this::reportFailure);
    } else if (!copy.store().getUnsweptArchives().isEmpty()) {
      queue.submitAction(copy.store()::checkArchives, this::scrubOrCompact, this::reportFailure);
    } else {
      scrubOrCompact();
    }
  }

  /** The reread's own failures must not cause another. */
  private void finishReread() {
    knownFailureCount = copy.disk().getHealth().getFailureCount();
    copy.state().publishState();
    runDueTask();
  }

  private void runSweep(LogStore.Sweep sweep) {
    queue.submitAction(
        () -> copy.store().runSweep(sweep),
        this::scheduleCheck,
        error -> {
          LOGGER.warn("{}: cannot remove an erased receipt: {}", copy.settings().getSite(), error);
          // Those may free the space, or find the corruption, that has failed it.
          scrubOrCompact();
        });
  }

  private void scrubOrCompact() {
    observeCommit();
    RecordId committed = copy.getIndex().getCommitted();
    long now = copy.runtime().loop().nanoTime();
    long uptimeMillis = copy.runtime().loop().getUptimeMillis();
    if (now - lastScrubNanos >= SCRUB_INTERVAL.toNanos()) {
      lastScrubNanos = now;
      queue.submitAction(
          () -> {
            copy.store().advanceRecordAges(uptimeMillis);
            copy.store().scrubNextSegment(uptimeMillis);
          },
          this::runDueTask,
          this::reportFailure);
    } else if (committed.sequence() != compactedSequence || copy.store().holdsExpiredPayloads()) {
      compactedSequence = committed.sequence();
      queue.submitTask(
          () -> copy.store().compactOnce(uptimeMillis),
          this::continueCompaction,
          this::reportFailure);
    } else {
      scheduleCheck();
    }
  }

  private boolean isLogCurrent() {
    return copy.isServing() || !copy.state().getFollowedNode().isEmpty();
  }

  private void continueCompaction(boolean rewroteSegment) {
    if (rewroteSegment) {
      compactedSequence = 0;
      runDueTask();
    } else {
      queue.submitTask(
          copy.store()::takeRelocations,
          sequences -> relocateBatches(sequences.iterator()),
          this::reportFailure);
    }
  }

  /** Submits one at a time, so that clients' writes wait little. Only a primary accepts them. */
  private void relocateBatches(LongIterator sequences) {
    if (cancelled || !sequences.hasNext()) {
      scheduleCheck();
      return;
    }
    var future = new CompletableFuture<WriteResult>();
    var _ =
        future.whenCompleteAsync(
            (_, failure) ->
                relocateBatches(failure == null ? sequences : LongIterators.EMPTY_ITERATOR),
            copy.runtime().loop());
    writes.addWrite(new WriteRequest.Relocation(sequences.nextLong()), future);
  }

  private void reportFailure(String error) {
    LOGGER.warn("{}: log maintenance failed: {}", copy.settings().getSite(), error);
    scheduleCheck();
  }
}
