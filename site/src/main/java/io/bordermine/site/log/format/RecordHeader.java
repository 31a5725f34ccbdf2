package io.bordermine.site.log.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.site.log.wire.RecordFields;
import io.bordermine.site.log.wire.Transition;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * One operation without its baskets. The chain hash is the hash of the encoded header, which
 * includes the previous chain hash and the payload's checksum.
 *
 * @param position the position after the operation
 * @param insertSequence the sequence that inserted the batch
 * @param epochDay the batch's date, in days since 1970-01-01, or {@link #UNDATED}
 * @param fields the default instance in a record of a release before 0.5.0
 */
public record RecordHeader(
    SitePosition position,
    long previousHash,
    long insertSequence,
    Stamp stamp,
    int epochDay,
    BatchSummary summary,
    String batchId,
    RecordFields fields) {
  /** The day of the undated partition. No automatic window reaches it. */
  public static final int UNDATED = Integer.MAX_VALUE;

  private static final int FIXED_SIZE = 8 * Long.BYTES + 4 * Integer.BYTES;

  /** Precedes the size and the bytes of the fields. The batch id's UTF-8 cannot contain it. */
  private static final byte FIELDS_MARKER = (byte) 0xFC;

  /** That size has 16 bits. */
  private static final int MAX_FIELDS_SIZE = 0xFFFF;

  /**
   * What the primary adds to an operation.
   *
   * @param nonce random, so that a repeated write never links to the successors of a torn one
   */
  public record Stamp(long timeMillis, long nonce) {}

  public static RecordHeader createInsert(
      SitePosition previous,
      Stamp stamp,
      String batchId,
      int epochDay,
      BatchSummary summary,
      RecordFields fields) {
    return createHeader(
        previous, previous.sequence() + 1, stamp, epochDay, summary, batchId, fields);
  }

  /** Returns the header that expires this insert, which has {@code basketCount} baskets left. */
  public RecordHeader createExpiry(SitePosition previous, Stamp expiryStamp, int basketCount) {
    return createTransition(previous, expiryStamp, basketCount, RecordFields.getDefaultInstance());
  }

  /** Like {@link #createExpiry}, with the {@link Transition} that {@code expiryFields} name. */
  public RecordHeader createTransition(
      SitePosition previous, Stamp expiryStamp, int basketCount, RecordFields expiryFields) {
    var expired =
        new BatchSummary(
            basketCount,
            summary.contentHash(),
            summary.payloadSize(),
            summary.payloadCrc(),
            ReceiptSummary.NONE);
    return createHeader(
        previous, insertSequence, expiryStamp, epochDay, expired, batchId, expiryFields);
  }

  private static RecordHeader createHeader(
      SitePosition previous,
      long insertSequence,
      Stamp stamp,
      int epochDay,
      BatchSummary summary,
      String batchId,
      RecordFields fields) {
    long sequence = previous.sequence() + 1;
    boolean isInsert = insertSequence == sequence;
    boolean entersWindow = isInsert || fields.getTransition() == Transition.TRANSITION_REINSERT;
    long inserted = previous.insertedBaskets() + (entersWindow ? summary.getChangedCount() : 0);
    long expired =
        previous.expiredBaskets()
            + (entersWindow && summary.receipts().relocation() == null
                ? summary.receipts().getReplacedCount() + summary.receipts().getRemovedCount()
                : summary.basketCount());
    var position = new SitePosition(sequence, 0, inserted, expired);
    return new RecordHeader(
            position,
            previous.chainHash(),
            insertSequence,
            stamp,
            epochDay,
            summary,
            batchId,
            fields)
        .withChainHash();
  }

  private RecordHeader withChainHash() {
    long hash = Checksums.computeHash(toBytes());
    var hashed =
        new SitePosition(
            getSequence(), hash, position.insertedBaskets(), position.expiredBaskets());
    return new RecordHeader(
        hashed, previousHash, insertSequence, stamp, epochDay, summary, batchId, fields);
  }

  public long getSequence() {
    return position.sequence();
  }

  /** Returns the sequence with which the operation was acknowledged, before any relocation. */
  public long getFirstSequence() {
    Relocation relocation = summary.receipts().relocation();
    return relocation == null ? getSequence() : relocation.firstSequence();
  }

  /** Returns the insert whose batch this record expires or relocates, or 0. */
  public long getEndedSequence() {
    Relocation relocation = summary.receipts().relocation();
    if (relocation != null) {
      return relocation.previousSequence();
    }
    return entersWindow() || getTransition() == Transition.TRANSITION_RETAIN ? 0 : insertSequence;
  }

  public Transition getTransition() {
    return fields.getTransition();
  }

  /** Returns whether this is an insert or a reinsertion. */
  public boolean entersWindow() {
    return isInsert() || getTransition() == Transition.TRANSITION_REINSERT;
  }

  public RecordId getId() {
    return RecordId.of(position);
  }

  public RecordId getPreviousId() {
    return new RecordId(getSequence() - 1, previousHash);
  }

  public boolean isInsert() {
    return insertSequence == getSequence();
  }

  public byte[] toBytes() {
    byte[] id = batchId.getBytes(UTF_8);
    ReceiptSummary receipts = summary.receipts();
    byte[] encodedFields = fields.toByteArray();
    if (encodedFields.length > MAX_FIELDS_SIZE) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "the write's record has %d bytes of fields, but the limit is %d"
              .formatted(encodedFields.length, MAX_FIELDS_SIZE));
    }
    int fieldsSize = encodedFields.length == 0 ? 0 : 1 + Short.BYTES + encodedFields.length;
    int size = FIXED_SIZE + id.length + fieldsSize + receipts.getEncodedSize();
    ByteBuffer output = ByteBuffer.allocate(size);
    output
        .putLong(position.sequence())
        .putLong(position.insertedBaskets())
        .putLong(position.expiredBaskets())
        .putLong(previousHash)
        .putLong(insertSequence)
        .putLong(stamp.timeMillis)
        .putLong(stamp.nonce)
        .putInt(epochDay)
        .putInt(summary.basketCount())
        .putLong(summary.contentHash())
        .putInt(summary.payloadSize())
        .putInt(summary.payloadCrc())
        .put(id);
    if (fieldsSize > 0) {
      output.put(FIELDS_MARKER).putShort((short) encodedFields.length).put(encodedFields);
    }
    receipts.writeTo(output);
    return output.array();
  }

  static RecordHeader parseFrom(byte[] bytes, int offset, int length) throws IOException {
    RecordHeader header;
    try {
      header =
          parseVerified(
              ByteBuffer.wrap(bytes, offset, length), Checksums.computeHash(bytes, offset, length));
    } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new IOException("record header of " + length + " bytes is truncated or malformed", e);
    }
    if (header.insertSequence < 1
        || header.insertSequence > header.getSequence()
        || header.summary.payloadSize() < 0) {
      throw new IOException("malformed record header at sequence " + header.getSequence());
    }
    return header;
  }

  private static RecordFields parseFields(ByteBuffer input) {
    if (!input.hasRemaining() || input.get(input.position()) != FIELDS_MARKER) {
      return RecordFields.getDefaultInstance();
    }
    byte[] bytes = new byte[Short.toUnsignedInt(input.position(input.position() + 1).getShort())];
    input.get(bytes);
    try {
      return RecordFields.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e);
    }
  }

  /** Reads all of the heap buffer {@code input} as a header whose {@code chainHash} is known. */
  public static RecordHeader parseVerified(ByteBuffer input, long chainHash) {
    var position = new SitePosition(input.getLong(), chainHash, input.getLong(), input.getLong());
    long previousHash = input.getLong();
    long insertSequence = input.getLong();
    var stamp = new Stamp(input.getLong(), input.getLong());
    int epochDay = input.getInt();
    int basketCount = input.getInt();
    long contentHash = input.getLong();
    int payloadSize = input.getInt();
    int payloadCrc = input.getInt();
    int idStart = input.position();
    int idEnd = idStart;
    while (idEnd < input.limit()
        && input.get(idEnd) != FIELDS_MARKER
        && !ReceiptSummary.isMarker(input.get(idEnd))) {
      idEnd++;
    }
    RecordFields fields = parseFields(input.position(idEnd));
    var receipts = ReceiptSummary.parseFrom(input);
    var summary = new BatchSummary(basketCount, contentHash, payloadSize, payloadCrc, receipts);
    String batchId =
        new String(input.array(), input.arrayOffset() + idStart, idEnd - idStart, UTF_8);
    return new RecordHeader(
        position, previousHash, insertSequence, stamp, epochDay, summary, batchId, fields);
  }
}
