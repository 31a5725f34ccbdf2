package io.bordermine.site.log.format;

import io.bordermine.core.SitePosition;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The last record that a log has dropped. Every batch up to it has expired.
 *
 * @param timeMillis the latest time of any dropped record; before release 0.5.0, that of the last
 * @param lastExpiry the committed record by which those batches had expired; a log that ends before
 *     it is incomplete
 */
public record LogBase(SitePosition position, long timeMillis, RecordId lastExpiry) {
  public static final LogBase ORIGIN = new LogBase(SitePosition.ORIGIN, 0, RecordId.ORIGIN);
  public static final int ENCODED_SIZE = 7 * Long.BYTES + Integer.BYTES;

  private static final int CRC_OFFSET = ENCODED_SIZE - Integer.BYTES;

  public long getSequence() {
    return position.sequence();
  }

  public byte[] toBytes() {
    ByteBuffer output = ByteBuffer.allocate(ENCODED_SIZE);
    output.putLong(position.sequence()).putLong(position.chainHash());
    output.putLong(position.insertedBaskets()).putLong(position.expiredBaskets());
    output.putLong(timeMillis).putLong(lastExpiry.sequence()).putLong(lastExpiry.chainHash());
    return output.putInt(Checksums.computeCrc(output.array(), 0, CRC_OFFSET)).array();
  }

  /** Returns null if the bytes at {@code offset} are truncated or corrupt. */
  public static @Nullable LogBase parseFrom(byte[] bytes, int offset) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    if (bytes.length - offset < ENCODED_SIZE
        || input.getInt(offset + CRC_OFFSET) != Checksums.computeCrc(bytes, offset, CRC_OFFSET)) {
      return null;
    }
    input.position(offset);
    return new LogBase(
        new SitePosition(input.getLong(), input.getLong(), input.getLong(), input.getLong()),
        input.getLong(),
        new RecordId(input.getLong(), input.getLong()));
  }
}
