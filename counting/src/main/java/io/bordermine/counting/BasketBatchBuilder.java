package io.bordermine.counting;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Builds a {@link BasketBatch}. A repeated item counts once, and an empty basket is dropped. */
public final class BasketBatchBuilder {
  /** Filling a {@link NumberCache} pays off only if names repeat this often. */
  private static final int MIN_ITEMS_PER_CACHED_NAME = 4;

  /** With new names this frequent, a lookup that also adds them is faster. */
  private static final int MAX_ITEMS_PER_NEW_NAME = 8;

  private final BatchLimits limits;
  private final ByteStringIndex codes;
  private @Nullable NumberCache numberCache;
  private int numberCount;
  private @Nullable AmountsBuilder amounts;
  private byte[] nameBytes;
  private int[] nameOffsets;
  private int nameCount;

  /** The name count at the start of the last {@link #findCodes}. */
  private int previousNameCount;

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
   * Adds an item to the current basket, and returns its code for {@link #addCode}.
   *
   * @throws BordermineException if the name has an unpaired surrogate
   */
  public int addItem(String name) {
    byte[] bytes = encodeName(name);
    return addItem(bytes, 0, bytes.length);
  }

  /** Also adds {@code amount} to the item's. Either all items of a basket have one, or none. */
  public void addItem(String name, long amount) {
    int code = encodeItem(name);
    int previousCount = itemCount;
    addCode(code);
    amounts = amounts == null ? new AmountsBuilder() : amounts;
    amounts.addAmount(basketCount, code, itemCount > previousCount, itemCount, amount);
  }

  /**
   * Adds an item, given in UTF-8, to the current basket, and returns its code.
   *
   * @throws BordermineException if the bytes are not valid UTF-8
   */
  public int addItem(byte[] bytes, int offset, int length) {
    int code = encodeItem(bytes, offset, length);
    if (numberCache != null) {
      numberCache.putCode(bytes, offset, length, code);
    }
    addCode(code);
    return code;
  }

  /** Returns the code of {@code name} without adding it to a basket. Codes count up from 0. */
  public int encodeItem(String name) {
    byte[] bytes = encodeName(name);
    return encodeItem(bytes, 0, bytes.length);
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

  public BatchLimits getLimits() {
    return limits;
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
    return build(-1);
  }

  /**
   * Also keeps the dictionary if it has at most {@code maxKeptBytes} of names. The next batch is
   * then built faster, but lists these names even if none of its baskets has them.
   */
  public BasketBatch build(int maxKeptBytes) {
    endBasket();
    BasketBatch batch =
        new BasketBatch(
            new PackedNames(
                Arrays.copyOf(nameBytes, nameOffsets[nameCount]),
                Arrays.copyOf(nameOffsets, nameCount + 1)),
            Arrays.copyOf(offsets, basketCount + 1),
            Arrays.copyOf(items, itemCount),
            BasketTags.NONE,
            amounts == null ? null : amounts.buildAmounts(itemCount));
    amounts = null;
    Arrays.fill(lastBaskets, 0, nameCount, 0);
    if (nameOffsets[nameCount] > maxKeptBytes) {
      nameCount = 0;
      numberCount = 0;
      codes.clear();
      numberCache = null;
    }
    basketCount = 0;
    itemCount = 0;
    return batch;
  }

  /**
   * Looks up many items faster than {@link #addItem} does. Item {@code i} lies between the offsets
   * {@code delimiters[i]} and {@code delimiters[i + 1]}. Its result is a code for {@link
   * #addCodes}, or -1 if it needs {@code addItem}. New names may receive codes, so all items must
   * be added.
   */
  public void findCodes(byte[] bytes, int[] delimiters, int count, int[] results) {
    if (numberCount < nameCount - nameCount / 16) {
      numberCache = null;
    } else if (numberCache == null && itemCount > MIN_ITEMS_PER_CACHED_NAME * nameCount) {
      numberCache = new NumberCache();
    }
    boolean expectsNewNames =
        nameCount == 0 || MAX_ITEMS_PER_NEW_NAME * (nameCount - previousNameCount) > count;
    previousNameCount = nameCount;
    if (numberCache != null) {
      numberCache.findCodes(bytes, delimiters, count, results);
    } else if (expectsNewNames && permitsPackedNames(count)) {
      codes.findOrAddKeys(bytes, delimiters, 1, count, results);
      appendPackedNames();
    } else {
      codes.findKeys(bytes, delimiters, 1, count, results);
    }
    items = IntArrays.grow(items, itemCount + count);
    offsets = IntArrays.grow(offsets, basketCount + count + 2);
  }

  /**
   * Adds the results of the last {@link #findCodes} from {@code start}, and completes the basket
   * after each whose element of {@code basketEnds} is 1. Returns {@code end}, or the index of the
   * first that needs {@link #addItem}.
   */
  public int addCodes(int[] itemCodes, byte[] basketEnds, int start, int end) {
    int size = itemCount;
    int basket = basketCount + 1;
    // Only endBasket reports a basket above the limit.
    int allowedCount = limits.maxBasketItems() - (size - offsets[basket - 1]);
    int stop = start + Math.min(end - start, allowedCount);
    int index = start;
    for (; index < stop; index++) {
      int code = itemCodes[index];
      if (code < 0 || lastBaskets[code] == basket) {
        break;
      }
      lastBaskets[code] = basket;
      items[size++] = code;
      offsets[basket] = size;
      basket += basketEnds[index];
    }
    itemCount = size;
    basketCount = basket - 1;
    return index;
  }

  /** Only {@link #addItem} reports a name above a limit, because its caller knows the line. */
  private boolean permitsPackedNames(int count) {
    return limits.maxItemBytes() >= ByteStringIndex.MAX_PACKED_LENGTH
        && count <= limits.maxDistinctItems() - nameCount;
  }

  private void appendPackedNames() {
    int endCode = codes.size();
    reserveNames(endCode - nameCount, 2 * Long.BYTES * (endCode - nameCount));
    for (int code = nameCount; code < endCode; code++) {
      int start = nameOffsets[code];
      completeName(start, codes.unpackKey(code, nameBytes, start));
    }
  }

  private void reserveNames(int count, int byteCount) {
    nameBytes = ByteArrays.grow(nameBytes, nameOffsets[nameCount] + byteCount);
    if (nameCount + count > lastBaskets.length) {
      lastBaskets = IntArrays.grow(lastBaskets, nameCount + count);
      nameOffsets = Arrays.copyOf(nameOffsets, lastBaskets.length + 1);
    }
  }

  private int completeName(int start, int length) {
    numberCount += NumberCache.parseNumber(nameBytes, start, length) >= 0 ? 1 : 0;
    nameOffsets[nameCount + 1] = start + length;
    return nameCount++;
  }

  /** Adds an item again. Its {@code code} is valid until {@link #build}. */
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
    reserveNames(1, length);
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
    return completeName(start, length);
  }

  private static byte[] encodeName(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    for (byte value : bytes) {
      // An unpaired surrogate is encoded as '?'.
      if (value == '?') {
        if (!new String(bytes, UTF_8).equals(name)) {
          throw createEncodingError();
        }
        break;
      }
    }
    return bytes;
  }

  private static BordermineException createEncodingError() {
    return new BordermineException(ErrorCode.INVALID_ARGUMENT, "an item is not valid UTF-8");
  }
}
