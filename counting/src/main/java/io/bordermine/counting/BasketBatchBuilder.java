package io.bordermine.counting;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Builds a {@link BasketBatch}. A repeated item counts once, and an empty basket is dropped. */
public final class BasketBatchBuilder {
  private final List<String> names = new ArrayList<>();
  private final BatchLimits limits;
  private ByteStringIndex codes = new ByteStringIndex();

  /** For each code, the 1-based number of the last basket that contains it. */
  private int[] lastBaskets = new int[64];

  private int[] offsets = new int[64];
  private int[] items = new int[256];
  private int basketCount;
  private int itemCount;

  public BasketBatchBuilder() {
    this(BatchLimits.NONE);
  }

  /** Creates a builder whose methods throw {@code LIMIT_EXCEEDED} beyond {@code limits}. */
  public BasketBatchBuilder(BatchLimits limits) {
    this.limits = limits;
  }

  /**
   * Adds an item to the current basket.
   *
   * @throws BordermineException if the name has an unpaired surrogate
   */
  public void addItem(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    int code = encodeItem(bytes, 0, bytes.length);
    if (!names.get(code).equals(name)) {
      throw createEncodingError();
    }
    addCode(code);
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
            names.toArray(new String[0]),
            Arrays.copyOf(offsets, basketCount + 1),
            Arrays.copyOf(items, itemCount));
    Arrays.fill(lastBaskets, 0, names.size(), 0);
    names.clear();
    codes = new ByteStringIndex();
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
    codes.findKeys(bytes, delimiters, count, results);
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
    limits.checkNewItem(length, names.size() + 1);
    String name = new String(bytes, offset, length, UTF_8);
    // Malformed bytes decode to U+FFFD, which may also be a part of a valid name.
    if (name.indexOf(0xFFFD) >= 0
        && !UTF_8.encode(name).equals(ByteBuffer.wrap(bytes, offset, length))) {
      throw createEncodingError();
    }
    codes.addKey(bytes, offset, length);
    names.add(name);
    lastBaskets = IntArrays.grow(lastBaskets, names.size());
    return names.size() - 1;
  }

  private static BordermineException createEncodingError() {
    return new BordermineException(ErrorCode.INVALID_ARGUMENT, "an item is not valid UTF-8");
  }
}
