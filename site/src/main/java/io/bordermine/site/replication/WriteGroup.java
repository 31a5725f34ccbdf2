package io.bordermine.site.replication;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.site.log.EncodedBatch;
import io.bordermine.site.log.InsertCondition;
import io.bordermine.site.log.InsertOptions;
import io.bordermine.site.log.LogRecord;
import io.bordermine.site.log.ReceiptIndex;
import io.bordermine.site.log.RecordHeader;
import io.bordermine.site.log.SharedReceipts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * New writes that share one sync. It is filled on the event loop and appended in the disk queue,
 * where checking receipts may read the log.
 */
final class WriteGroup {
  private final Copy copy;
  private final ReceiptIndex receipts;
  private final List<Member> members = new ArrayList<>();
  private final Set<String> batchIds = new HashSet<>();
  private final Set<String> expiredBatchIds = new HashSet<>();
  private final List<String> insertedBatchIds = new ArrayList<>();
  private final long timeMillis;
  private SitePosition tail;
  private long payloadBytes;
  private boolean hasExpiry;
  private boolean hasInsertWithIds;
  private boolean hasInsertWithoutIds;
  private boolean hasRevision;

  /** Creates the record that follows {@link #tail}, or throws the write's refusal. */
  private interface RecordFactory {
    LogRecord createRecord() throws IOException;
  }

  private record Member(
      RecordFactory factory,
      Consumer<RecordHeader> onRecord,
      Consumer<BordermineException> onRefusal) {}

  WriteGroup(Copy copy, ReceiptIndex receipts) {
    this.copy = copy;
    this.receipts = receipts;
    tail = copy.getIndex().getTail();
    // A node without a stored clock reading trusts the time of the last record.
    timeMillis = copy.clocks().computeMedianMillis();
  }

  boolean isEmpty() {
    return members.isEmpty();
  }

  /** Returns false if the group is full, or if {@code request} must see a member in the log. */
  boolean canAdd(WriteRequest request) {
    boolean dependsOnMembers =
        hasRevision
            || batchIds.contains(request.batchId())
            || switch (request) {
              case WriteRequest.Insert insert ->
                  isRevision(insert)
                      || (insert.batch().hashes() != null && (hasExpiry || hasInsertWithoutIds));
              case WriteRequest.Expiry expiry -> !expiry.force() && hasInsertWithIds;
              case WriteRequest.Relocation _ -> true;
              case WriteRequest.ReadBarrier _ -> false;
            };
    return isEmpty() || (!dependsOnMembers && payloadBytes < copy.settings().log().groupBytes());
  }

  private static boolean isRevision(WriteRequest.Insert insert) {
    return insert.options().mode() != InsertOptions.Mode.ADD;
  }

  /**
   * Adds a write that repeats no record. {@link #appendRecords} later reports its outcome.
   *
   * @throws BordermineException if its date is refused, or if it expires an unknown batch
   */
  void addWrite(
      WriteRequest request,
      Consumer<RecordHeader> onRecord,
      Consumer<BordermineException> onRefusal) {
    var stamp = new RecordHeader.Stamp(timeMillis, copy.runtime().random().nextLong());
    RecordFactory factory;
    if (request instanceof WriteRequest.Insert insert) {
      int epochDay = insert.epochDay().getAsInt();
      factory = () -> createInsert(insert, epochDay, stamp);
      payloadBytes += insert.batch().payload().length;
      hasRevision |= isRevision(insert);
      hasInsertWithIds |= insert.batch().hashes() != null;
      hasInsertWithoutIds |= insert.batch().hashes() == null;
    } else if (request instanceof WriteRequest.Relocation relocation) {
      factory = () -> createRelocation(relocation, stamp);
      hasRevision = true;
    } else {
      RecordHeader insert = copy.getIndex().findInsert(request.batchId());
      if (insert == null) {
        throw new BordermineException(
            ErrorCode.NOT_FOUND,
            "site " + copy.settings().getSite() + " has no batch " + request.batchId());
      }
      factory = () -> createExpiry((WriteRequest.Expiry) request, insert, stamp);
      hasExpiry = true;
    }
    batchIds.add(request.batchId());
    members.add(new Member(factory, onRecord, onRefusal));
  }

  /** Makes the records durable, and returns the callbacks that the event loop must run. */
  List<Runnable> appendRecords() throws IOException {
    List<LogRecord> records = new ArrayList<>();
    List<Runnable> callbacks = new ArrayList<>();
    receipts.startGroup(tail);
    for (Member member : members) {
      try {
        LogRecord record = member.factory.createRecord();
        records.add(record);
        tail = record.header().position();
        callbacks.add(() -> member.onRecord.accept(record.header()));
      } catch (BordermineException e) {
        callbacks.add(() -> member.onRefusal.accept(e));
      }
    }
    copy.store().appendRecords(records);
    receipts.finishGroup(tail, timeMillis);
    return callbacks;
  }

  private LogRecord createInsert(WriteRequest.Insert insert, int epochDay, RecordHeader.Stamp stamp)
      throws IOException {
    InsertCondition condition = insert.options().condition();
    if (condition != null) {
      condition.checkLog(copy.getIndex(), insertedBatchIds);
    }
    EncodedBatch batch =
        receipts.resolveBatch(
            insert.batchId(), insert.batch(), epochDay, insert.options(), timeMillis);
    var header =
        RecordHeader.createInsert(tail, stamp, insert.batchId(), epochDay, batch.summary());
    receipts.addInsert(header, batch.hashes());
    insertedBatchIds.add(insert.batchId());
    return new LogRecord(header, batch.payload());
  }

  private LogRecord createRelocation(WriteRequest.Relocation request, RecordHeader.Stamp stamp)
      throws IOException {
    EncodedBatch batch = copy.store().prepareRelocation(request.insertSequence());
    if (batch == null) {
      throw new BordermineException(
          ErrorCode.BATCH_CONFLICT, "record " + request.insertSequence() + " cannot be relocated");
    }
    RecordHeader insert = copy.getIndex().getHeader(request.insertSequence());
    var header =
        RecordHeader.createInsert(
            tail, stamp, insert.batchId(), insert.epochDay(), batch.summary());
    receipts.addRelocation(header);
    return new LogRecord(header, batch.payload());
  }

  private LogRecord createExpiry(
      WriteRequest.Expiry request, RecordHeader insert, RecordHeader.Stamp stamp)
      throws IOException {
    if (!request.force()) {
      new SharedReceipts(copy.store())
          .checkExpiry(
              insert,
              other ->
                  expiredBatchIds.contains(other.batchId())
                      || request.ignoresBatch(other.batchId()));
    }
    expiredBatchIds.add(insert.batchId());
    var header = insert.createExpiry(tail, stamp, copy.getIndex().countRemainingBaskets(insert));
    receipts.addExpiry(insert);
    return new LogRecord(header, null);
  }
}
