package io.bordermine.site.replication;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.PackedNames;
import io.bordermine.protocol.NodeAddresses;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteRole;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.runtime.Release;
import io.bordermine.runtime.health.DiskMonitor;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.CommittedLog.State;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.WindowSettings;
import io.bordermine.site.epoch.EpochState;
import io.bordermine.site.epoch.Epochs;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.files.DiskQueue;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.log.format.Revision;
import io.bordermine.site.log.index.Erasures;
import io.bordermine.site.log.index.FeedState;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.log.wire.Transition;
import io.bordermine.site.partitions.WritePlanner;
import io.bordermine.site.partitions.WriteResult;
import io.bordermine.site.replication.CopyState.Source;
import io.bordermine.site.replication.wire.NodeReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One copy of a site's log, in whichever role it has. */
public final class ReplicatedLog implements CommittedLog {
  private static final Duration FIRST_LEADERSHIP_REPORT_DURATION = Duration.ofHours(1);

  private final Copy copy;
  private final LogIndex index;
  private final FeedState feed;
  private final WriteQueue writes;
  private final EpochDriver epochs;
  private final Optional<CommitWitness> witness;
  private final LogMaintenance maintenance;
  private Cancellable surveyListener = () -> {};
  private volatile boolean startedEmpty;
  private boolean hasLeaderContact;
  private long firstLeadershipId;

  public ReplicatedLog(DiskMonitor disk, SiteSettings settings) {
    NodeRuntime runtime = disk.getRuntime();
    LogStore store = new LogStore(disk.getLogDisk(), settings.getSite(), settings.log());
    index = store.getIndex();
    feed = new FeedState(index);
    CopyState state = new CopyState(settings.getSite(), index);
    DiskQueue queue = new DiskQueue(runtime);
    copy =
        new Copy(
            runtime,
            settings,
            store,
            queue,
            disk,
            state,
            new ClockReadings(runtime.loop()),
            new ReadinessLease(runtime.loop()),
            new PeerRoutes(),
            new SpareRecords(index),
            new CoordinatorRecordStore(runtime, settings, queue, state),
            new ItemCapacity());
    writes = new WriteQueue(copy);
    maintenance = new LogMaintenance(copy, writes);
    witness =
        Optional.ofNullable(settings.sharedMemory()).map(memory -> new CommitWitness(copy, memory));
    epochs = new EpochDriver(copy, writes, witness);
    witness.ifPresent(present -> state.addListener(present::recordCommit));
    state.addListener(epochs::checkCondition);
  }

  /** Starts recovery and then replication. Call it on the event loop. */
  public void start() {
    surveyListener = new NodeSurvey(copy).answerRequests(this::createReport);
    epochs.start(this::recoverLog);
    maintenance.scheduleCheck();
    copy.disk().start(this::publishDiskProblem);
  }

  private void publishDiskProblem() {
    if (copy.publishDiskProblem()) {
      epochs.checkCondition();
    }
  }

  private void recoverLog() throws IOException {
    copy.coordinatorRecord().recoverRecord();
    copy.store().recoverIndex();
    if (copy.store().hasNeverReconciled()) {
      // This disk has never accepted a write, so its records were copied or restored.
      index.advanceCommitted(RecordId.of(index.getTail()));
    }
    if (index.getTail().sequence() > 0) {
      copy.coordinatorRecord().recordRecoveredLog(copy.store().getGeneration() > 0);
    }
    startedEmpty = copy.store().getGeneration() == 0 && index.getTail().sequence() == 0;
    if (witness.isPresent()) {
      witness.get().requireLastRecord();
    }
  }

  private Optional<NodeReport> createReport() {
    RecordId committed = index.getCommitted();
    return Optional.of(
            NodeReport.newBuilder()
                .setNode(copy.settings().node().getId())
                .setEpoch(getEpoch())
                .setServing(copy.isServing())
                .setHealth(copy.state().getHealth())
                .setCommittedSequence(committed.sequence())
                .setCommittedHash(committed.chainHash())
                .setHistoryEpoch(copy.getHistoryEpoch())
                .setErasedSequence(copy.store().getErasedSequence())
                .setHasArchive(copy.store().mayHaveArchive())
                .build())
        .filter(_ -> !epochs.isRecovering());
  }

  /** Stops the copy, and runs {@code onClosed} after its last write. Call it on the event loop. */
  public void close(Runnable onClosed) {
    epochs.close();
    surveyListener.cancel();
    maintenance.cancel();
    copy.disk().cancel();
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

  /**
   * Runs {@code command} in log order, and completes once all that it has seen is committed.
   *
   * @param precondition throws to refuse it; it is called on the event loop
   */
  public <T> CompletableFuture<T> submitCommand(
      Runnable precondition, WritePlanner.Command<T> command) {
    var result = new CompletableFuture<T>();
    return submitWrite(
            new WriteRequest.PartitionCommand(
                precondition, planner -> result.complete(command.runCommand(planner))))
        .thenCompose(_ -> result);
  }

  public LogIndex getIndex() {
    return index;
  }

  /** Reads the item names of the batch {@code batchId} from disk; none if it has no payload. */
  public PackedNames readItemNames(String batchId) {
    RecordHeader insert = getIndex().findInsert(batchId);
    try {
      PackedNames names = insert == null ? null : copy.store().readItemNames(insert.getSequence());
      return names == null ? PackedNames.of(new String[0]) : names;
    } catch (IOException e) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE, "cannot read batch " + batchId + ": " + e);
    }
  }

  /** Returns the off-heap size of the indexes of records, batch ids and receipts. */
  public long getIndexBytes() {
    return index.getOffHeapBytes() + writes.getReceiptIndexBytes();
  }

  public long getDiskBytes() {
    return copy.store().getDiskBytes();
  }

  /** Returns the epoch in which the copy serves, or else the stored one. */
  public SiteEpoch getEpoch() {
    return epochs.getEpoch();
  }

  public SiteRole getRole() {
    return epochs.getRole();
  }

  public ItemCapacity getItemCapacity() {
    return copy.itemCapacity();
  }

  public boolean isPrimary() {
    return epochs.getActiveRole().role() == SiteRole.PRIMARY;
  }

  /**
   * Returns the base URL of the primary that this node replicates or follows, or "" if there is
   * none. Throws if that primary is silent, because a client would only wait for it.
   */
  public String getPrimaryUrl() {
    EpochState.ActiveRole activeRole = epochs.getActiveRole();
    NodeEndpoint primary = Epochs.getPrimary(activeRole.epoch()).getNode();
    if ((activeRole.role() == SiteRole.REPLICA || activeRole.role() == SiteRole.FOLLOWER)
        && !epochs.isPrimaryLive()) {
      throw new BordermineException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "the primary of site %s, node %s at %s, is down or cut off from node %s; repeat the request"
              .formatted(
                  copy.settings().getSite(),
                  primary.getId(),
                  primary.getUrl(),
                  copy.settings().node().getId()),
          List.of(copy.settings().getSite()));
    }
    return primary.getUrl();
  }

  /** Returns whether this node votes as the spare, or is a further spare that has caught up. */
  public boolean isSpare() {
    return epochs.isSpareReady();
  }

  public boolean hasFailedDisk() {
    return copy.state().getHealth() == CopyHealth.DISK_FAILED;
  }

  /** Returns whether this copy has a reconciled connection to the other, which writes need. */
  public boolean isReplicating() {
    return copy.state().isReplicating();
  }

  /** Reports why the automatic window does not advance; an empty string clears the report. */
  public void setWindowProblem(String problem) {
    copy.state().setProblem(Source.WINDOW, problem);
  }

  /** Returns the coordinators' last known settings, or the configured ones. Thread-safe. */
  public WindowSettings getWindow() {
    return WindowSettings.decode(copy.coordinatorRecord().getSettings());
  }

  /** Returns whether a leader has just confirmed {@link #getWindow}. Call it on the event loop. */
  public boolean isWindowConfirmed() {
    return copy.coordinatorRecord().areSettingsConfirmed();
  }

  /** Returns whether such a confirmation is expected soon. Call it on the event loop. */
  public boolean isWindowConfirmationPending() {
    return copy.coordinatorRecord().isConfirmationPending();
  }

  /** Refuses a client's write at a site that knows of its retirement. Thread-safe. */
  public void requireMembership() {
    copy.coordinatorRecord().requireMembership();
  }

  /**
   * Returns the last cluster version that the coordinators have finalized, as far as known, or 0.
   */
  public int getFinalizedVersion() {
    return copy.coordinatorRecord().getFinalizedVersion();
  }

  /** Returns whether a file of this node may still hold the items of an erased receipt. */
  public boolean hasErasedItems() {
    return copy.hasErasedItems();
  }

  /** Returns why the files may have the items of an erased receipt, or "". Thread-safe. */
  public String findErasureProblem() {
    // The log has an erasure before the lease that includes it is extended.
    if (copy.lease().getRemainingTime().isZero()) {
      return "no other node of the site has confirmed within %d s that this log is current"
          .formatted(ReadinessLease.DURATION.toSeconds());
    }
    if (copy.hasErasedItems()) {
      return "an erased receipt awaits its removal from the files";
    }
    List<String> archives = copy.store().getUnsweptArchives();
    return archives.isEmpty()
        ? ""
        : "the files %s* of an abandoned history may hold an erased receipt; delete them, or move them out of this node's directory"
            .formatted(String.join("*, ", archives));
  }

  @Override
  public long findLastErasure() {
    return index.findLastErasure();
  }

  /** Completes once that holds for no running node, with the ids of the others. */
  public CompletableFuture<List<String>> confirmErasures() {
    Map<String, NodeEndpoint> nodes = new TreeMap<>();
    CompletableFuture<List<String>> result = new CompletableFuture<>();
    copy.runtime()
        .loop()
        .execute(() -> {
          epochs.listKnownNodes().forEach(node -> nodes.put(node.getId(), node));
          new ErasureConfirmation(
                  copy, List.copyOf(nodes.values()), index.findLastErasure(), result)
              .pollNodes();
        });
    return result;
  }

  public FeedState getFeed() {
    return feed;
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
      epochs.stopServing(Positions.encode(position));
    }
    return false;
  }

  @Override
  public void confirmRead(Consumer<Boolean> callback) {
    epochs.confirmRead(callback);
  }

  @Override
  public long getHistoryEpoch() {
    return getEpoch().getHistoryEpoch();
  }

  @Override
  public long getBaseSequence() {
    return index.getBase().getSequence();
  }

  @Override
  public long getOldestWindowSequence() {
    return index.getBase().lastExpiry().sequence();
  }

  @Override
  public boolean hasUndatedBaskets() {
    return index.hasCommittedBaskets(RecordHeader.UNDATED);
  }

  @Override
  public int countBaskets(long batchKey) {
    return index.countBaskets(
        CommittedLog.getInsertSequence(batchKey), CommittedLog.getRevisionCount(batchKey));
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
    if (Erasures.isErasure(header)) {
      return new Operation(
          header.position(), Operation.NO_BATCH, 0, header.epochDay(), revisions, false);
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
    long batchKey =
        header.getTransition() == Transition.TRANSITION_PURGE
            ? Operation.NO_BATCH
            : CommittedLog.createBatchKey(header.insertSequence(), revisionCount);
    return new Operation(
        header.position(),
        batchKey,
        header.summary().getStoredCount(),
        header.epochDay(),
        revisions,
        header.entersWindow());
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
    // An intact payload lacks only erased baskets, which have left the window.
    if (index.hasPayload(insertSequence)
        || index.isExpiredAt(insertSequence, committedSequence)
        || index.findRemovalAt(insertSequence, committedSequence) != null
        || index.isEmptiedAt(insertSequence, committedSequence)) {
      return null;
    }
    copy.runtime().loop().execute(copy.state()::publishState);
    throw new IOException("the batch at sequence " + insertSequence + " is corrupt");
  }

  @Override
  public void observeAnnouncement(ActivePlans announcement) {
    copy.clocks().recordLeaderClocks(announcement);
    copy.coordinatorRecord().recordAnnouncement(announcement);
  }

  @Override
  public void describeAssignment(CopyStatus.Builder status) {
    epochs.describeEpoch(status);
    copy.coordinatorRecord().describeRecord(status);
    status
        .setAddress(NodeAddresses.formatAddress(copy.settings().node()))
        .setHealth(copy.state().getHealth())
        .setRelease(Release.CURRENT.name())
        .setMaxVersion(Release.CURRENT.version())
        .setFirstLeadershipId(startedEmpty ? firstLeadershipId : 0);
    if (copy.isServing()) {
      status.setLastInsertMillis(feed.getLastInsertMillis());
      feed.findLastDay().ifPresent(status::setLastBatchDay);
    }
    if (!status.hasCommitted() && !epochs.isRecovering()) {
      status
          .setKnownSequence(index.getTail().sequence())
          .setRequiredSequence(index.getCommitted().sequence())
          .setMayReuseSequence(epochs.mayReuseSequence());
    }
  }

  @Override
  public void assign(SiteAssignment assignment) {
    copy.coordinatorRecord().applyLeaderMessage(assignment);
    if (!hasLeaderContact) {
      hasLeaderContact = true;
      firstLeadershipId = assignment.getLeadershipId();
      copy.runtime().loop().schedule(FIRST_LEADERSHIP_REPORT_DURATION, () -> firstLeadershipId = 0);
    }
    if (assignment.hasDirective()) {
      epochs.applyDirective(assignment.getDirective());
    }
  }
}
