package io.bordermine.formats;

import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.BasketBatchBuilder;
import java.time.LocalDate;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects baskets and emits them in chunks of bounded size. */
final class ChunkBuilder {
  private static final int CHUNK_ITEM_COUNT = 1 << 21;

  private final Consumer<BasketChunk> consumer;
  private BasketBatchBuilder builder = new BasketBatchBuilder();
  private @Nullable String site;
  private @Nullable LocalDate date;

  ChunkBuilder(Consumer<BasketChunk> consumer) {
    this.consumer = consumer;
  }

  /** Sets the site and date of the following baskets. */
  void selectPartition(@Nullable String nextSite, @Nullable LocalDate nextDate) {
    if (!Objects.equals(site, nextSite) || !Objects.equals(date, nextDate)) {
      flush();
      site = nextSite;
      date = nextDate;
    }
  }

  /** Adds an item to the current basket, unless {@code name} is empty. */
  void addItem(String name) {
    if (!name.isEmpty()) {
      builder.addItem(name);
    }
  }

  void endBasket() {
    builder.endBasket();
    if (builder.getItemCount() >= CHUNK_ITEM_COUNT) {
      flush();
    }
  }

  void addBatch(BasketBatch batch) {
    flush();
    if (batch.getBasketCount() > 0) {
      consumer.accept(new BasketChunk(site, date, batch));
    }
  }

  void flush() {
    if (builder.getBasketCount() > 0) {
      consumer.accept(new BasketChunk(site, date, builder.build()));
      builder = new BasketBatchBuilder();
    }
  }
}
