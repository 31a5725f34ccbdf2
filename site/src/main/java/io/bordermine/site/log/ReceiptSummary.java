package io.bordermine.site.log;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The outcome of an insert's receipt ids.
 *
 * @param hash of the ids and items of all receipts in the request; 0 if it has none
 * @param skippedCount the receipts of the request that were in the window with the same items
 * @param removals the baskets of earlier batches that the insert replaces
 */
public record ReceiptSummary(long hash, int skippedCount, List<Removal> removals) {
  public static final ReceiptSummary NONE = new ReceiptSummary(0, 0, List.of());

  /** Some baskets of one batch, by their indexes in its payload. */
  public record Removal(long insertSequence, IntList basketIndexes) {}

  public boolean hasIds() {
    return hash != 0;
  }

  public int getReplacedCount() {
    int count = 0;
    for (Removal removal : removals) {
      count += removal.basketIndexes.size();
    }
    return count;
  }

  int getEncodedSize() {
    return (Long.BYTES + Integer.BYTES) * (1 + removals.size())
        + Integer.BYTES * getReplacedCount();
  }

  void writeTo(ByteBuffer output) {
    output.putLong(hash).putInt(skippedCount);
    for (Removal removal : removals) {
      output.putLong(removal.insertSequence).putInt(removal.basketIndexes.size());
      removal.basketIndexes.intStream().forEach(output::putInt);
    }
  }

  /** Reads all of {@code input}. */
  static ReceiptSummary parseFrom(ByteBuffer input) {
    long hash = input.getLong();
    int skippedCount = input.getInt();
    List<Removal> removals = new ArrayList<>();
    while (input.hasRemaining()) {
      var removal = new Removal(input.getLong(), new IntArrayList());
      for (int count = input.getInt(); count > 0; count--) {
        removal.basketIndexes.add(input.getInt());
      }
      removals.add(removal);
    }
    return new ReceiptSummary(hash, skippedCount, removals);
  }
}
