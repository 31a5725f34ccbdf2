package io.bordermine.site.batch;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.TextNormalization;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.BasketBatchBuilder;
import io.bordermine.counting.BasketTags;
import io.bordermine.counting.BatchLimits;
import java.util.Arrays;
import java.util.List;

/** Gives the items and tag values of a request the accents of the readers of files. */
public final class ComposedAccents {
  /** In UTF-8, all characters that composition changes or joins start with this byte or above. */
  private static final int MIN_LEADING_BYTE = 0xCC;

  private ComposedAccents() {}

  public static BatchContent composeContent(BatchContent content, BatchLimits limits) {
    BasketBatch baskets = composeItems(content.baskets(), limits);
    BasketTags tags = content.baskets().tags();
    if (!tags.isEmpty()) {
      baskets =
          baskets.withTags(
              new BasketTags(tags.columns().stream().map(ComposedAccents::composeValues).toList()));
    }
    return new BatchContent(baskets, content.ids(), content.absentIds());
  }

  private static BasketBatch composeItems(BasketBatch baskets, BatchLimits limits) {
    if (!mayChange(baskets.packedNames().getBytes())) {
      return baskets;
    }
    String[] sentNames = baskets.itemNames();
    String[] names =
        Arrays.stream(sentNames).map(TextNormalization::composeAccents).toArray(String[]::new);
    if (Arrays.equals(names, sentNames)) {
      return baskets;
    }
    // Two items of a basket may become one.
    var builder = new BasketBatchBuilder(limits, baskets.items().length);
    for (int basket = 0; basket < baskets.getBasketCount(); basket++) {
      for (int index = baskets.offsets()[basket]; index < baskets.offsets()[basket + 1]; index++) {
        String name = names[baskets.items()[index]];
        if (baskets.hasAmounts(basket)) {
          builder.addItem(name, requireNonNull(baskets.amounts())[index]);
        } else {
          builder.addItem(name);
        }
      }
      builder.endBasket();
    }
    return builder.build();
  }

  private static boolean mayChange(byte[] text) {
    for (byte value : text) {
      if (Byte.toUnsignedInt(value) >= MIN_LEADING_BYTE) {
        return true;
      }
    }
    return false;
  }

  private static BasketTags.Column composeValues(BasketTags.Column column) {
    List<String> composed =
        column.values().stream().map(TextNormalization::composeAccents).toList();
    if (composed.equals(column.values())) {
      return column;
    }
    List<String> values = composed.stream().distinct().toList();
    int[] newCodes = composed.stream().mapToInt(value -> values.indexOf(value) + 1).toArray();
    byte[] codes = new byte[column.codes().length];
    for (int basket = 0; basket < codes.length; basket++) {
      int code = column.getCode(basket);
      codes[basket] = (byte) (code == 0 ? 0 : newCodes[code - 1]);
    }
    return new BasketTags.Column(column.name(), values, codes);
  }
}
