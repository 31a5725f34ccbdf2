package io.bordermine.site.replication;

import io.bordermine.core.SitePosition;
import io.bordermine.counting.BasketBatch;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.protocol.wire.WindowSettings;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.CommittedLog.ScheduledExpiry;
import io.bordermine.site.CommittedLog.State;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.log.DiskQueue;
import io.bordermine.site.log.LogIndex;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.RecordHeader;
import io.bordermine.site.log.RecordId;
import io.bordermine.site.log.Revision;
import io.bordermine.site.replication.CopyState.Source;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One copy of a site's log, in whichever role it has. */
public final class ReplicatedLog implements CommittedLog {
  private final Copy copy;
  private final LogIndex index;
  private final WriteQueue writes;
  private final RoleController roles;
  private final LogMaintenance maintenance;
  private final DiskProbe diskProbe;

  public ReplicatedLog(NodeRuntime runtime, SiteSettings settings) {
    LogStore store = new LogStore(runtime.disk(), settings.getSite(), settings.log());
    index = store.getIndex();
    CopyState state = new CopyState(settings.getSite(), index);
    copy =
        new Copy(
            runtime,
            settings,
            store,
            new DiskQueue(runtime),
            state,
            new ClockReadings(runtime.loop()),
            new SpareRecords(index));
    writes = new WriteQueue(copy);
    roles = new RoleController(copy, writes);
    maintenance = new LogMaintenance(copy, writes);
    diskProbe = new DiskProbe(copy);
    state.addListener(diskProbe::startIfNeeded);
  }

  /** Starts recovery and then replication. Call it on the event loop. */
  public void start() {
    roles.startRecovery();
    maintenance.scheduleCheck();
  }

  /** Stops the copy, and runs {@code onClosed} after its last write. Call it on the event loop. */
  public void close(Runnable onClosed) {
    roles.close();
    maintenance.cancel();
    copy.state().setReconciled(false);
    copy.queue().submitAction(copy.store()::close, onClosed, _ -> onClosed.run());
  }

  /**
   * Submits a write from any thread. The future completes on the event loop, when the operation is
   * durable on both copies or with a {@link io.bordermine.core.BordermineException}.
   */
  public CompletableFuture<WriteResult> submitWrite(WriteRequest request) {
    CompletableFuture<WriteResult> future = new CompletableFuture<>();
    copy.runtime().loop().execute(() -> writes.addWrite(request, future));
    return future;
  }

  public LogIndex getIndex() {
    return index;
  }

  /** Returns the stored records, for reading only. */
  public LogStore getStore() {
    return copy.store();
  }

  /** Returns the off-heap size of the indexes of records, batch ids and receipts. */
  public long getIndexBytes() {
    return index.getOffHeapBytes() + writes.getReceiptIndexBytes();
  }

  public long getDiskBytes() {
    return copy.store().getDiskBytes();
  }

  /** Returns the current assignment, which names no node until the log has been recovered. */
  public SiteAssignment getAssignment() {
    return roles.getAssignment();
  }

  public boolean isPrimary() {
    return copy.settings().isLocal(getAssignment().getPrimary());
  }

  /** Returns whether this node is a spare of the site. */
  public boolean isSpare() {
    return roles.isSpare();
  }

  /** Returns whether this copy has a reconciled connection to the other, which writes need. */
  public boolean isReplicating() {
    return copy.state().isReplicating();
  }

  /** Reports why the automatic window does not advance; an empty string clears the report. */
  public void setWindowProblem(String problem) {
    copy.state().setProblem(Source.WINDOW, problem);
  }

  public ClockReadings getClocks() {
    return copy.clocks();
  }

  @Override
  public State getState() {
    return copy.state().getPublished();
  }

  @Override
  public void addListener(Runnable listener) {
    copy.state().addListener(listener);
  }

  @Override
  public boolean confirmPosition(SitePosition position, boolean published) {
    RecordId id = RecordId.of(position);
    if (index.containsRecord(id)) {
      index.advanceCommitted(id);
      copy.state().publishState();
      return true;
    }
    if (published) {
      copy.state()
          .setProblem(Source.PUBLISHED_POSITION, Reconciler.describeLostPublication(copy, id));
      roles.stopRole();
    }
    return false;
  }

  @Override
  public long getBaseSequence() {
    return index.getBase().getSequence();
  }

  @Override
  public boolean wasStaged(long sequence) {
    return index.getHeader(sequence).summary().receipts().isStaged();
  }

  @Override
  public Operation getOperation(long sequence) {
    RecordHeader header = index.getHeader(sequence);
    List<Revision> revisions = new ArrayList<>();
    for (var revision : index.getRevisionsBy(header)) {
      long revised = revision.insertSequence();
      int earlierCount = index.countRevisionsBefore(revised, sequence);
      revisions.add(
          new Revision(
              CommittedLog.createBatchKey(revised, earlierCount),
              CommittedLog.createBatchKey(revised, earlierCount + 1)));
    }
    long endedSequence = header.getEndedSequence();
    // Also below the base: counts from before this record include that batch.
    if (header.isInsert() && endedSequence != 0) {
      int earlierCount = index.countRevisionsBefore(endedSequence, sequence);
      revisions.add(
          new Revision(CommittedLog.createBatchKey(endedSequence, earlierCount), sequence));
    }
    int revisionCount =
        header.isInsert() ? 0 : index.countRevisionsBefore(header.insertSequence(), sequence);
    long batchKey = CommittedLog.createBatchKey(header.insertSequence(), revisionCount);
    return new Operation(
        header.position(),
        batchKey,
        header.summary().getStoredCount(),
        header.epochDay(),
        revisions);
  }

  @Override
  public @Nullable BasketBatch readBatch(long batchKey) throws IOException {
    long insertSequence = CommittedLog.getInsertSequence(batchKey);
    return requireBaskets(
        insertSequence,
        copy.store().readBaskets(insertSequence, CommittedLog.getRevisionCount(batchKey)));
  }

  @Override
  public @Nullable BasketBatch readBatchDifference(long batchKey, long otherKey)
      throws IOException {
    long insertSequence = CommittedLog.getInsertSequence(batchKey);
    return requireBaskets(
        insertSequence,
        copy.store()
            .readDifference(
                insertSequence,
                CommittedLog.getRevisionCount(batchKey),
                CommittedLog.getRevisionCount(otherKey)));
  }

  /**
   * Without {@code baskets}, returns null if a recount does not need them, and throws if it does.
   */
  private @Nullable BasketBatch requireBaskets(long insertSequence, @Nullable BasketBatch baskets)
      throws IOException {
    if (baskets != null) {
      return baskets;
    }
    long committedSequence = index.getCommitted().sequence();
    if (index.isExpiredAt(insertSequence, committedSequence)
        || index.isEmptiedAt(insertSequence, committedSequence)) {
      return null;
    }
    copy.runtime().loop().execute(copy.state()::publishState);
    throw new IOException("the batch at sequence " + insertSequence + " is corrupt");
  }

  @Override
  public @Nullable ScheduledExpiry findNextExpiry() {
    SiteSettings settings = copy.settings();
    if (settings.windowDays() == 0) {
      return null;
    }
    LocalDate tomorrow = settings.toDate(copy.runtime().loop().currentTimeMillis()).plusDays(1);
    List<Long> sequences =
        index
            .findBatchIdsBefore(tomorrow.toEpochDay() - settings.windowDays(), Integer.MAX_VALUE)
            .stream()
            .map(index::findInsert)
            .filter(Objects::nonNull)
            .map(RecordHeader::getSequence)
            .filter(sequence -> sequence <= index.getCommitted().sequence())
            .toList();
    long timeMillis = tomorrow.atStartOfDay(settings.timeZone()).toInstant().toEpochMilli();
    return sequences.isEmpty() ? null : new ScheduledExpiry(timeMillis, sequences);
  }

  @Override
  public void observeCoordinatorTime(long timeMillis) {
    copy.clocks().recordTime(ClockReadings.Source.COORDINATOR, timeMillis);
  }

  @Override
  public void observeCoordinatorWindow(WindowSettings window) {
    copy.clocks().recordWindow(ClockReadings.Source.COORDINATOR, window);
  }

  @Override
  public void describeAssignment(CopyStatus.Builder status) {
    status.setDiskWritable(diskProbe.isWritable()).setDiskProbeFailed(diskProbe.hasFailed());
    status.setHealth(copy.state().getHealth()).setFollowedNode(copy.state().getFollowedNode());
    roles.describeAssignment(status.setCorrupt(!index.getMissingPayloads().isEmpty()));
  }

  @Override
  public void assign(SiteAssignment assignment) {
    roles.announceAssignment(assignment);
  }
}
