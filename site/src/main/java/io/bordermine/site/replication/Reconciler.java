package io.bordermine.site.replication;

import io.bordermine.site.log.LogIndex;
import io.bordermine.site.log.RecordId;
import io.bordermine.site.replication.wire.ReplicationReply;
import io.bordermine.site.replication.wire.ReplicationRequest;
import io.bordermine.site.replication.wire.Transfer;
import java.io.IOException;

/**
 * Decides the primary's next request on one connection: its log wins if it extends the replica's,
 * and otherwise the replica's wins. Runs in the disk queue.
 */
final class Reconciler {
  private final LogIndex index;
  private final RecordTransfer transfers;
  private final long minSequence;
  private long fetchSequence;
  private long resentCount;
  private boolean replicaTailIsStale;
  private boolean reconciled;

  Reconciler(Copy copy, long minSequence) {
    this.minSequence = minSequence;
    index = copy.getIndex();
    transfers = new RecordTransfer(copy.store(), copy.settings().log());
  }

  static RecordId getTail(ReplicationReply reply) {
    return new RecordId(reply.getTailSequence(), reply.getTailHash());
  }

  private static RecordId getCommitted(ReplicationReply reply) {
    return new RecordId(reply.getCommittedSequence(), reply.getCommittedHash());
  }

  ReplicationRequest.Builder planRequest(ReplicationReply reply) throws IOException {
    try {
      return compareLogs(reply);
    } catch (RecordTransfer.DivergenceException e) {
      if (!index.isComplete() || !index.containsRecord(getCommitted(reply))) {
        throw e;
      }
      // A copy of a replica's files can hold a record that never became durable.
      replicaTailIsStale = true;
      return resendLog(reply);
    }
  }

  /** Sends the log from its start, because the first stale sequence is unknown. */
  private ReplicationRequest.Builder resendLog(ReplicationReply reply) throws IOException {
    Transfer resent = transfers.readTransfer(reply.getTransfer(), resentCount + 1);
    resentCount += resent.getRecordsCount();
    return ReplicationRequest.newBuilder().setTransfer(resent);
  }

  private ReplicationRequest.Builder compareLogs(ReplicationReply reply) throws IOException {
    Transfer received = reply.getTransfer();
    boolean linked = transfers.applyTransfer(received);
    RecordId replicaTail = getTail(reply);
    RecordId replicaCommitted = getCommitted(reply);
    long pushSequence = 0;
    if (index.containsRecord(replicaTail)) {
      index.advanceCommitted(replicaTail);
      fetchSequence = 0;
      pushSequence = replicaTail.sequence() + 1;
      if (!reconciled && replicaTail.sequence() == index.getTail().sequence()) {
        requireRecord(index.getCommitted());
        requireRecord(replicaCommitted);
        if (replicaTail.sequence() < minSequence) {
          throw createLossError(minSequence);
        }
        reconciled = true;
      }
    } else if (reconciled) {
      throw new IOException("the replica confirmed unknown sequence " + replicaTail.sequence());
    } else if ((replicaTailIsStale || reply.getIncomplete())
        && index.containsRecord(replicaCommitted)) {
      // On an incomplete replica, corruption has exposed a superseded frame.
      return resendLog(reply);
    } else {
      transfers.checkReplaceable(replicaTail);
      long nextSequence = findFetchSequence(linked, received.getRecordsCount());
      fetchSequence = Math.min(nextSequence, replicaTail.sequence());
    }
    return ReplicationRequest.newBuilder()
        .setTransfer(transfers.readTransfer(received, pushSequence))
        .setFetchSequence(fetchSequence)
        .setReconciled(reconciled);
  }

  private long findFetchSequence(boolean linked, int receivedCount) {
    if (fetchSequence == 0) {
      return Math.min(index.getCommitted().sequence(), index.getTail().sequence()) + 1;
    }
    // The logs diverge earlier than the committed record implies, so compare them from the start.
    return linked ? fetchSequence + receivedCount : 1;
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
