package io.bordermine.site.ndjson;

import io.bordermine.counting.PackedNames;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;

/** Collects the id of each basket of a request. */
final class ReceiptIds {
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final IntArrayList offsets = IntArrayList.of(0);

  /** Adds the next basket's id, which is empty if it has none. */
  void addId(byte[] source, int offset, int length) {
    bytes.write(source, offset, length);
    offsets.add(bytes.size());
  }

  /** Returns null if no basket has an id. */
  @Nullable PackedNames build() {
    return bytes.size() == 0 ? null : new PackedNames(bytes.toByteArray(), offsets.toIntArray());
  }
}
