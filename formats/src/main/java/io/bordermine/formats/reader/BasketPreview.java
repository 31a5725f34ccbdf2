package io.bordermine.formats.reader;

import io.bordermine.formats.BasketChunk;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.parsing.BatchDecoder;
import java.util.ArrayList;
import java.util.List;

/** The first baskets of a table, for the user to check the reading. */
final class BasketPreview {
  private static final int BASKET_COUNT = 3;

  private final List<String> baskets = new ArrayList<>();

  void addChunk(BasketChunk chunk) {
    for (int basket = 0;
        basket < chunk.baskets().getBasketCount() && baskets.size() < BASKET_COUNT;
        basket++) {
      baskets.add(
          (chunk.site() == null ? "" : chunk.site() + " ")
              + (chunk.date() == null ? "" : chunk.date() + " ")
              + CellValues.formatValues(BatchDecoder.decodeItems(chunk.baskets(), basket)));
    }
  }

  String describeBaskets() {
    return baskets.isEmpty() ? "no baskets" : "first baskets: " + String.join("; ", baskets);
  }
}
