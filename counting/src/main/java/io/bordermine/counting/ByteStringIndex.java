package io.bordermine.counting;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Numbers byte strings in insertion order. A key of up to 15 bytes is packed with its length into
 * two words, so its lookup compares no bytes. A longer key is represented by a hash.
 */
final class ByteStringIndex {
  static final int MAX_PACKED_LENGTH = 15;

  private static final long NON_ASCII_BITS = 0x8080808080808080L;
  private static final int MIN_CAPACITY = 64;

  /** A sparser table saves fewer probes than it adds cache misses. */
  private static final int SLOTS_PER_KEY = 2;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long[] LOW_MASKS = new long[MAX_PACKED_LENGTH + 1];
  private static final long[] HIGH_MASKS = new long[MAX_PACKED_LENGTH + 1];

  // Random multipliers keep any fixed input from colliding. No result depends on them.
  private static final long LOW_MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;
  private static final long HIGH_MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;

  static {
    for (int length = 0; length <= MAX_PACKED_LENGTH; length++) {
      LOW_MASKS[length] = length < 8 ? (1L << (8 * length)) - 1 : -1;
      HIGH_MASKS[length] = length < 8 ? 0 : (1L << (8 * (length - 8))) - 1;
    }
  }

  /** The bytes of each key that is too long to pack. */
  private byte[][] longKeys;

  /** The two words of each key. */
  private long[] words;

  /** An open-addressing table of index + 1; 0 marks a free slot. */
  private int[] slots;

  private long[] packedKeys = new long[0];
  private int size;

  ByteStringIndex(int expectedKeyCount) {
    longKeys = new byte[HashCommon.nextPowerOfTwo(Math.max(MIN_CAPACITY, expectedKeyCount))][];
    words = new long[2 * longKeys.length];
    slots = new int[SLOTS_PER_KEY * longKeys.length];
  }

  /** Returns the index of the key, or -1. */
  int findKey(byte[] bytes, int offset, int length) {
    long low = packLow(bytes, offset, length);
    long high = packHigh(bytes, offset, length);
    for (int slot = hashWords(low, high); ; slot++) {
      int index = slots[slot & (slots.length - 1)] - 1;
      if (index < 0) {
        return index;
      }
      if (((words[2 * index] ^ low) | (words[2 * index + 1] ^ high)) == 0
          && (length <= MAX_PACKED_LENGTH
              || Arrays.equals(longKeys[index], 0, length, bytes, offset, offset + length))) {
        return index;
      }
    }
  }

  /**
   * Looks up the keys from {@code delimiters[i] + gap} to {@code delimiters[i + 1]}. Probes once
   * and without a branch, so cache misses overlap; a result of -1 needs {@link #findKey}.
   */
  void findKeys(byte[] bytes, int[] delimiters, int gap, int keyCount, int[] indexes) {
    packedKeys = LongArrays.grow(packedKeys, 2 * keyCount, 0);
    packKeys(bytes, delimiters, gap, keyCount, packedKeys, indexes);
    verifyKeys(keyCount, packedKeys, indexes);
  }

  /**
   * Like {@link #findKeys}, but adds absent keys, which is faster when many are. The result is -1
   * unless the key has 1 to {@link #MAX_PACKED_LENGTH} ASCII bytes.
   */
  void findOrAddKeys(byte[] bytes, int[] delimiters, int gap, int keyCount, int[] indexes) {
    reserveKeys(keyCount);
    packedKeys = LongArrays.grow(packedKeys, 2 * keyCount, 0);
    packKeys(bytes, delimiters, gap, keyCount, packedKeys, indexes);
    for (int key = 0; key < keyCount; key++) {
      long low = packedKeys[2 * key];
      long high = packedKeys[2 * key + 1];
      boolean packed = (high >>> 56 & MAX_PACKED_LENGTH) != 0;
      indexes[key] =
          packed && ((low | high) & NON_ASCII_BITS) == 0
              ? findOrAddKey(low, high, indexes[key])
              : -1;
    }
  }

  /** Writes the key first, so that a free slot matches too and only a collision branches. */
  private int findOrAddKey(long low, long high, int firstSlot) {
    words[2 * size] = low;
    words[2 * size + 1] = high;
    for (int slot = firstSlot; ; slot = (slot + 1) & (slots.length - 1)) {
      int freeMask = (slots[slot] - 1) >> 31;
      int index = slots[slot] - 1 + ((size + 1) & freeMask);
      if (((words[2 * index] ^ low) | (words[2 * index + 1] ^ high)) == 0) {
        slots[slot] = index + 1;
        size -= freeMask;
        return index;
      }
    }
  }

  /** Writes 16 bytes that start with the packed key {@code index}, and returns its length. */
  int unpackKey(int index, byte[] target, int offset) {
    WORDS.set(target, offset, words[2 * index]);
    WORDS.set(target, offset + Long.BYTES, words[2 * index + 1]);
    return (int) (words[2 * index + 1] >>> 56);
  }

  /** Returns 0 for a packed key. */
  int getLongKeyLength(int index) {
    return longKeys[index] == null ? 0 : longKeys[index].length;
  }

  int size() {
    return size;
  }

  private void packKeys(
      byte[] bytes, int[] delimiters, int gap, int keyCount, long[] keys, int[] hashes) {
    for (int key = 0; key < keyCount; key++) {
      int offset = delimiters[key] + gap;
      int length = Math.min(delimiters[key + 1] - offset, MAX_PACKED_LENGTH + 1);
      long low = readWord(bytes, offset) & LOW_MASKS[length & MAX_PACKED_LENGTH];
      long high =
          (readWord(bytes, offset + 8) & HIGH_MASKS[length & MAX_PACKED_LENGTH])
              | (long) length << 56;
      keys[2 * key] = low;
      keys[2 * key + 1] = high;
      hashes[key] = hashWords(low, high);
    }
  }

  private void verifyKeys(int keyCount, long[] keys, int[] indexes) {
    for (int key = 0; key < keyCount; key++) {
      indexes[key] = slots[indexes[key]] - 1;
    }
    for (int key = 0; key < keyCount; key++) {
      int index = indexes[key];
      int wordIndex = 2 * Math.max(index, 0);
      long difference =
          (words[wordIndex] ^ keys[2 * key]) | (words[wordIndex + 1] ^ keys[2 * key + 1]);
      indexes[key] = index | (int) ((difference | -difference) >> 63);
    }
  }

  private void reserveKeys(int keyCount) {
    if (size + keyCount > longKeys.length) {
      longKeys = Arrays.copyOf(longKeys, HashCommon.nextPowerOfTwo(size + keyCount));
      words = Arrays.copyOf(words, 2 * longKeys.length);
      slots = new int[SLOTS_PER_KEY * longKeys.length];
      for (int index = 0; index < size; index++) {
        assignSlot(index);
      }
    }
  }

  /** Adds an absent key. */
  void addKey(byte[] bytes, int offset, int length) {
    reserveKeys(1);
    setKey(size++, bytes, offset, length);
  }

  /** Gives an absent key the {@code index} of a removed one. Do so before adding any other key. */
  void setKey(int index, byte[] bytes, int offset, int length) {
    longKeys[index] =
        length > MAX_PACKED_LENGTH ? Arrays.copyOfRange(bytes, offset, offset + length) : null;
    words[2 * index] = packLow(bytes, offset, length);
    words[2 * index + 1] = packHigh(bytes, offset, length);
    assignSlot(index);
  }

  void removeKey(int index) {
    int mask = slots.length - 1;
    int slot = hashWords(words[2 * index], words[2 * index + 1]);
    while (slots[slot & mask] != index + 1) {
      slot++;
    }
    slots[slot++ & mask] = 0;
    // The free slot would end the probe sequences of the keys after it.
    for (int moved; (moved = slots[slot & mask] - 1) >= 0; slot++) {
      slots[slot & mask] = 0;
      assignSlot(moved);
    }
  }

  /** Removes all keys, and keeps the capacity. */
  void clear() {
    Arrays.fill(longKeys, 0, size, null);
    Arrays.fill(slots, 0);
    size = 0;
  }

  String decodeKey(int index) {
    if (longKeys[index] != null) {
      return new String(longKeys[index], UTF_8);
    }
    byte[] bytes = new byte[2 * Long.BYTES];
    return new String(bytes, 0, unpackKey(index, bytes, 0), UTF_8);
  }

  private void assignSlot(int index) {
    int slot = hashWords(words[2 * index], words[2 * index + 1]);
    while (slots[slot & (slots.length - 1)] != 0) {
      slot++;
    }
    slots[slot & (slots.length - 1)] = index + 1;
  }

  private int hashWords(long low, long high) {
    return (int)
        (mixWord(low + high * HIGH_MULTIPLIER) >>> Long.numberOfLeadingZeros(slots.length - 1L));
  }

  private static long mixWord(long word) {
    long product = word * LOW_MULTIPLIER;
    return (product ^ product >>> 32) * LOW_MULTIPLIER;
  }

  private static long packLow(byte[] bytes, int offset, int length) {
    return length <= MAX_PACKED_LENGTH
        ? readWord(bytes, offset) & LOW_MASKS[length]
        : hashLongKey(bytes, offset, offset + length - 8);
  }

  private static long packHigh(byte[] bytes, int offset, int length) {
    return length <= MAX_PACKED_LENGTH
        ? (readWord(bytes, offset + 8) & HIGH_MASKS[length]) | (long) length << 56
        : -length;
  }

  private static long hashLongKey(byte[] bytes, int start, int lastWordOffset) {
    long hash = mixWord(readWord(bytes, lastWordOffset));
    for (int offset = start; offset < lastWordOffset; offset += 8) {
      hash = mixWord(hash + readWord(bytes, offset));
    }
    return hash;
  }

  static long readWord(byte[] bytes, int offset) {
    return offset <= bytes.length - 8
        ? (long) WORDS.get(bytes, offset)
        : readLastBytes(bytes, offset);
  }

  /** A separate method keeps {@link #readWord} small enough to be inlined. */
  private static long readLastBytes(byte[] bytes, int offset) {
    long word = 0;
    for (int index = bytes.length - 1; index >= offset; index--) {
      word = word << 8 | (bytes[index] & 0xFF);
    }
    return word;
  }
}
