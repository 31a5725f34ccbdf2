package io.bordermine.core.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.Digests;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Each item's value at one catalog level. Equal values in a basket count once, and an item without
 * a value is dropped, unless the mapping {@link #keepsOthers}. Instances are compared by a digest,
 * because a catalog is large.
 */
public final class ItemMapping {
  /** The value of an item that a mapping drops although it {@link #keepsOthers}. */
  public static final String DROPPED = "";

  private final SortedMap<String, String> valuesByItem;
  private final boolean keepsOthers;
  private final long digest;

  public ItemMapping(Map<String, String> valuesByItem) {
    this(valuesByItem, false);
  }

  public ItemMapping(Map<String, String> valuesByItem, boolean keepsOthers) {
    this.keepsOthers = keepsOthers;
    this.valuesByItem = Collections.unmodifiableSortedMap(new TreeMap<>(valuesByItem));
    MessageDigest sha256 = Digests.createSha256();
    this.valuesByItem.forEach((item, value) -> addStrings(sha256, List.of(item, value)));
    if (keepsOthers) {
      addStrings(sha256, List.of(""));
    }
    this.digest = ByteBuffer.wrap(sha256.digest()).getLong();
  }

  static void addStrings(MessageDigest digest, List<String> strings) {
    strings.forEach(string -> digest.update((string.length() + ":" + string).getBytes(UTF_8)));
  }

  public SortedMap<String, String> getValuesByItem() {
    return valuesByItem;
  }

  /** Returns whether an item without a value counts as itself. */
  public boolean keepsOthers() {
    return keepsOthers;
  }

  public long getDigest() {
    return digest;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ItemMapping mapping && mapping.digest == digest;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(digest);
  }
}
