package io.bordermine.site.replication;

import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.site.epoch.Epochs;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.replication.wire.ReplicationReply;
import io.bordermine.site.replication.wire.ReplicationRequest;
import io.bordermine.site.replication.wire.Transfer;
import java.io.IOException;
import java.util.function.Supplier;

/**
 * Decides the primary's next request on one connection. Runs in the disk queue.
 *
 * <p>Where the logs differ, the one with the higher generation wins, and otherwise the replica's.
 * Once they are equal, the replica and then the primary persist a generation above both of theirs,
 * whose upper 32 bits are the epoch's number.
 */
final class Reconciler {
  private final Copy copy;
  private final LogStore store;
  private final LogIndex index;
  private final RecordTransfer transfers;
  private final Supplier<SiteEpoch> currentEpoch;
  private final Supplier<RecordId> knownRecord;
  private long fetchSequence;
  private long resentCount;
  private long newGeneration;

  /** The last epoch whose generation both copies have stored on this connection, or 0. */
  private volatile long reconciledEpochId;

  Reconciler(Copy copy, Supplier<SiteEpoch> currentEpoch, Supplier<RecordId> knownRecord) {
    this.copy = copy;
    this.currentEpoch = currentEpoch;
    this.knownRecord = knownRecord;
    store = copy.store();
    index = copy.getIndex();
    transfers = copy.createTransfer();
  }

  /** Any thread may call it. */
  long getReconciledEpochId() {
    return reconciledEpochId;
  }

  static RecordId getTail(ReplicationReply reply) {
    return new RecordId(reply.getTailSequence(), reply.getTailHash());
  }

  private static RecordId getCommitted(ReplicationReply reply) {
    return new RecordId(reply.getCommittedSequence(), reply.getCommittedHash());
  }

  /** Sends all that follows the replica's intact committed records. */
  private ReplicationRequest.Builder resendLog(ReplicationReply reply) throws IOException {
    Transfer resent = transfers.readTransfer(reply.getTransfer(), resentCount + 1);
    resentCount = RecordTransfer.getNextSequence(resent, resentCount + 1) - 1;
    return ReplicationRequest.newBuilder().setTransfer(resent);
  }

  ReplicationRequest.Builder planRequest(ReplicationReply reply) throws IOException {
    SiteEpoch epoch = currentEpoch.get();
    boolean reconciled = reconciledEpochId != 0;
    if (!reply.getIncomplete()) {
      resentCount = Math.max(resentCount, reply.getCommittedSequence());
    }
    if (holdsAbandonedHistory(reply, epoch)) {
      return ReplicationRequest.newBuilder().setArchiveLog(true);
    }
    Transfer received = selectRecords(reply);
    boolean linked = transfers.applyTransfer(received);
    RecordId replicaTail = getTail(reply);
    long pushSequence = 0;
    if (index.containsRecord(replicaTail)) {
      index.advanceCommitted(replicaTail);
      copy.storeCommitted();
      fetchSequence = 0;
      pushSequence = replicaTail.sequence() + 1;
      if (!reconciled && replicaTail.sequence() == index.getTail().sequence()) {
        copy.spareRecords().setRequested(true);
        requireCommittedRecords(reply, epoch);
        copy.spareRecords().setRequested(false);
        advanceGeneration(reply, epoch);
      } else if (reconciled && reconciledEpochId != epoch.getId()) {
        // The replica's log has every acknowledged write, so the writes need not pause.
        advanceGeneration(reply, epoch);
      }
    } else if (reconciled) {
      throw new IOException("the replica confirmed unknown sequence " + replicaTail.sequence());
    } else if (mustResendLog(reply)) {
      return resendLog(reply);
    } else {
      transfers.checkReplaceable(replicaTail);
      long nextSequence = findFetchSequence(linked, received);
      fetchSequence = Math.min(nextSequence, replicaTail.sequence());
    }
    return ReplicationRequest.newBuilder()
        .setTransfer(transfers.readTransfer(received, pushSequence))
        .setFetchSequence(fetchSequence)
        .setNewGeneration(newGeneration)
        .setReconciledEpochId(reconciledEpochId);
  }

  /**
   * An old replica's committed records may close a gap in this log, which then shows that its other
   * records are superseded. So those wait for the next fetch.
   */
  private Transfer selectRecords(ReplicationReply reply) {
    Transfer received = reply.getTransfer();
    long committedCount = reply.getCommittedSequence() - fetchSequence + 1;
    if (index.isComplete()
        || reply.getGeneration() >= store.getGeneration()
        || !received.getBase().isEmpty()
        || committedCount <= 0
        || committedCount >= received.getRecordsCount()) {
      return received;
    }
    return received.toBuilder()
        .clearRecords()
        .addAllRecords(received.getRecordsList().subList(0, (int) committedCount))
        .build();
  }

  /** Chooses the epoch's generation, or persists it once the replica has. */
  private void advanceGeneration(ReplicationReply reply, SiteEpoch epoch) throws IOException {
    long minGeneration = Epochs.getMinGeneration(epoch);
    if (newGeneration < minGeneration || reply.getGeneration() != newGeneration) {
      newGeneration =
          Math.max(minGeneration + 1, Math.max(store.getGeneration(), reply.getGeneration()) + 1);
    } else {
      copy.runWrite(() -> store.startGeneration(newGeneration));
      newGeneration = 0;
      reconciledEpochId = epoch.getId();
    }
  }

  /** Throws if the two equal logs lack a committed record, or may lack one that a spare holds. */
  private void requireCommittedRecords(ReplicationReply reply, SiteEpoch epoch) throws IOException {
    requireRecord(index.getCommitted());
    requireRecord(getCommitted(reply));
    copy.spareRecords().requireRecords(epoch, knownRecord.get(), copy.settings().getSite());
    if (!copy.isServing() && !reply.getServing() && isTailAmbiguous(reply)) {
      throw new IOException(
          ("sequence %d may have been committed: its record and the file `committed` are damaged,"
                  + " and neither copy is intact; restore the site from a backup")
              .formatted(index.getTail().sequence() + 1));
    }
  }

  /** An intact copy of the last generation shows that a record which it lacks was torn. */
  private boolean isTailAmbiguous(ReplicationReply reply) {
    return (store.hasAmbiguousTail() || store.getGeneration() < reply.getGeneration())
        && (reply.getAmbiguousTail() || reply.getGeneration() < store.getGeneration());
  }

  /** A serving primary holds every committed record of the history that a new replica joins. */
  private boolean holdsAbandonedHistory(ReplicationReply reply, SiteEpoch epoch) {
    return SpareRecords.isAbandoned(Epochs.getReconciledEpoch(reply.getGeneration()), epoch)
        && !reply.getCurrentHistory()
        && copy.isServing()
        && !index.containsRecord(getCommitted(reply));
  }

  private boolean mustResendLog(ReplicationReply reply) {
    // An old replica's records beyond the end of the sent log extend that log, so they are fetched.
    boolean replicaIsOld =
        reply.getGeneration() < store.getGeneration()
            && index.isComplete()
            && resentCount < index.getTail().sequence();
    // On an incomplete replica, corruption has exposed a superseded frame.
    return (replicaIsOld || reply.getIncomplete()) && index.containsRecord(getCommitted(reply));
  }

  private long findFetchSequence(boolean linked, Transfer received) throws IOException {
    if (fetchSequence == 0) {
      return Math.min(index.getCommitted().sequence(), index.getTail().sequence()) + 1;
    }
    // The logs diverge earlier than the committed record implies, so compare them from the start.
    return linked ? RecordTransfer.getNextSequence(received, fetchSequence) : 1;
  }

  private void requireRecord(RecordId committed) throws IOException {
    if (!index.containsRecord(committed)) {
      throw createLossError(committed.sequence());
    }
  }

  private IOException createLossError(long committedSequence) {
    return new IOException(
        ("sequence %d was committed, but neither copy is intact beyond sequence %d; restore the"
                + " site from a backup")
            .formatted(committedSequence, index.getTail().sequence()));
  }
}
