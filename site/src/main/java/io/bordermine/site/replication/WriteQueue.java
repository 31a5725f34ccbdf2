package io.bordermine.site.replication;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.partitions.RepeatCheck;
import io.bordermine.site.partitions.WritePlanner;
import io.bordermine.site.partitions.WriteResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Checks writes for duplicates, appends them in groups and acknowledges. */
final class WriteQueue {
  static final int MAX_PENDING_WRITES = 1024;
  private static final long MAX_PENDING_BYTES = 128L << 20;

  private final Copy copy;
  private final LogIndex index;
  private final WritePlanner planner;

  /** Every write that has no reply yet. */
  private final List<Write> pending = new ArrayList<>();

  private final Queue<Write> unsequenced = new ArrayDeque<>();
  private long confirmedSequence;
  private boolean appending;

  /** Forwards new records. Null while there is no reconciled connection to the replica. */
  private @Nullable Runnable forwarder;

  private static final class Write {
    final WriteRequest request;
    final CompletableFuture<WriteResult> future;

    /** The earlier record with this write's batch id, which determines the reply. */
    @Nullable RecordHeader repeatedRecord;

    WriteGroup.@Nullable Decision decision;

    /** Whether a request has been sent to the replica since {@link #needsExchange} became true. */
    boolean inExchange;

    Write(WriteRequest request, CompletableFuture<WriteResult> future) {
      this.request = request;
      this.future = future;
    }

    /**
     * A reply that appends no record is withheld until a later exchange shows that this primary has
     * not been replaced.
     */
    boolean needsExchange() {
      return (decision != null && !decision.hasRecords())
          || repeatedRecord != null
          || request instanceof WriteRequest.ReadBarrier;
    }

    long getSize() {
      return request instanceof WriteRequest.Insert insert ? insert.batch().getHeapBytes() : 0;
    }
  }

  WriteQueue(Copy copy) {
    this.copy = copy;
    index = copy.getIndex();
    planner = new WritePlanner(copy.settings().getSite(), copy.store());
  }

  long getReceiptIndexBytes() {
    return planner.getOffHeapBytes();
  }

  void addWrite(WriteRequest request, CompletableFuture<WriteResult> future) {
    long pendingBytes = pending.stream().mapToLong(Write::getSize).sum();
    if (forwarder == null) {
      future.completeExceptionally(createUnavailableError(ErrorCode.REPLICA_UNAVAILABLE));
    } else if (pending.size() >= MAX_PENDING_WRITES || pendingBytes >= MAX_PENDING_BYTES) {
      String message =
          "site %s has %d pending writes of %d bytes; the limits are %d writes and %d bytes"
              .formatted(
                  copy.settings().getSite(),
                  pending.size(),
                  pendingBytes,
                  MAX_PENDING_WRITES,
                  MAX_PENDING_BYTES);
      future.completeExceptionally(new BordermineException(ErrorCode.OVERLOADED, message));
    } else if (request instanceof WriteRequest.ReadBarrier) {
      pending.add(new Write(request, future));
      runForwarder();
    } else {
      pending.add(new Write(request, future));
      unsequenced.add(pending.getLast());
      appendGroup();
    }
  }

  /** Starts to accept writes, after both logs were equal at {@code sequence}. */
  void resumeWrites(long sequence, Runnable newForwarder) {
    confirmedSequence = sequence;
    forwarder = newForwarder;
  }

  /** Fails all pending writes, whose outcome is unknown, and refuses new ones. */
  void suspendWrites() {
    forwarder = null;
    failPendingWrites(ErrorCode.REPLICA_UNAVAILABLE);
  }

  boolean needsExchange() {
    return pending.stream().anyMatch(Write::needsExchange);
  }

  /** Records that a request has been sent to the replica. */
  void startExchange() {
    pending.forEach(write -> write.inExchange = write.needsExchange());
  }

  /**
   * Ends an exchange. Replies to the writes whose records are at or below {@code sequence}, the
   * replica's tail.
   */
  void acknowledgeWrites(long sequence) {
    confirmedSequence = sequence;
    pending.removeIf(
        write -> completeIfDecided(write) || completeIfRepeated(write) || completeIfBarrier(write));
  }

  private boolean completeIfBarrier(Write write) {
    if (!(write.request instanceof WriteRequest.ReadBarrier) || !write.inExchange) {
      return false;
    }
    write.future.complete(new WriteResult(confirmedSequence, 0, false));
    return true;
  }

  private boolean completeIfDecided(Write write) {
    WriteGroup.Decision decision = write.decision;
    if (decision == null
        || decision.sequence() > confirmedSequence
        || (write.needsExchange() && !write.inExchange)) {
      return false;
    }
    if (decision.refusal() != null) {
      write.future.completeExceptionally(decision.refusal());
    } else {
      write.future.complete(decision.result());
    }
    return true;
  }

  private boolean completeIfRepeated(Write write) {
    RecordHeader record = write.repeatedRecord;
    if (record == null || record.getSequence() > confirmedSequence || !write.inExchange) {
      return false;
    }
    BordermineException conflict =
        write.request instanceof WriteRequest.Insert insert
            ? new RepeatCheck(index, record)
                .findConflict(insert.batch(), insert.statedDate(), insert.options())
            : null;
    if (conflict != null) {
      write.future.completeExceptionally(conflict);
    } else {
      write.future.complete(WriteResult.of(index.resolvePurge(record)).asDuplicate());
    }
    return true;
  }

  private void appendGroup() {
    if (appending || unsequenced.isEmpty()) {
      return;
    }
    WriteGroup group = collectGroup();
    if (group.isEmpty()) {
      runForwarder();
      return;
    }
    appending = true;
    copy.queue()
        .submitTask(
            group::appendRecords,
            callbacks -> {
              callbacks.forEach(Runnable::run);
              appending = false;
              runForwarder();
              appendGroup();
            },
            error -> {
              appending = false;
              copy.reportFailedWrite(error);
              // A client that gets the refusal must find its reason in the status.
              var _ = copy.publishDiskProblem();
              failPendingWrites(ErrorCode.UNAVAILABLE);
            });
  }

  private void runForwarder() {
    if (forwarder != null) {
      forwarder.run();
    }
  }

  private WriteGroup collectGroup() {
    WriteGroup group = new WriteGroup(copy, planner);
    while (!unsequenced.isEmpty() && group.canAdd(unsequenced.element().request)) {
      Write write = unsequenced.remove();
      write.repeatedRecord = findRepeatedRecord(write.request);
      if (write.repeatedRecord == null) {
        group.addWrite(write.request, decision -> write.decision = decision);
      } else if (write.request instanceof WriteRequest.Insert insert) {
        planner.recordRepeat(
            write.repeatedRecord, insert.batch(), insert.options(), insert.conditions().fence());
      }
    }
    return group;
  }

  private @Nullable RecordHeader findRepeatedRecord(WriteRequest request) {
    RecordHeader insert = index.findInsert(request.batchId());
    return insert == null || request instanceof WriteRequest.Insert
        ? insert
        : index.findExpiry(insert.getSequence());
  }

  private void failPendingWrites(ErrorCode code) {
    pending.forEach(write -> write.future.completeExceptionally(createUnavailableError(code)));
    pending.clear();
    unsequenced.clear();
  }

  private BordermineException createUnavailableError(ErrorCode code) {
    String site = copy.settings().getSite();
    return new BordermineException(
        code, "site " + site + " cannot accept writes: " + copy.state().getPublished().problem());
  }
}
