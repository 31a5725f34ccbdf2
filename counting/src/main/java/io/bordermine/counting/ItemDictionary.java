package io.bordermine.counting;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Assigns each item name a code, from 1. Segments of one scan share a dictionary.
 *
 * <p>Codes from {@link #FIRST_WIDE_CODE} on are reference-counted and reused, so that items that
 * have left the window take no memory. Encoding a name adds a reference.
 */
public final class ItemDictionary {
  /** The first code that does not fit in the 16 bits of a segment's entry. */
  public static final int FIRST_WIDE_CODE = 0xFFFF;

  /** The code of no item. It precedes each basket in a sequence of codes. */
  static final int SEPARATOR = 0;

  /** The names of one block are looked up together, so that their cache misses overlap. */
  private static final int BLOCK_NAME_COUNT = 256;

  /** A name's entries in the index and in the counts of a plan, without the bytes of a long one. */
  private static final int BYTES_PER_NAME = 50;

  private static final int ARRAY_HEADER_BYTES = 16;

  /** A name's index is its code minus 1. */
  private final ByteStringIndex indexes = new ByteStringIndex(0);

  /** Indexed by code minus {@link #FIRST_WIDE_CODE}. */
  private final LongArrayList referenceCounts = new LongArrayList();

  private final IntArrayList freeCodes = new IntArrayList();

  private long revision;
  private long reusableBytes;

  /** Returns a number that changes whenever a name gains or loses its code. */
  synchronized long getRevision() {
    return revision;
  }

  /** Estimates the heap of the names whose codes are reused. */
  public synchronized long estimateReusableBytes() {
    return reusableBytes;
  }

  private long estimateBytes(int code) {
    return estimateBytes(indexes, code - 1);
  }

  static long estimateBytes(ByteStringIndex names, int index) {
    int length = names.getLongKeyLength(index);
    return BYTES_PER_NAME + (length == 0 ? 0L : ARRAY_HEADER_BYTES + length);
  }

  /** Returns the highest code. */
  public synchronized int size() {
    return indexes.size();
  }

  /** Returns the code of each name, and assigns codes to new names. */
  public int[] encodeNames(String[] itemNames) {
    return encodeNames(PackedNames.of(itemNames));
  }

  public synchronized int[] encodeNames(PackedNames itemNames) {
    int[] codes = new int[itemNames.size()];
    int[] offsets = new int[BLOCK_NAME_COUNT + 1];
    int[] blockCodes = new int[BLOCK_NAME_COUNT];
    for (int first = 0; first < codes.length; first += BLOCK_NAME_COUNT) {
      int count = Math.min(BLOCK_NAME_COUNT, codes.length - first);
      System.arraycopy(itemNames.getOffsets(), first, offsets, 0, count + 1);
      encodeBlock(itemNames.getBytes(), offsets, count, blockCodes);
      System.arraycopy(blockCodes, 0, codes, first, count);
    }
    addReferences(codes, 1);
    return codes;
  }

  /** Adds {@code difference} references to each of {@code codes}, and frees those without one. */
  public synchronized void addReferences(int[] codes, int difference) {
    for (int code : codes) {
      if (code >= FIRST_WIDE_CODE) {
        long referenceCount = referenceCounts.getLong(code - FIRST_WIDE_CODE) + difference;
        referenceCounts.set(code - FIRST_WIDE_CODE, referenceCount);
        if (referenceCount == 0) {
          revision++;
          reusableBytes -= estimateBytes(code);
          indexes.removeKey(code - 1);
          freeCodes.add(code);
        }
      }
    }
  }

  private void encodeBlock(byte[] bytes, int[] offsets, int count, int[] codes) {
    indexes.findKeys(bytes, offsets, 0, count, codes);
    for (int index = 0; index < count; index++) {
      codes[index] =
          codes[index] >= 0
              ? codes[index] + 1
              : encodeName(bytes, offsets[index], offsets[index + 1] - offsets[index]);
    }
  }

  private int encodeName(byte[] bytes, int offset, int length) {
    int index = indexes.findKey(bytes, offset, length);
    if (index >= 0) {
      return index + 1;
    }
    revision++;
    if (!freeCodes.isEmpty()) {
      indexes.setKey(freeCodes.topInt() - 1, bytes, offset, length);
      reusableBytes += estimateBytes(freeCodes.topInt());
      return freeCodes.popInt();
    }
    indexes.addKey(bytes, offset, length);
    if (size() >= FIRST_WIDE_CODE) {
      referenceCounts.add(0);
      reusableBytes += estimateBytes(size());
    }
    return size();
  }

  /** Returns the code of {@code name}, or 0 if it has none. */
  public synchronized int findCode(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    int index = indexes.findKey(bytes, 0, bytes.length);
    // An unpaired surrogate is encoded as a question mark.
    return index >= 0 && indexes.decodeKey(index).equals(name) ? index + 1 : SEPARATOR;
  }

  /** Returns the code of each name or 0, without adding a name or a reference. */
  synchronized int[] findCodes(PackedNames names) {
    int[] offsets = names.getOffsets();
    int[] codes = new int[names.size()];
    Arrays.setAll(
        codes,
        index ->
            1
                + indexes.findKey(
                    names.getBytes(), offsets[index], offsets[index + 1] - offsets[index]));
    return codes;
  }

  /** Returns the names of {@code codes} after the first, which is the separator. */
  String[] getNames(int[] codes) {
    return Arrays.stream(codes, 1, codes.length).mapToObj(this::getName).toArray(String[]::new);
  }

  public synchronized String getName(int code) {
    return indexes.decodeKey(code - 1);
  }
}
