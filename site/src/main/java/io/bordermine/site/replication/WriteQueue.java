package io.bordermine.site.replication;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.site.log.LogIndex;
import io.bordermine.site.log.LogRecord;
import io.bordermine.site.log.RecordHeader;
import io.bordermine.site.replication.CopyState.Source;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Checks writes for duplicates, assigns sequences, appends in groups and acknowledges. */
final class WriteQueue {
  static final int MAX_PENDING_WRITES = 1024;
  private static final long MAX_PENDING_BYTES = 128L << 20;

  private final Copy copy;
  private final LogIndex index;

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

    /** The record that determines the reply: this write's own, or the one that it repeats. */
    @Nullable RecordHeader record;

    boolean duplicate;

    /** Withheld until a later exchange shows that this primary has not been replaced. */
    @Nullable BordermineException refusal;

    boolean refusalInExchange;

    Write(WriteRequest request, CompletableFuture<WriteResult> future) {
      this.request = request;
      this.future = future;
    }

    long getSize() {
      return request instanceof WriteRequest.Insert insert ? insert.batch().payload().length : 0;
    }
  }

  WriteQueue(Copy copy) {
    this.copy = copy;
    index = copy.getIndex();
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

  boolean hasUnconfirmedRefusal() {
    return pending.stream().anyMatch(write -> write.refusal != null);
  }

  /** Records that a request has been sent to the replica. */
  void startExchange() {
    pending.forEach(write -> write.refusalInExchange = write.refusal != null);
  }

  /**
   * Ends an exchange. Replies to the writes whose records are at or below {@code sequence}, the
   * replica's tail.
   */
  void acknowledgeWrites(long sequence) {
    confirmedSequence = sequence;
    pending.removeIf(write -> completeIfConfirmed(write) || completeIfRefused(write));
  }

  private static boolean completeIfRefused(Write write) {
    if (write.refusal == null || !write.refusalInExchange) {
      return false;
    }
    write.future.completeExceptionally(write.refusal);
    return true;
  }

  private boolean completeIfConfirmed(Write write) {
    RecordHeader record = write.record;
    if (record == null || record.getSequence() > confirmedSequence) {
      return false;
    }
    if (write.request instanceof WriteRequest.Insert insert
        && !insert.batch().summary().hasSameContent(record.summary())) {
      String message =
          "batch %s was inserted at sequence %d with other content"
              .formatted(record.batchId(), record.getSequence());
      write.future.completeExceptionally(
          new BordermineException(ErrorCode.BATCH_CONFLICT, message));
    } else {
      write.future.complete(
          new WriteResult(record.getSequence(), record.summary().basketCount(), write.duplicate));
    }
    return true;
  }

  private void appendGroup() {
    if (appending || unsequenced.isEmpty()) {
      return;
    }
    List<LogRecord> group = sequenceGroup();
    pending.removeIf(this::completeIfConfirmed);
    if (group.isEmpty()) {
      runForwarder();
      return;
    }
    appending = true;
    copy.queue()
        .submitAction(
            () -> copy.store().appendRecords(group),
            () -> {
              appending = false;
              runForwarder();
              copy.state().setProblem(Source.DISK, "");
              appendGroup();
            },
            error -> {
              appending = false;
              copy.state().setProblem(Source.DISK, "the last write to the log failed: " + error);
              failPendingWrites(ErrorCode.UNAVAILABLE);
            });
  }

  private void runForwarder() {
    if (forwarder != null) {
      forwarder.run();
    }
  }

  /** A group ends before a repeated batch id, so every check sees its batch in the index. */
  private List<LogRecord> sequenceGroup() {
    List<LogRecord> group = new ArrayList<>();
    Set<String> batchIds = new HashSet<>();
    SitePosition tail = index.getTail();
    long size = 0;
    while (!unsequenced.isEmpty()
        && size < copy.settings().log().groupBytes()
        && !batchIds.contains(unsequenced.element().request.batchId())) {
      Write write = unsequenced.remove();
      write.record = findRepeatedRecord(write.request);
      write.duplicate = write.record != null;
      if (write.duplicate) {
        continue;
      }
      try {
        LogRecord record = createRecord(write.request, tail);
        write.record = record.header();
        tail = record.header().position();
        size += record.getPayloadSize();
        group.add(record);
        batchIds.add(write.request.batchId());
      } catch (BordermineException e) {
        write.refusal = e;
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

  private LogRecord createRecord(WriteRequest request, SitePosition tail) {
    var stamp =
        new RecordHeader.Stamp(
            copy.runtime().loop().currentTimeMillis(), copy.runtime().random().nextLong());
    if (request instanceof WriteRequest.Insert(var batchId, var batch, var epochDay)) {
      return new LogRecord(
          RecordHeader.createInsert(tail, stamp, batchId, epochDay.getAsInt(), batch.summary()),
          batch.payload());
    }
    RecordHeader insert = index.findInsert(request.batchId());
    if (insert == null) {
      throw new BordermineException(
          ErrorCode.NOT_FOUND,
          "site " + copy.settings().getSite() + " has no batch " + request.batchId());
    }
    return new LogRecord(insert.createExpiry(tail, stamp), null);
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
