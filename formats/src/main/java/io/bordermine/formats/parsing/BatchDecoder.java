package io.bordermine.formats.parsing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.counting.BasketBatch;
import java.util.ArrayList;
import java.util.List;

/** Decodes single names of a batch, without the cost of its whole dictionary. */
public final class BatchDecoder {
  private BatchDecoder() {}

  public static List<String> decodeItems(BasketBatch batch, int basket) {
    List<String> items = new ArrayList<>();
    for (int index = batch.offsets()[basket]; index < batch.offsets()[basket + 1]; index++) {
      items.add(decodeName(batch, batch.items()[index]));
    }
    return items;
  }

  public static String decodeName(BasketBatch batch, int code) {
    int[] offsets = batch.packedNames().getOffsets();
    return new String(
        batch.packedNames().getBytes(), offsets[code], offsets[code + 1] - offsets[code], UTF_8);
  }
}
