package io.bordermine.site.log.format;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One operation.
 *
 * @param payload null for an expiry, and for an insert whose payload is reclaimed or corrupt
 */
public record LogRecord(RecordHeader header, byte @Nullable [] payload) {
  /** Decodes and verifies a record from the other copy. An empty {@code payload} means none. */
  public static LogRecord parseFrom(byte[] headerBytes, byte[] payload) throws IOException {
    RecordHeader header = RecordHeader.parseFrom(headerBytes, 0, headerBytes.length);
    if (payload.length == 0) {
      return new LogRecord(header, null);
    }
    if (!header.isInsert() || !header.summary().matchesPayload(payload, 0, payload.length)) {
      throw new IOException("payload checksum mismatch at sequence " + header.getSequence());
    }
    return new LogRecord(header, payload);
  }

  public int getPayloadSize() {
    return payload == null ? 0 : payload.length;
  }
}
