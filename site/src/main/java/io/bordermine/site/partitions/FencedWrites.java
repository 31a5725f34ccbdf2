package io.bordermine.site.partitions;

import io.bordermine.core.BordermineException;
import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.wire.Origin;
import io.bordermine.site.partitions.FenceHistory.Kind;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which later writes each kind of request could undo, and adds each request to the {@link
 * FenceHistory}. A request without a fence is never refused here.
 */
record FencedWrites(PartitionLog log, FenceHistory history) {
  interface Write<T> {
    T runWrite() throws IOException;
  }

  /** Executes an insert with {@code options}. */
  interface InsertExecutor {
    Execution executeInsert(InsertOptions options) throws IOException;
  }

  /** {@code hashes} are the request's, by the id fields of its date, or null without ids. */
  record Execution(WriteResult result, @Nullable BasketHashes hashes) {}

  /**
   * {@code ranges} are the dates that the insert and its parts write to, and {@code hashes} those
   * of its body.
   */
  void checkInsert(
      @Nullable Fence fence,
      List<DayRange> ranges,
      InsertOptions options,
      @Nullable BasketHashes hashes,
      InsertExecutor executor)
      throws IOException {
    if (fence == null) {
      return;
    }
    for (DayRange range : ranges) {
      history.checkNoEvent(fence, Kind.REMOVAL, range);
      List<RecordHeader> expired = listExpiredBatches(fence, range);
      if (options.mode() == InsertOptions.Mode.REPLACE_DATES) {
        history.checkNoEvent(fence, Kind.CONFIRMATION, range);
        checkCondition(
            expired.isEmpty()
                && log.streamBatches(range)
                    .filter(log.index::isActive)
                    .noneMatch(insert -> isChangedSince(fence, insert)));
      } else if ((options.mode() == InsertOptions.Mode.REPLACE_RECEIPTS || options.reinstates())
          && (log.getSequence() != fence.sequence()
              || history.hasEvent(fence, Kind.CONFIRMATION, range))) {
        // Tills may keep adding and repeating other receipts of the date.
        Execution preview = executor.executeInsert(options.asDryRun());
        checkCondition(
            preview.result.receipts().revisions().stream()
                .noneMatch(revision -> isLaterThan(fence, revision.insertSequence())));
        if (preview.hashes != null) {
          history.checkReceipts(fence, range.firstDay(), preview.hashes);
          checkExpiredReceipts(expired, preview.hashes, options.idFields());
        }
      } else if (options.load() != null && hashes != null) {
        checkExpiredReceipts(expired, hashes, options.idFields());
      }
    }
  }

  /**
   * Returns the inserts of tills in {@code range} that have left the window since {@code fence}.
   * They are no events, because tills may expire as often as they insert.
   */
  private List<RecordHeader> listExpiredBatches(Fence fence, DayRange range) {
    checkCondition(fence.sequence() >= log.index.getBase().position().sequence());
    List<RecordHeader> inserts = new ArrayList<>();
    for (long sequence = log.index.getTail().sequence(); sequence > fence.sequence(); sequence--) {
      RecordHeader record = log.index.getHeader(sequence);
      if (!record.entersWindow() && range.containsDay(record.epochDay())) {
        inserts.add(
            log.index
                .findHeader(record.insertSequence())
                .orElseThrow(FenceHistory::createConflictError));
      }
    }
    inserts.removeIf(insert -> insert.fields().getOrigin() == Origin.ORIGIN_LOAD);
    return inserts;
  }

  /** Throws if {@code request} may store a receipt of an {@code expired} batch again. */
  private void checkExpiredReceipts(
      List<RecordHeader> expired, BasketHashes request, IdFields requestFields) throws IOException {
    if (expired.isEmpty()) {
      return;
    }
    LongSet keys = new LongOpenHashSet(request.keys().keys());
    keys.remove(BasketHashes.NO_ID);
    for (RecordHeader insert : expired) {
      if (Partition.hasIds(insert)) {
        IdFields fields = log.getApproximatePartition(insert.epochDay()).getIdFields(insert);
        BasketHashes hashes =
            log.store.readHashes(insert.getSequence(), fields.orElse(requestFields));
        // Without names, the order of several values is unknown.
        checkCondition(
            hashes != null
                && (fields.isStated() || requestFields.size() <= 1)
                && LongStream.of(hashes.keys().keys()).noneMatch(keys::contains));
      }
    }
  }

  /** Uses only the history, so any thread may call it. */
  void recordInsert(
      @Nullable Fence fence, List<DayRange> ranges, InsertOptions options, Execution execution) {
    WriteResult result = execution.result;
    BasketHashes hashes = execution.hashes;
    boolean confirms =
        result.duplicate()
            || result.receipts().skippedCount() > 0
            || (hashes != null && hashes.absentKeys().keys().length > 0);
    for (DayRange range : ranges) {
      if (options.mode() != InsertOptions.Mode.REPLACE_DATES) {
        if (confirms) {
          history.addConfirmation(range, fence, hashes);
        }
      } else if (!options.dryRun()) {
        history.addEvent(Kind.REMOVAL, range, fence);
      } else if (confirms) {
        history.addEvent(Kind.CONFIRMATION, range, fence);
      }
    }
  }

  /** A client reports a skipped input as loaded, without another request. */
  void recordCheck(Map<Integer, LoadAction> actions) {
    actions.forEach((day, action) -> {
      if (action.isSkipped()) {
        history.addEvent(Kind.CONFIRMATION, DayRange.of(day), null);
      }
    });
  }

  void checkBatchExpiry(@Nullable Fence fence, RecordHeader insert, boolean force) {
    if (fence != null) {
      history.checkIssued(fence);
      checkCondition(insert.getFirstSequence() <= fence.sequence());
      // For a till's receipts SharedReceipts decides, so that other tills cause no retries.
      if (force || !Partition.hasIds(insert) || insert.fields().getOrigin() == Origin.ORIGIN_LOAD) {
        history.checkNoEvent(fence, Kind.CONFIRMATION, DayRange.of(insert.epochDay()));
      }
    }
  }

  /** For the batch of a till, {@link #listExpiredBatches} reads the log instead. */
  void recordBatchExpiry(@Nullable Fence fence, RecordHeader insert) {
    if (insert.fields().getOrigin() == Origin.ORIGIN_LOAD) {
      history.addEvent(Kind.REMOVAL, DayRange.of(insert.epochDay()), fence);
    }
  }

  /**
   * An expiry of dates selects no batch after its fence, so it conflicts only with a write that
   * rests on one of the selected {@code sequences}. If there are none, any fence is accepted: an
   * earlier attempt may have expired them, and a new fence would select the later batches too.
   */
  void checkExpiry(@Nullable Fence fence, long[] sequences) {
    if (fence != null && sequences.length > 0) {
      history.checkIssued(fence);
      List<RecordHeader> inserts = LongStream.of(sequences).mapToObj(log.index::getHeader).toList();
      checkCondition(inserts.stream().noneMatch(insert -> isChangedSince(fence, insert)));
      for (int day : inserts.stream().mapToInt(RecordHeader::epochDay).distinct().toArray()) {
        history.checkNoEvent(fence, Kind.CONFIRMATION, DayRange.of(day));
        history.checkNoEvent(fence, Kind.REMOVAL, DayRange.of(day));
      }
    }
  }

  /**
   * Returns whether an erasure applies to the date on which {@code inserts} have the receipt. Like
   * an expiry, it leaves a date that got the id after its fence. If one insert is older, a timely
   * erasure would have kept the later versions out too.
   */
  boolean selectsErasure(@Nullable Fence fence, List<RecordHeader> inserts) {
    if (fence == null) {
      return true;
    }
    boolean hasEarlierInsert =
        inserts.stream().anyMatch(insert -> insert.getFirstSequence() <= fence.sequence());
    if (hasEarlierInsert) {
      history.checkIssued(fence);
    }
    return hasEarlierInsert;
  }

  /** The reply has promised that the baskets of {@code range} count again. */
  void recordReinsertion(DayRange range) {
    history.addEvent(Kind.CONFIRMATION, range, null);
  }

  /**
   * Runs {@code write}, unless another attempt of it was refused. Its client has then been told
   * that nothing changed. {@code request} tells apart the writes that share the fence.
   */
  <T> T runUnlessRefused(@Nullable Fence fence, Object request, Write<T> write) throws IOException {
    if (fence == null) {
      return write.runWrite();
    }
    history.checkNoRefusal(fence, request);
    try {
      return write.runWrite();
    } catch (BordermineException e) {
      if (e.getCode().getHttpStatus() < 500) {
        history.addRefusal(fence, request);
      }
      throw e;
    }
  }

  void checkPurge(Fence fence, DayRange range) {
    history.checkIssued(fence);
    checkCondition(
        LongStream.of(
                log.index.findRetainedInserts(range.firstDay(), range.lastDay(), Integer.MAX_VALUE))
            .mapToObj(log.index::findRetention)
            .allMatch(retain -> retain == null || retain.getSequence() <= fence.sequence()));
  }

  void checkAdoption(@Nullable Fence fence, DayRange range) {
    if (fence != null) {
      history.checkNoEvent(fence, Kind.ADOPTION, range);
    }
  }

  private boolean isLaterThan(Fence fence, long insertSequence) {
    return log.index.getHeader(insertSequence).getFirstSequence() > fence.sequence();
  }

  private boolean isChangedSince(Fence fence, RecordHeader insert) {
    long sequence = insert.getSequence();
    return insert.getFirstSequence() > fence.sequence()
        || log.index.countRevisionsBefore(sequence, Long.MAX_VALUE)
            > log.index.countRevisionsBefore(sequence, fence.sequence() + 1);
  }

  private static void checkCondition(boolean isUnaffected) {
    if (!isUnaffected) {
      throw FenceHistory.createConflictError();
    }
  }
}
