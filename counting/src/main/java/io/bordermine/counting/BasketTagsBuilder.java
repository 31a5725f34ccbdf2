package io.bordermine.counting;

import io.bordermine.core.Validation;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Builds one {@link BasketTags}. */
public final class BasketTagsBuilder {
  private final TagDictionary dictionary = new TagDictionary();
  private final Map<String, byte[]> codesByName = new HashMap<>();

  public void addTag(int basket, String name, String value) {
    int code = dictionary.encodeValue(name, value);
    byte[] codes = codesByName.get(name);
    if (codes == null || codes.length <= basket) {
      codes = ByteArrays.grow(codes == null ? ByteArrays.EMPTY_ARRAY : codes, basket + 1);
      codesByName.put(name, codes);
    }
    if (codes[basket] != 0) {
      throw Validation.createError("a basket has the tag '" + name + "' twice");
    }
    codes[basket] = (byte) code;
  }

  /** Returns {@code batch} with the tags. */
  public BasketBatch tagBaskets(BasketBatch batch) {
    return codesByName.isEmpty()
        ? batch
        : batch.withTags(
            new BasketTags(
                new TreeMap<>(codesByName)
                    .entrySet().stream()
                        .map(tag ->
                            new BasketTags.Column(
                                tag.getKey(),
                                dictionary.listValues(tag.getKey()),
                                Arrays.copyOf(tag.getValue(), batch.getBasketCount())))
                        .toList()));
  }
}
