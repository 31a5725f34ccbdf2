package io.bordermine.counting;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;

/** Inclusive limits that a {@link BasketBatchBuilder} enforces while a batch is parsed. */
public record BatchLimits(int maxItemBytes, int maxBasketItems, int maxDistinctItems) {
  /** The limits of a site's HTTP API. */
  public static final BatchLimits INGESTION = new BatchLimits(1024, 1_000_000, 1_000_000);

  /** Only the limit of the segment format. */
  public static final BatchLimits NONE =
      new BatchLimits(Integer.MAX_VALUE, Segment.MAX_BASKET_LENGTH, Integer.MAX_VALUE);

  public void checkNewItem(int byteCount, int distinctItemCount) {
    checkLimit("the number of bytes in an item", byteCount, maxItemBytes);
    checkLimit("the number of distinct items in a batch", distinctItemCount, maxDistinctItems);
  }

  public void checkBasket(int itemCount) {
    checkLimit("the number of items in a basket", itemCount, maxBasketItems);
  }

  private static void checkLimit(String name, int value, int limit) {
    if (value > limit) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED, "%s is %d, but the limit is %d".formatted(name, value, limit));
    }
  }
}
