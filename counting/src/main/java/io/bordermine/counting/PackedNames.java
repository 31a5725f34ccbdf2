package io.bordermine.counting;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Item names in UTF-8, in one array that must not be modified. A small batch has a name for every
 * second item, so ingestion avoids creating strings.
 */
public final class PackedNames {
  private final byte[] bytes;
  private final int[] offsets;
  private volatile String @Nullable [] strings;

  /** Name {@code i} is the bytes from {@code offsets[i]} to {@code offsets[i + 1]}. */
  public PackedNames(byte[] bytes, int[] offsets) {
    this.bytes = bytes;
    this.offsets = offsets;
  }

  public static PackedNames of(String[] names) {
    var bytes = new ByteArrayOutputStream();
    int[] offsets = new int[names.length + 1];
    for (int index = 0; index < names.length; index++) {
      bytes.writeBytes(names[index].getBytes(UTF_8));
      offsets[index + 1] = bytes.size();
    }
    PackedNames packed = new PackedNames(bytes.toByteArray(), offsets);
    packed.strings = names;
    return packed;
  }

  public int size() {
    return offsets.length - 1;
  }

  public byte[] getBytes() {
    return bytes;
  }

  public int[] getOffsets() {
    return offsets;
  }

  /** Returns the names at {@code indexes}, in that order. */
  public PackedNames selectNames(int[] indexes) {
    return of(Arrays.stream(indexes).mapToObj(this::decodeName).toArray(String[]::new));
  }

  private String decodeName(int index) {
    return new String(bytes, offsets[index], offsets[index + 1] - offsets[index], UTF_8);
  }

  /** Returns all names. The first call decodes them. */
  public String[] getStrings() {
    String[] decoded = strings;
    if (decoded == null) {
      decoded = new String[size()];
      Arrays.setAll(decoded, this::decodeName);
      strings = decoded;
    }
    return decoded;
  }
}
