package io.bordermine.site.log.format;

import io.bordermine.core.Digests;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.zip.CRC32C;

/** The checksum and the hash of the stored formats. */
public final class Checksums {
  private static final ThreadLocal<MessageDigest> DIGESTS =
      ThreadLocal.withInitial(Digests::createSha256);

  private Checksums() {}

  public static int computeCrc(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  /** Returns the first 64 bits of SHA-256. */
  public static long computeHash(byte[] bytes) {
    return computeHash(bytes, 0, bytes.length);
  }

  public static long computeHash(byte[] bytes, int offset, int length) {
    MessageDigest digest = DIGESTS.get();
    digest.update(bytes, offset, length);
    return ByteBuffer.wrap(digest.digest()).getLong();
  }
}
