package io.bordermine.counting;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Builds a {@link BasketBatch}. A repeated item counts once, and an empty basket is dropped. */
public final class BasketBatchBuilder {
  private final List<String> names = new ArrayList<>();
  private final Object2IntOpenHashMap<String> codesByName = new Object2IntOpenHashMap<>();
  private final ByteStringMap codesByBytes = new ByteStringMap();

  /** For each code, the 1-based number of the last basket that contains it. */
  private int[] lastBaskets = new int[64];

  private int[] offsets = new int[64];
  private int[] items = new int[256];
  private int basketCount;
  private int itemCount;

  /** Adds an item to the current basket. */
  public void addItem(String name) {
    addCode(encodeName(name));
  }

  /**
   * Adds an item, given in UTF-8, to the current basket.
   *
   * @throws BordermineException if the bytes are not valid UTF-8
   */
  public void addItem(byte[] bytes, int offset, int length) {
    int code = codesByBytes.get(bytes, offset, length);
    addCode(code >= 0 ? code : encodeBytes(bytes, offset, length));
  }

  /** Completes the current basket, unless it is empty. */
  public void endBasket() {
    if (itemCount > offsets[basketCount]) {
      offsets = IntArrays.grow(offsets, basketCount + 2);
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

  /** Completes the current basket and returns all baskets. */
  public BasketBatch build() {
    endBasket();
    return new BasketBatch(
        names.toArray(new String[0]),
        Arrays.copyOf(offsets, basketCount + 1),
        Arrays.copyOf(items, itemCount));
  }

  private void addCode(int code) {
    if (itemCount == items.length) {
      items = IntArrays.grow(items, itemCount + 1);
    }
    items[itemCount] = code;
    itemCount += (lastBaskets[code] - basketCount - 1) >>> 31;
    lastBaskets[code] = basketCount + 1;
  }

  private int encodeBytes(byte[] bytes, int offset, int length) {
    try {
      int code =
          encodeName(UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, offset, length)).toString());
      codesByBytes.put(bytes, offset, length, code);
      return code;
    } catch (CharacterCodingException e) {
      throw new BordermineException(ErrorCode.INVALID_ARGUMENT, "an item is not valid UTF-8");
    }
  }

  private int encodeName(String name) {
    int code = codesByName.getOrDefault(name, names.size());
    if (code == names.size()) {
      codesByName.put(name, code);
      names.add(name);
      lastBaskets = IntArrays.grow(lastBaskets, names.size());
    }
    return code;
  }
}
