package io.bordermine.site.replication;

import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.epoch.Epochs;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.files.DiskQueue;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.replication.CopyState.Source;
import java.io.IOException;

/** The parts of a site copy that outlive its role. */
record Copy(
    NodeRuntime runtime,
    SiteSettings settings,
    LogStore store,
    DiskQueue queue,
    CopyState state,
    ClockReadings clocks,
    ReadinessLease lease,
    PeerRoutes routes,
    SpareRecords spareRecords,
    CoordinatorRecordStore coordinatorRecord) {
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
    return new RecordTransfer(
        store, settings.log(), records -> runWrite(() -> store.appendRecords(records)));
  }

  /** Runs in the disk queue, before the committed record is confirmed to a client or a copy. */
  void storeCommitted() throws IOException {
    // It needs no free space, so its success does not show that an append would succeed.
    runAndReportFailure(store::storeCommitted);
  }

  /** Runs a write to the store in the disk queue, and records whether the disk failed it. */
  void runWrite(DiskQueue.Action write) throws IOException {
    runAndReportFailure(write);
    runtime.loop().execute(state::clearDiskProblem);
  }

  private void runAndReportFailure(DiskQueue.Action write) throws IOException {
    try {
      write.run();
    } catch (IOException e) {
      String problem = "the last write to the log failed: " + e.getMessage();
      runtime.loop().execute(() -> state.setProblem(Source.DISK, problem));
      throw e;
    }
  }
}
