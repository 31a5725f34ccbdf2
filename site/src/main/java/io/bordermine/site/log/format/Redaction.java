package io.bordermine.site.log.format;

import io.bordermine.counting.BasketBatch;
import io.bordermine.site.batch.BatchCodec;
import io.bordermine.site.batch.BatchContent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * A payload without the items of its erased baskets. Those keep their indexes and ids, so that
 * revisions stay valid. The hash chain covers the original's checksum, so this has its own.
 *
 * @param content an encoded batch, in which a copy of another basket stands for each erased one
 */
public record Redaction(BitSet erasedBaskets, byte[] content) {
  /** No original payload starts with it. */
  private static final int MARKER = -2;

  private static final int SIZE_OFFSET = Integer.BYTES;
  private static final int CRC_OFFSET = 2 * Integer.BYTES;
  private static final int CHECKED_OFFSET = 3 * Integer.BYTES;
  private static final int MIN_SIZE = CHECKED_OFFSET + 3 * Integer.BYTES;

  /** Takes a verified payload, which may be an original. */
  public static Redaction of(byte[] payload) {
    ByteBuffer input = ByteBuffer.wrap(payload);
    if (input.getInt() != MARKER) {
      return new Redaction(new BitSet(), payload);
    }
    input.position(CHECKED_OFFSET + Integer.BYTES);
    BitSet erasedBaskets = new BitSet();
    for (int count = input.getInt(); count > 0; count--) {
      erasedBaskets.set(input.getInt());
    }
    int size = input.getInt();
    return new Redaction(
        erasedBaskets, Arrays.copyOfRange(payload, input.position(), input.position() + size));
  }

  /** Returns the size of an intact redaction of {@code original} at {@code offset}, or 0. */
  static int findSize(BatchSummary original, byte[] bytes, int offset, int maxSize) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    if (maxSize < MIN_SIZE || input.getInt(offset) != MARKER) {
      return 0;
    }
    int size = input.getInt(offset + SIZE_OFFSET);
    boolean intact =
        size >= MIN_SIZE
            && size <= maxSize
            && input.getInt(offset + CHECKED_OFFSET) == original.payloadCrc()
            && input.getInt(offset + CRC_OFFSET)
                == Checksums.computeCrc(bytes, offset + CHECKED_OFFSET, size - CHECKED_OFFSET);
    return intact ? size : 0;
  }

  public boolean containsAll(BitSet baskets) {
    return baskets.stream().allMatch(erasedBaskets::get);
  }

  /** Returns the payload in which {@code baskets} are erased too. */
  public byte[] eraseBaskets(BitSet baskets, BatchSummary original) throws IOException {
    BitSet erased = (BitSet) erasedBaskets.clone();
    erased.or(baskets);
    BatchContent batch = BatchCodec.decodeBatch(content);
    int basketCount = batch.baskets().getBasketCount();
    int keptIndex = erased.nextClearBit(0);
    BasketBatch remaining =
        keptIndex < basketCount
            ? batch
                .baskets()
                .selectBaskets(
                    IntStream.range(0, basketCount)
                        .map(index -> erased.get(index) ? keptIndex : index)
                        .toArray())
            : new BasketBatch(
                new String[] {"-"},
                IntStream.rangeClosed(0, basketCount).toArray(),
                new int[basketCount]);
    byte[] encoded =
        BatchCodec.encodeBatch(new BatchContent(remaining, batch.ids(), batch.absentIds()));
    // A scan skips the original size after a corrupt payload, and must not pass the next frame.
    int size =
        Math.max(
            original.payloadSize(),
            MIN_SIZE + Integer.BYTES * erased.cardinality() + encoded.length);
    byte[] payload = new byte[size];
    ByteBuffer output = ByteBuffer.wrap(payload);
    output
        .putInt(MARKER)
        .putInt(size)
        .putInt(0)
        .putInt(original.payloadCrc())
        .putInt(erased.cardinality());
    erased.stream().forEach(output::putInt);
    output.putInt(encoded.length).put(encoded);
    output.putInt(CRC_OFFSET, Checksums.computeCrc(payload, CHECKED_OFFSET, size - CHECKED_OFFSET));
    return payload;
  }
}
