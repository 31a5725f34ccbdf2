package io.bordermine.site;

import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.BasketBatchBuilder;
import io.bordermine.counting.PackedNames;
import io.bordermine.site.batch.BatchContent;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Small batches whose content is a function of their id. */
public final class TestBatches {
  private TestBatches() {}

  public static BasketBatch createBatch(String batchId) {
    SplittableRandom random = new SplittableRandom(batchId.hashCode());
    BasketBatchBuilder builder = new BasketBatchBuilder();
    for (int basket = random.nextInt(1, 20); basket > 0; basket--) {
      random.ints(random.nextInt(1, 8), 0, 100).forEach(item -> builder.addItem("item" + item));
      builder.endBasket();
    }
    return builder.build();
  }

  /** Gives each basket the id {@code prefix} followed by its index. */
  public static BatchContent addIds(BasketBatch batch, String prefix) {
    String[] ids = new String[batch.getBasketCount()];
    Arrays.setAll(ids, basket -> prefix + basket);
    return new BatchContent(batch, PackedNames.of(ids));
  }

  /**
   * Returns a copy of {@code bytes} with up to three random bytes, and sometimes another length.
   */
  public static byte[] mutateBytes(byte[] bytes, SplittableRandom random) {
    int length = random.nextInt(4) == 0 ? random.nextInt(1, bytes.length + 16) : bytes.length;
    byte[] mutated = Arrays.copyOf(bytes, length);
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      mutated[random.nextInt(length)] = (byte) random.nextInt();
    }
    return mutated;
  }

  public static List<Set<String>> toBaskets(BasketBatch batch) {
    return IntStream.range(0, batch.getBasketCount())
        .mapToObj(basket ->
            IntStream.range(batch.offsets()[basket], batch.offsets()[basket + 1])
                .mapToObj(index -> batch.itemNames()[batch.items()[index]])
                .collect(Collectors.toSet()))
        .toList();
  }
}
