package io.bordermine.site.ndjson;

import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.PackedNames;
import io.bordermine.site.batch.BatchCodec;
import io.bordermine.site.batch.BatchContent;
import io.bordermine.site.batch.ReceiptKeys;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Collects the receipt ids of a request. */
final class ReceiptIds {
  private static final byte[] SEPARATOR = {(byte) ReceiptKeys.SEPARATOR};

  private final IdList basketIds = new IdList();
  private final IdList emptyIds = new IdList();

  private static final class IdList {
    private byte[] bytes = new byte[0];
    private int size;
    private final IntArrayList offsets = IntArrayList.of(0);

    void appendBytes(byte[] source, int offset, int length) {
      BatchCodec.checkIdSize(size + length - offsets.topInt());
      bytes = ByteArrays.grow(bytes, size + length);
      System.arraycopy(source, offset, bytes, size, length);
      size += length;
    }

    void endId() {
      offsets.add(size);
    }

    PackedNames packIds() {
      return new PackedNames(Arrays.copyOf(bytes, size), offsets.toIntArray());
    }
  }

  /** Extends the next basket's id. */
  void appendValue(byte[] source, int offset, int length) {
    basketIds.appendBytes(source, offset, length);
  }

  void appendSeparator() {
    basketIds.appendBytes(SEPARATOR, 0, 1);
  }

  /** Ends a basket's id, which is empty if it has none. */
  void endId() {
    basketIds.endId();
  }

  /** Adds the id of a receipt without items. */
  void addEmptyReceipt(byte[] id) {
    emptyIds.appendBytes(id, 0, id.length);
    emptyIds.endId();
  }

  BatchContent createContent(BasketBatch baskets) {
    return basketIds.size == 0 && emptyIds.size == 0
        ? new BatchContent(baskets, null)
        : new BatchContent(baskets, basketIds.packIds(), emptyIds.packIds());
  }
}
