package io.bordermine.site.replication;

import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.site.log.LogIndex;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.RecordId;
import io.bordermine.site.replication.wire.ReplicationReply;
import io.bordermine.site.replication.wire.ReplicationRequest;
import io.bordermine.site.replication.wire.Transfer;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Decides the primary's next request on one connection. Runs in the disk queue.
 *
 * <p>Where the logs differ, the replica's wins unless its disk is old. Once they are equal, the
 * replica and then the primary persist a generation above both of theirs, so only a replica that
 * has lost data can have the lower one. A generation's upper 32 bits are at least its epoch, so
 * that it also exceeds those of former copies after the site has been restored.
 */
final class Reconciler {
  private final Copy copy;
  private final LogStore store;
  private final LogIndex index;
  private final RecordTransfer transfers;
  private final SiteAssignment assignment;
  private final BooleanSupplier sparesSurveyed;
  private final Supplier<RecordId> publishedRecord;
  private final long epochGeneration;
  private long fetchSequence;
  private long resentCount;
  private long newGeneration;
  private boolean reconciled;

  Reconciler(
      Copy copy,
      SiteAssignment assignment,
      Supplier<RecordId> publishedRecord,
      BooleanSupplier sparesSurveyed) {
    this.copy = copy;
    this.publishedRecord = publishedRecord;
    this.assignment = assignment;
    this.sparesSurveyed = sparesSurveyed;
    epochGeneration = assignment.getEpoch() << Integer.SIZE;
    store = copy.store();
    index = copy.getIndex();
    transfers = copy.createTransfer();
  }

  static RecordId getMinRecord(SiteAssignment assignment) {
    return new RecordId(assignment.getMinSequence(), assignment.getMinChainHash());
  }

  static String describeLostPublication(Copy copy, RecordId published) {
    return SpareRecords.describeLoss(copy.getIndex(), copy.settings().getSite(), published);
  }

  static RecordId getTail(ReplicationReply reply) {
    return new RecordId(reply.getTailSequence(), reply.getTailHash());
  }

  private static RecordId getCommitted(ReplicationReply reply) {
    return new RecordId(reply.getCommittedSequence(), reply.getCommittedHash());
  }

  /** Sends the log from its start, because the first stale sequence is unknown. */
  private ReplicationRequest.Builder resendLog(ReplicationReply reply) throws IOException {
    Transfer resent = transfers.readTransfer(reply.getTransfer(), resentCount + 1);
    resentCount = RecordTransfer.getNextSequence(resent, resentCount + 1) - 1;
    return ReplicationRequest.newBuilder().setTransfer(resent);
  }

  ReplicationRequest.Builder planRequest(ReplicationReply reply) throws IOException {
    if (holdsAbandonedHistory(reply)) {
      return ReplicationRequest.newBuilder().setArchiveLog(true);
    }
    Transfer received = reply.getTransfer();
    boolean linked = transfers.applyTransfer(received);
    RecordId replicaTail = getTail(reply);
    long pushSequence = 0;
    if (index.containsRecord(replicaTail)) {
      index.advanceCommitted(replicaTail);
      copy.storeCommitted();
      fetchSequence = 0;
      pushSequence = replicaTail.sequence() + 1;
      if (!reconciled && replicaTail.sequence() == index.getTail().sequence()) {
        advanceGeneration(reply);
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
        .setNewGeneration(reconciled ? 0 : newGeneration)
        .setReconciled(reconciled);
  }

  /** Chooses the generation of two equal logs, or persists it once the replica has. */
  private void advanceGeneration(ReplicationReply reply) throws IOException {
    copy.spareRecords().setRequested(true);
    requireCommittedRecords(reply);
    copy.spareRecords().setRequested(false);
    if (newGeneration == 0) {
      newGeneration =
          Math.max(epochGeneration, Math.max(store.getGeneration(), reply.getGeneration())) + 1;
    } else {
      copy.runWrite(() -> store.startGeneration(newGeneration));
      reconciled = true;
    }
  }

  /** Throws if the two equal logs lack a committed record, or may lack one that a spare holds. */
  private void requireCommittedRecords(ReplicationReply reply) throws IOException {
    requireRecord(index.getCommitted());
    requireRecord(getCommitted(reply));
    requireRecord(getMinRecord(assignment));
    RecordId published = publishedRecord.get();
    boolean surveyed = sparesSurveyed.getAsBoolean();
    copy.spareRecords().requireRecords(assignment);
    if (!index.containsRecord(published)) {
      throw new IOException(describeLostPublication(copy, published));
    }
    if (!copy.isServing() && !reply.getServing() && !surveyed) {
      throw new IOException("both copies have restarted, and wait for the spares' reports");
    }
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
  private boolean holdsAbandonedHistory(ReplicationReply reply) {
    return SpareRecords.isAbandoned(SpareRecords.getHistoryEpoch(reply.getGeneration()), assignment)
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
