package io.bordermine.site.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.SitePosition;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * One operation without its baskets. The chain hash is the hash of the encoded header, which
 * includes the previous chain hash and the payload's checksum.
 *
 * @param position the position after the operation
 * @param insertSequence the sequence that inserted the batch
 * @param epochDay the batch's date, in days since 1970-01-01
 */
public record RecordHeader(
    SitePosition position,
    long previousHash,
    long insertSequence,
    Stamp stamp,
    int epochDay,
    BatchSummary summary,
    String batchId) {
  private static final int FIXED_SIZE = 8 * Long.BYTES + 4 * Integer.BYTES;

  /**
   * What the primary adds to an operation.
   *
   * @param nonce random, so that a repeated write never links to the successors of a torn one
   */
  public record Stamp(long timeMillis, long nonce) {}

  public static RecordHeader createInsert(
      SitePosition previous, Stamp stamp, String batchId, int epochDay, BatchSummary summary) {
    return createHeader(previous, previous.sequence() + 1, stamp, epochDay, summary, batchId);
  }

  /** Returns the header that expires this insert. */
  public RecordHeader createExpiry(SitePosition previous, Stamp expiryStamp) {
    return createHeader(previous, insertSequence, expiryStamp, epochDay, summary, batchId);
  }

  private static RecordHeader createHeader(
      SitePosition previous,
      long insertSequence,
      Stamp stamp,
      int epochDay,
      BatchSummary summary,
      String batchId) {
    long sequence = previous.sequence() + 1;
    boolean isInsert = insertSequence == sequence;
    long inserted = previous.insertedBaskets() + (isInsert ? summary.basketCount() : 0);
    long expired = previous.expiredBaskets() + (isInsert ? 0 : summary.basketCount());
    var position = new SitePosition(sequence, 0, inserted, expired);
    return new RecordHeader(
            position, previous.chainHash(), insertSequence, stamp, epochDay, summary, batchId)
        .withChainHash();
  }

  private RecordHeader withChainHash() {
    long hash = Checksums.computeHash(toBytes());
    var hashed =
        new SitePosition(
            getSequence(), hash, position.insertedBaskets(), position.expiredBaskets());
    return new RecordHeader(
        hashed, previousHash, insertSequence, stamp, epochDay, summary, batchId);
  }

  public long getSequence() {
    return position.sequence();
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
    return ByteBuffer.allocate(FIXED_SIZE + id.length)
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
        .put(id)
        .array();
  }

  static RecordHeader parseFrom(byte[] bytes, int offset, int length) throws IOException {
    if (length < FIXED_SIZE) {
      throw new IOException("record header has " + length + " bytes, minimum " + FIXED_SIZE);
    }
    ByteBuffer input = ByteBuffer.wrap(bytes, offset, length);
    var header =
        new RecordHeader(
            new SitePosition(input.getLong(), 0, input.getLong(), input.getLong()),
            input.getLong(),
            input.getLong(),
            new Stamp(input.getLong(), input.getLong()),
            input.getInt(),
            new BatchSummary(input.getInt(), input.getLong(), input.getInt(), input.getInt()),
            new String(bytes, offset + FIXED_SIZE, length - FIXED_SIZE, UTF_8));
    if (header.insertSequence < 1
        || header.insertSequence > header.getSequence()
        || header.summary.payloadSize() < 0) {
      throw new IOException("malformed record header at sequence " + header.getSequence());
    }
    return header.withChainHash();
  }
}
