package io.bordermine.site.replication;

import io.bordermine.core.SitePosition;
import io.bordermine.counting.BasketBatch;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.log.BatchCodec;
import io.bordermine.site.log.DiskQueue;
import io.bordermine.site.log.LogIndex;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.RecordHeader;
import io.bordermine.site.log.RecordId;
import io.bordermine.site.replication.CopyState.Source;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One copy of a site's log, in whichever role it has. */
public final class ReplicatedLog implements CommittedLog {
  private final Copy copy;
  private final LogIndex index;
  private final WriteQueue writes;
  private final RoleController roles;
  private final LogMaintenance maintenance;
  private LongConsumer coordinatorTimeListener = _ -> {};

  public ReplicatedLog(NodeRuntime runtime, SiteSettings settings) {
    LogStore store = new LogStore(runtime.disk(), settings.getSite(), settings.log());
    index = store.getIndex();
    CopyState state = new CopyState(settings.getSite(), index);
    copy = new Copy(runtime, settings, store, new DiskQueue(runtime), state);
    writes = new WriteQueue(copy);
    roles = new RoleController(copy, writes);
    maintenance = new LogMaintenance(copy);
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

  /** Returns whether the current assignment gives this node no copy. */
  public boolean isSpare() {
    SiteAssignment assignment = getAssignment();
    String node = copy.settings().node().getId();
    return assignment.hasPrimary()
        && !assignment.getPrimary().getId().equals(node)
        && !assignment.getReplica().getId().equals(node);
  }

  /** Returns whether this copy has a reconciled connection to the other, which writes need. */
  public boolean isReplicating() {
    return copy.state().isReplicating();
  }

  /** Reports why the automatic window does not advance; an empty string clears the report. */
  public void setWindowProblem(String problem) {
    copy.state().setProblem(Source.WINDOW, problem);
  }

  public void setCoordinatorTimeListener(LongConsumer listener) {
    coordinatorTimeListener = listener;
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
      String problem =
          ("the log ends at sequence %d and lacks published sequence %d with chain hash %016x;"
                  + " restore the site")
              .formatted(index.getTail().sequence(), id.sequence(), id.chainHash());
      copy.state().setProblem(Source.PUBLISHED_POSITION, problem);
      roles.stopRole();
    }
    return false;
  }

  @Override
  public Operation getOperation(long sequence) {
    RecordHeader header = index.getHeader(sequence);
    return new Operation(
        header.position(), header.insertSequence(), header.summary().basketCount());
  }

  @Override
  public @Nullable BasketBatch readBatch(long insertSequence) throws IOException {
    byte[] payload = copy.store().readRecord(insertSequence).payload();
    if (payload != null) {
      return BatchCodec.decodeBatch(payload);
    }
    if (index.isExpiredAt(insertSequence, index.getCommitted().sequence())) {
      return null;
    }
    copy.runtime().loop().execute(copy.state()::publishState);
    throw new IOException("the batch at sequence " + insertSequence + " is corrupt");
  }

  @Override
  public void observeCoordinatorTime(long timeMillis) {
    coordinatorTimeListener.accept(timeMillis);
  }

  @Override
  public void describeAssignment(CopyStatus.Builder status) {
    roles.describeAssignment(status.setCorrupt(!index.getMissingPayloads().isEmpty()));
  }

  @Override
  public void assign(SiteAssignment assignment) {
    roles.announceAssignment(assignment);
  }
}
