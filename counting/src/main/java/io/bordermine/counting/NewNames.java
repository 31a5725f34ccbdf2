package io.bordermine.counting;

/** Estimates what the distinct names of some batches would add to a dictionary. */
public final class NewNames {
  private final ItemDictionary dictionary;
  private final ByteStringIndex names = new ByteStringIndex(0);

  /** The codes that are not reused are outside the dictionary's estimate. */
  private final int unchargedCount;

  private long byteCount;

  public NewNames(ItemDictionary dictionary) {
    this.dictionary = dictionary;
    unchargedCount = ItemDictionary.FIRST_WIDE_CODE - 1 - dictionary.size();
  }

  public void addNames(PackedNames added) {
    int[] codes = dictionary.findCodes(added);
    int[] offsets = added.getOffsets();
    for (int index = 0; index < codes.length; index++) {
      int length = offsets[index + 1] - offsets[index];
      if (codes[index] == ItemDictionary.SEPARATOR
          && names.findKey(added.getBytes(), offsets[index], length) < 0) {
        names.addKey(added.getBytes(), offsets[index], length);
        if (names.size() > unchargedCount) {
          byteCount += ItemDictionary.estimateBytes(names, names.size() - 1);
        }
      }
    }
  }

  /** Returns the increase of {@link ItemDictionary#estimateReusableBytes}. */
  public long getByteCount() {
    return byteCount;
  }
}
