package io.bordermine.counting;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ItemDictionaryTest {
  private static final int BATCH_SIZE = 20_000;
  private static final int WINDOW_BATCHES = 3;

  private final ItemDictionary dictionary = new ItemDictionary();

  @Test
  void codesOfReleasedSegmentsAreReused() {
    List<Segment> window = new ArrayList<>();
    for (int batch = 0; batch < 20; batch++) {
      Segment segment = encodeBatch(batch);
      window.add(requireNonNull(Segment.merge(List.of(segment), dictionary)));
      segment.release();
      if (window.size() > WINDOW_BATCHES) {
        window.removeFirst().release();
      }
    }
    assertTrue(
        dictionary.size() <= ItemDictionary.FIRST_WIDE_CODE + (WINDOW_BATCHES + 2) * BATCH_SIZE);
    int[] counts = new Scan(window, dictionary, ScanContext.SEQUENTIAL).countItems();
    for (int index = 0; index < BATCH_SIZE; index++) {
      assertEquals(0, dictionary.findCode(formatName(16, index)));
      for (int batch = 17; batch <= 20; batch++) {
        assertEquals(
            batch == 17 || batch == 20 ? 1 : 2,
            counts[dictionary.findCode(formatName(batch, index))]);
      }
    }
  }

  /** Each item occurs in two successive batches. */
  private Segment encodeBatch(int batch) {
    BasketBatchBuilder builder = new BasketBatchBuilder();
    for (int index = 0; index < BATCH_SIZE; index++) {
      builder.addItem(formatName(batch, index));
      builder.addItem(formatName(batch + 1, index));
      builder.endBasket();
    }
    return Segment.encode(builder.build(), dictionary);
  }

  private static String formatName(int batch, int index) {
    return (index % 3 == 0 ? "longer than a packed key " : "é") + batch + "-" + index;
  }
}
