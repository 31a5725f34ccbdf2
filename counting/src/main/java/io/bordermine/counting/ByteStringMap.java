package io.bordermine.counting;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A map from byte strings to non-negative integers. A key of up to 15 bytes is packed with its
 * length into two words, so a lookup allocates nothing and does not branch on the length.
 */
final class ByteStringMap {
  private static final int MAX_PACKED_LENGTH = 15;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long[] LOW_MASKS = new long[MAX_PACKED_LENGTH + 1];
  private static final long[] HIGH_MASKS = new long[MAX_PACKED_LENGTH + 1];

  // Random multipliers keep any fixed input from colliding. No result depends on them.
  private static final long LOW_MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;
  private static final long HIGH_MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;

  static {
    for (int length = 0; length <= MAX_PACKED_LENGTH; length++) {
      LOW_MASKS[length] = length < 8 ? (1L << 8 * length) - 1 : -1;
      HIGH_MASKS[length] = length < 8 ? 0 : (1L << 8 * (length - 8)) - 1;
    }
  }

  private final Map<ByteBuffer, Integer> longKeys = new HashMap<>();

  /** An open-addressing table of value + 1; 0 marks a free slot. */
  private int[] slots = new int[256];

  /** The two words of each value's key. */
  private long[] keys = new long[128];

  private int packedKeyCount;

  /** Returns the value of the key, or -1. */
  int get(byte[] bytes, int offset, int length) {
    if (length > MAX_PACKED_LENGTH) {
      return longKeys.getOrDefault(ByteBuffer.wrap(bytes, offset, length), -1);
    }
    return slots[findSlot(packLow(bytes, offset, length), packHigh(bytes, offset, length))] - 1;
  }

  /** Adds an absent key. Values must be distinct and small, because they index an array. */
  void put(byte[] bytes, int offset, int length, int value) {
    if (length > MAX_PACKED_LENGTH) {
      longKeys.put(ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + length)), value);
      return;
    }
    if (2 * value >= keys.length) {
      keys = Arrays.copyOf(keys, 4 * value);
    }
    keys[2 * value] = packLow(bytes, offset, length);
    keys[2 * value + 1] = packHigh(bytes, offset, length);
    insertValue(value);
    // A low load factor makes the first probe predictable.
    if (++packedKeyCount > slots.length / 4) {
      int[] oldSlots = slots;
      slots = new int[2 * oldSlots.length];
      for (int slot : oldSlots) {
        if (slot != 0) {
          insertValue(slot - 1);
        }
      }
    }
  }

  private void insertValue(int value) {
    slots[findSlot(keys[2 * value], keys[2 * value + 1])] = value + 1;
  }

  private int findSlot(long low, long high) {
    long hash = low * LOW_MULTIPLIER + high * HIGH_MULTIPLIER;
    int mask = slots.length - 1;
    int index = (int) (((hash ^ hash >>> 32) * 0x9E3779B97F4A7C15L) >>> 34) & mask;
    while (true) {
      int slot = slots[index];
      if (slot == 0 || ((keys[2 * slot - 2] ^ low) | (keys[2 * slot - 1] ^ high)) == 0) {
        return index;
      }
      index = (index + 1) & mask;
    }
  }

  private static long packLow(byte[] bytes, int offset, int length) {
    return readWord(bytes, offset) & LOW_MASKS[length];
  }

  private static long packHigh(byte[] bytes, int offset, int length) {
    return (readWord(bytes, offset + 8) & HIGH_MASKS[length]) | (long) length << 56;
  }

  private static long readWord(byte[] bytes, int offset) {
    if (offset <= bytes.length - 8) {
      return (long) WORDS.get(bytes, offset);
    }
    long word = 0;
    for (int index = bytes.length - 1; index >= offset; index--) {
      word = word << 8 | (bytes[index] & 0xFF);
    }
    return word;
  }
}
