package io.bordermine.site.replication;

import io.bordermine.runtime.NodeRuntime;
import io.bordermine.runtime.health.DiskMonitor;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.epoch.Epochs;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.files.DiskQueue;
import io.bordermine.site.log.format.LogRecord;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.replication.CopyState.Source;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The parts of a site copy that outlive its role. */
record Copy(
    NodeRuntime runtime,
    SiteSettings settings,
    LogStore store,
    DiskQueue queue,
    DiskMonitor disk,
    CopyState state,
    ClockReadings clocks,
    ReadinessLease lease,
    PeerRoutes routes,
    SpareRecords spareRecords,
    CoordinatorRecordStore coordinatorRecord,
    ItemCapacity itemCapacity) {
  LogIndex getIndex() {
    return store.getIndex();
  }

  boolean isServing() {
    return state.getPublished().committed() != null;
  }

  /** Returns the last epoch in which this node's log was part of the site's history. */
  long getHistoryEpoch() {
    return Epochs.getReconciledEpoch(store.getGeneration());
  }

  /** Returns whether a file may still hold the items of an erased receipt. */
  boolean hasErasedItems() {
    return store.getErasedSequence() < getIndex().findLastErasure();
  }

  RecordTransfer createTransfer() {
    return new RecordTransfer(store, settings.log(), this::appendReceivedRecords);
  }

  private void appendReceivedRecords(List<LogRecord> records) throws IOException {
    runWrite(() -> store.appendRecords(records));
    if (state.areCommitsFenced()) {
      throw new IOException("the node has left its epoch during the write");
    }
  }

  /** Runs in the disk queue, before the committed record is confirmed to a client or a copy. */
  void storeCommitted() throws IOException {
    runWrite(store::storeCommitted);
  }

  /** The log needs each of its writes, so even a lack of space marks the disk. */
  void reportFailedWrite(String error) {
    disk.getHealth().recordFailure(error);
  }

  /** Copies the disk's problem into the state, and returns whether it has or had one. */
  boolean publishDiskProblem() {
    Optional<String> problem = disk.getHealth().findProblem();
    boolean isAffected = problem.isPresent() || state.hasProblem(Source.DISK);
    if (isAffected) {
      state.setProblem(Source.DISK, problem.orElse(""));
    }
    return isAffected;
  }

  /** Runs a write to the store in the disk queue. */
  void runWrite(DiskQueue.Action write) throws IOException {
    try {
      write.run();
    } catch (IOException e) {
      reportFailedWrite(String.valueOf(e.getMessage()));
      throw e;
    }
  }
}
