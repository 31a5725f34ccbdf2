package io.bordermine.site.replication;

import com.google.protobuf.UnsafeByteOperations;
import io.bordermine.site.log.LogSettings;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.format.LogBase;
import io.bordermine.site.log.format.LogRecord;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.replication.wire.EncodedRecord;
import io.bordermine.site.replication.wire.Transfer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Moves records between the log and messages, in either role. Runs in the disk queue. */
final class RecordTransfer {
  private final LogStore store;
  private final LogIndex index;
  private final int groupBytes;
  private final long retentionMillis;
  private final Appender appender;

  /** Makes records durable in the store. */
  interface Appender {
    void appendRecords(List<LogRecord> records) throws IOException;
  }

  /** A record that may never have reached the other copy is corrupt. */
  static final class UncommittedCorruptionException extends IOException {
    final long sequence;

    UncommittedCorruptionException(long sequence) {
      super("uncommitted record " + sequence + " is corrupt");
      this.sequence = sequence;
    }
  }

  RecordTransfer(LogStore store, LogSettings settings, Appender appender) {
    this.appender = appender;
    this.store = store;
    index = store.getIndex();
    groupBytes = settings.groupBytes();
    retentionMillis = settings.retention().toMillis();
  }

  /** Reads the repairs that {@code received} asks for and, unless it is 0, from a sequence on. */
  Transfer readTransfer(Transfer received, long firstSequence) throws IOException {
    return readTransfer(received, firstSequence, index.getTail().sequence());
  }

  /** Reads like {@link #readTransfer(Transfer, long)}, but no record beyond {@code maxSequence}. */
  Transfer readTransfer(Transfer received, long firstSequence, long maxSequence)
      throws IOException {
    Transfer.Builder transfer = Transfer.newBuilder();
    long lastSequence = firstSequence > 0 ? maxSequence : Long.MIN_VALUE;
    int size = 0;
    LogBase base = index.getBase();
    if (firstSequence <= base.getSequence() && base.getSequence() <= lastSequence) {
      transfer.setBase(UnsafeByteOperations.unsafeWrap(base.toBytes()));
    }
    for (long sequence = Math.max(firstSequence, base.getSequence() + 1);
        sequence <= lastSequence && size < groupBytes;
        sequence++) {
      LogRecord record = store.readRecord(sequence);
      if (record.header().isInsert()
          && record.payload() == null
          && index.findExpiry(sequence) == null
          && sequence > index.getCommitted().sequence()) {
        throw new UncommittedCorruptionException(sequence);
      }
      EncodedRecord encoded = encodeRecord(record);
      transfer.addRecords(encoded);
      size += encoded.getSerializedSize();
    }
    for (long sequence : received.getMissingPayloadsList()) {
      if (size < groupBytes && index.hasPayload(sequence)) {
        EncodedRecord encoded = encodeRecord(store.readRecord(sequence));
        transfer.addRepairs(encoded);
        size += encoded.getSerializedSize();
      }
    }
    return transfer.addAllMissingPayloads(index.getMissingPayloads()).build();
  }

  /**
   * Makes the other copy's durable records durable here too, which commits them. Returns false, and
   * writes nothing, if the log lacks the predecessor of the first.
   */
  boolean applyTransfer(Transfer transfer) throws IOException {
    if (!transfer.getBase().isEmpty()) {
      adoptBase(parseBase(transfer));
    }
    List<LogRecord> additions = new ArrayList<>();
    RecordId last = null;
    for (EncodedRecord encoded : transfer.getRecordsList()) {
      LogRecord record = decodeRecord(encoded);
      RecordId previous = record.header().getPreviousId();
      if (last == null && !index.containsRecord(previous)) {
        return false;
      }
      if (last != null && !last.equals(previous)) {
        throw new IOException("received records break the chain at sequence " + last.sequence());
      }
      last = record.header().getId();
      if (!index.containsRecord(last)) {
        checkReplaceable(last);
        additions.add(record);
      }
    }
    for (EncodedRecord encoded : transfer.getRepairsList()) {
      LogRecord record = decodeRecord(encoded);
      RecordId id = record.header().getId();
      if (record.payload() != null
          && index.containsRecord(id)
          && !index.hasPayload(id.sequence())) {
        additions.addFirst(record);
      }
    }
    if (!additions.isEmpty()) {
      appender.appendRecords(additions);
    }
    if (last != null) {
      index.advanceCommitted(last);
    }
    return true;
  }

  /**
   * Returns the sequence that follows {@code transfer}, which was read from {@code firstSequence}.
   */
  static long getNextSequence(Transfer transfer, long firstSequence) throws IOException {
    return (transfer.getBase().isEmpty() ? firstSequence : parseBase(transfer).getSequence() + 1)
        + transfer.getRecordsCount();
  }

  private static LogBase parseBase(Transfer transfer) throws IOException {
    LogBase base = LogBase.parseFrom(transfer.getBase().toByteArray(), 0);
    if (base == null) {
      throw new IOException("the received base of the log is corrupt");
    }
    return base;
  }

  private void adoptBase(LogBase base) throws IOException {
    RecordId id = RecordId.of(base.position());
    if (index.containsRecord(id)) {
      return;
    }
    checkReplaceable(id);
    // No hash links this log to the base. No dropped record is later than the base, whatever the
    // clocks showed. The margin is for a base from before release 0.5.0.
    long sequence = Math.min(index.getCommitted().sequence(), index.getTail().sequence());
    if (sequence > index.getBase().getSequence()
        && index.getHeader(sequence).stamp().timeMillis() > base.timeMillis() + retentionMillis) {
      throw createHistoryError(sequence);
    }
    store.adoptBase(base);
  }

  /** Throws if adopting {@code id}, which the log lacks, would erase a committed record. */
  void checkReplaceable(RecordId id) throws IOException {
    RecordId committed = index.getCommitted();
    if ((id.sequence() <= committed.sequence() && index.isComplete())
        || (id.sequence() == committed.sequence() && !id.equals(committed))) {
      throw createHistoryError(id.sequence());
    }
  }

  private static IOException createHistoryError(long sequence) {
    return new IOException(
        ("the two copies hold different committed histories at sequence %d; move the data"
                + " directory of the wrong one away")
            .formatted(sequence));
  }

  private static EncodedRecord encodeRecord(LogRecord record) {
    EncodedRecord.Builder encoded =
        EncodedRecord.newBuilder()
            .setCheck(computeCheck(record))
            .setHeader(UnsafeByteOperations.unsafeWrap(record.header().toBytes()));
    if (record.payload() != null) {
      encoded.setPayload(UnsafeByteOperations.unsafeWrap(record.payload()));
    }
    return encoded.build();
  }

  private static LogRecord decodeRecord(EncodedRecord encoded) throws IOException {
    LogRecord record =
        LogRecord.parseFrom(encoded.getHeader().toByteArray(), encoded.getPayload().toByteArray());
    if (encoded.getCheck() != computeCheck(record)) {
      throw new IOException("received record " + record.header().getSequence() + " is corrupt");
    }
    return record;
  }

  private static long computeCheck(LogRecord record) {
    return record.header().getId().chainHash() + record.getPayloadSize();
  }
}
