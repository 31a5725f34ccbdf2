package io.bordermine.benchmarks.counting;

import io.bordermine.cli.options.InputOptions;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.counting.ScanContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/** A copy of a basket file with distinct ascending integers as items, which every peer reads. */
final class IntegerInput {
  private final ItemDictionary dictionary = new ItemDictionary();
  private final Path target;
  private long basketCount;

  private IntegerInput(Path target) {
    this.target = target;
  }

  /** Converts {@code source} to {@code target} and returns the number of baskets. */
  static long convertFile(Path source, Path target) throws IOException {
    IntegerInput input = new IntegerInput(Files.writeString(target, ""));
    new InputOptions().createReader(source, ScanContext.SEQUENTIAL).readBaskets(input::appendBatch);
    return input.basketCount;
  }

  private void appendBatch(BasketBatch batch) {
    int[] codes = dictionary.encodeNames(batch.itemNames());
    StringBuilder text = new StringBuilder();
    for (int basket = 0; basket < batch.getBasketCount(); basket++) {
      Arrays.stream(batch.items(), batch.offsets()[basket], batch.offsets()[basket + 1])
          .map(item -> codes[item])
          .sorted()
          .forEach(code -> text.append(code).append(' '));
      text.setCharAt(text.length() - 1, '\n');
    }
    basketCount += batch.getBasketCount();
    try {
      Files.writeString(target, text, StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
