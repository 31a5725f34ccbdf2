package io.bordermine.counting;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Builds a {@link BasketBatch}. A repeated item counts once, and an empty basket is dropped. */
public final class BasketBatchBuilder {
  private final BatchLimits limits;
  private ByteStringIndex codes;
  private byte[] nameBytes;
  private int[] nameOffsets;
  private int nameCount;

  /** For each code, the 1-based number of the last basket that contains it. */
  private int[] lastBaskets;

  private int[] offsets = new int[64];
  private int[] items;
  private int basketCount;
  private int itemCount;

  public BasketBatchBuilder() {
    this(BatchLimits.NONE);
  }

  /** Creates a builder whose methods throw {@code LIMIT_EXCEEDED} beyond {@code limits}. */
  public BasketBatchBuilder(BatchLimits limits) {
    this(limits, 0);
  }

  /** Also reserves space for {@code expectedItemCount} items, of which half are distinct. */
  public BasketBatchBuilder(BatchLimits limits, int expectedItemCount) {
    this.limits = limits;
    int expectedNameCount = expectedItemCount / 2;
    nameBytes = new byte[Long.BYTES * expectedNameCount];
    nameOffsets = new int[expectedNameCount + 1];
    codes = new ByteStringIndex(expectedNameCount);
    lastBaskets = new int[expectedNameCount];
    items = new int[expectedItemCount];
  }

  /**
   * Adds an item to the current basket.
   *
   * @throws BordermineException if the name has an unpaired surrogate
   */
  public void addItem(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    if (!new String(bytes, UTF_8).equals(name)) {
      throw createEncodingError();
    }
    addItem(bytes, 0, bytes.length);
  }

  /**
   * Adds an item, given in UTF-8, to the current basket.
   *
   * @throws BordermineException if the bytes are not valid UTF-8
   */
  public void addItem(byte[] bytes, int offset, int length) {
    addCode(encodeItem(bytes, offset, length));
  }

  /** Completes the current basket, unless it is empty. */
  public void endBasket() {
    if (itemCount > offsets[basketCount]) {
      limits.checkBasket(itemCount - offsets[basketCount]);
      if (basketCount + 1 == offsets.length) {
        offsets = IntArrays.grow(offsets, basketCount + 2);
      }
      offsets[++basketCount] = itemCount;
    }
  }

  /** Returns the number of completed baskets. */
  public int getBasketCount() {
    return basketCount;
  }

  /** Returns the sum of the lengths of all baskets, including the current one. */
  public int getItemCount() {
    return itemCount;
  }

  /** Completes the current basket, returns all baskets and empties the builder. */
  public BasketBatch build() {
    endBasket();
    BasketBatch batch =
        new BasketBatch(
            new PackedNames(
                Arrays.copyOf(nameBytes, nameOffsets[nameCount]),
                Arrays.copyOf(nameOffsets, nameCount + 1)),
            Arrays.copyOf(offsets, basketCount + 1),
            Arrays.copyOf(items, itemCount));
    Arrays.fill(lastBaskets, 0, nameCount, 0);
    nameCount = 0;
    codes = new ByteStringIndex(0);
    basketCount = 0;
    itemCount = 0;
    return batch;
  }

  /**
   * Looks up many items faster than {@link #addItem} does. Item {@code i} lies between the offsets
   * {@code delimiters[i]} and {@code delimiters[i + 1]}. Its result is a code for {@link #addCode},
   * or -1 if it needs {@code addItem}.
   */
  public void findCodes(byte[] bytes, int[] delimiters, int count, int[] results) {
    codes.findKeys(bytes, delimiters, 1, count, results);
  }

  /** Adds the item with a code from {@link #findCodes} to the current basket. */
  public void addCode(int code) {
    if (itemCount == items.length) {
      items = IntArrays.grow(items, itemCount + 1);
    }
    items[itemCount] = code;
    itemCount += (lastBaskets[code] - basketCount - 1) >>> 31;
    lastBaskets[code] = basketCount + 1;
  }

  private int encodeItem(byte[] bytes, int offset, int length) {
    int code = codes.findKey(bytes, offset, length);
    return code >= 0 ? code : addName(bytes, offset, length);
  }

  private int addName(byte[] bytes, int offset, int length) {
    limits.checkNewItem(length, nameCount + 1);
    int start = nameOffsets[nameCount];
    if (start + length > nameBytes.length) {
      nameBytes = ByteArrays.grow(nameBytes, start + length);
    }
    if (nameCount == lastBaskets.length) {
      lastBaskets = IntArrays.grow(lastBaskets, nameCount + 1);
      nameOffsets = Arrays.copyOf(nameOffsets, lastBaskets.length + 1);
    }
    int usedBits = 0;
    for (int index = 0; index < length; index++) {
      nameBytes[start + index] = bytes[offset + index];
      usedBits |= bytes[offset + index];
    }
    // A byte outside ASCII is negative. Malformed bytes do not survive a round trip.
    if (usedBits < 0
        && !UTF_8
            .encode(new String(bytes, offset, length, UTF_8))
            .equals(ByteBuffer.wrap(bytes, offset, length))) {
      throw createEncodingError();
    }
    codes.addKey(bytes, offset, length);
    nameOffsets[nameCount + 1] = start + length;
    return nameCount++;
  }

  private static BordermineException createEncodingError() {
    return new BordermineException(ErrorCode.INVALID_ARGUMENT, "an item is not valid UTF-8");
  }
}
