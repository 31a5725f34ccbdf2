package io.bordermine.site.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.counting.PackedNames;

/**
 * The hashes by which a partition finds receipts: those of the normalized values of each id, in the
 * order of their fields' names.
 *
 * @param keys {@link BasketHashes#NO_ID} for a basket without an id
 * @param paddings the bytes that the normalization has removed from each id, modulo 256; empty if
 *     it has changed none
 * @param valueCount the values of each id; 0 without ids, and {@link #UNEQUAL_COUNTS} if they
 *     differ
 * @param invalidTimeIndex the first id with a time field that has no time, or -1
 * @param timeKinds a bit for each field that has times without an offset, in the order of their
 *     names, and above {@link IdFields#MAX_FIELD_COUNT} bits one for each that has times with one
 */
public record ReceiptKeys(
    long[] keys, byte[] paddings, int valueCount, int invalidTimeIndex, int timeKinds) {
  public static final int UNEQUAL_COUNTS = -1;

  /** Separates the values of an id. */
  public static final char SEPARATOR = '\u001F';

  static final ReceiptKeys NONE = new ReceiptKeys(new long[0], new byte[0], 0, -1, 0);

  public static ReceiptKeys of(PackedNames ids, IdFields fields) {
    return of(ids, BasketHashes.hashIds(ids), fields);
  }

  /** Shares {@code idHashes} if all ids are normalized and in order already. */
  static ReceiptKeys of(PackedNames ids, long[] idHashes, IdFields fields) {
    byte[] bytes = ids.getBytes();
    int[] offsets = ids.getOffsets();
    var normalization = new IdNormalization(fields);
    long[] keys = idHashes;
    byte[] paddings = new byte[0];
    int commonCount = 0;
    int invalidTimeIndex = -1;
    for (int index = 0; index < ids.size(); index++) {
      int start = offsets[index];
      int end = offsets[index + 1];
      if (start == end) {
        continue;
      }
      if (normalization.normalizeId(bytes, start, end)) {
        if (paddings.length == 0) {
          keys = idHashes.clone();
          paddings = new byte[keys.length];
        }
        keys[index] = normalization.computeHash();
        paddings[index] = (byte) (end - start - normalization.getSize());
      }
      if (invalidTimeIndex < 0 && normalization.hasInvalidTime()) {
        invalidTimeIndex = index;
      }
      commonCount = combineCounts(commonCount, normalization.getValueCount());
    }
    return new ReceiptKeys(
        keys, paddings, commonCount, invalidTimeIndex, normalization.getTimeKinds());
  }

  /** Returns the text whose hash is the key of {@code id}. */
  public static String normalizeId(String id, IdFields fields) {
    byte[] bytes = id.getBytes(UTF_8);
    var normalization = new IdNormalization(fields);
    return normalization.normalizeId(bytes, 0, bytes.length) ? normalization.getText() : id;
  }

  /** Returns the key of {@code id} in release 0.5.0, which normalizes a time field like text. */
  public static long computeTextKey(String id, IdFields fields) {
    byte[] bytes = id.getBytes(UTF_8);
    var normalization = new IdNormalization(fields, false);
    return normalization.normalizeId(bytes, 0, bytes.length)
        ? normalization.computeHash()
        : BasketHashes.hashIds(PackedNames.of(new String[] {id}))[0];
  }

  /** Returns the {@link #valueCount} of the ids of two lists together. */
  public static int combineCounts(int first, int second) {
    return first == 0 || first == second ? second : second == 0 ? first : UNEQUAL_COUNTS;
  }

  /**
   * Returns whether a field has a new kind of time where {@code storedKinds} has only the other.
   */
  public boolean hasOtherTimeKind(int storedKinds) {
    int newKinds = timeKinds & ~storedKinds;
    int shift = IdFields.MAX_FIELD_COUNT;
    return ((newKinds << shift | newKinds >>> shift) & storedKinds) != 0;
  }

  /** Tells apart most ids that have one key. */
  public int getPadding(int index) {
    return paddings.length == 0 ? 0 : Byte.toUnsignedInt(paddings[index]);
  }
}
