package io.bordermine.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.counting.BasketBatch;
import java.util.ArrayList;
import java.util.List;

/** The first baskets of a table, for the user to check the reading. */
final class Preview {
  private static final int BASKET_COUNT = 3;

  private final List<String> baskets = new ArrayList<>();

  void addChunk(BasketChunk chunk) {
    for (int basket = 0;
        basket < chunk.baskets().getBasketCount() && baskets.size() < BASKET_COUNT;
        basket++) {
      baskets.add(
          (chunk.site() == null ? "" : chunk.site() + " ")
              + (chunk.date() == null ? "" : chunk.date() + " ")
              + CellValues.formatValues(decodeItems(chunk.baskets(), basket)));
    }
  }

  String describeBaskets() {
    return baskets.isEmpty() ? "no baskets" : "first baskets: " + String.join("; ", baskets);
  }

  /** Decodes only the names of one basket. */
  static List<String> decodeItems(BasketBatch batch, int basket) {
    List<String> items = new ArrayList<>();
    for (int index = batch.offsets()[basket]; index < batch.offsets()[basket + 1]; index++) {
      items.add(decodeName(batch, batch.items()[index]));
    }
    return items;
  }

  static String decodeName(BasketBatch batch, int code) {
    int[] offsets = batch.packedNames().getOffsets();
    return new String(
        batch.packedNames().getBytes(), offsets[code], offsets[code + 1] - offsets[code], UTF_8);
  }
}
