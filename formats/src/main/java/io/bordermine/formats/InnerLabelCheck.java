package io.bordermine.formats;

import io.bordermine.counting.BasketBatch;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rejects a title or footer below the first basket. Items that share a basket are connected, and a
 * label is outside the largest component, where chance is unlikely to have put it.
 */
final class InnerLabelCheck {
  private static final double MAX_CHANCE = 0.05;
  private static final int SIGNIFICANT_COUNT = 20;

  private final InputFormat format;
  private @Nullable BasketBatch lastBatch;
  private int firstBasket = 1;

  InnerLabelCheck(InputFormat format) {
    this.format = format;
  }

  void addBatch(BasketBatch batch) {
    if (lastBatch != null) {
      checkBaskets(lastBatch, lastBatch.getBasketCount(), -1);
    }
    lastBatch = batch;
  }

  void checkLastBatch(boolean checksFooter) {
    if (lastBatch != null && (firstBasket == 0 || lastBatch.getBasketCount() > 3)) {
      int last = lastBatch.getBasketCount() - 1;
      checkBaskets(lastBatch, checksFooter ? last + 1 : last, last);
    }
  }

  private void checkBaskets(BasketBatch batch, int end, int footer) {
    int[] roots = findComponents(batch);
    int[] itemCounts = new int[roots.length];
    int[] sizes = new int[roots.length];
    int tokenCount = batch.offsets()[batch.getBasketCount()];
    for (int index = 0; index < tokenCount; index++) {
      itemCounts[batch.items()[index]]++;
    }
    int largest = 0;
    for (int item = 0; item < roots.length; item++) {
      sizes[roots[item]] += itemCounts[item];
      largest = sizes[roots[item]] > sizes[largest] ? roots[item] : largest;
    }
    int main = largest;
    // The share of the items that occur once estimates the chance that the next item is new.
    long rareCount =
        tokenCount
            - sizes[main]
            + IntStream.range(0, roots.length)
                .filter(item -> roots[item] == main && itemCounts[item] == 1)
                .count();
    long[] featureCounts = LabelCheck.FEATURES.stream().mapToLong(_ -> -1).toArray();
    for (int basket = firstBasket; basket < end; basket++) {
      int root = roots[batch.items()[batch.offsets()[basket]]];
      if (root == main || 4 * sizes[root] > tokenCount) {
        continue;
      }
      List<String> items = Preview.decodeItems(batch, basket);
      double rareShare = (rareCount - sizes[root] + 1.0) / (tokenCount + 2);
      double chance = batch.getBasketCount() * Math.pow(rareShare, Math.min(2, items.size()));
      boolean label =
          (basket == footer && LabelCheck.hasLabelWords(new TextRow(basket, items)))
              || (items.size() > 1
                  && chance < MAX_CHANCE
                  && roots.length >= SIGNIFICANT_COUNT + items.size()
                  && batch.getBasketCount() >= SIGNIFICANT_COUNT * sizes[root] / items.size());
      for (int index = 0; index < featureCounts.length && !label; index++) {
        var feature = LabelCheck.FEATURES.get(index).asPredicate();
        if (items.stream().anyMatch(feature)) {
          if (featureCounts[index] < 0) {
            featureCounts[index] =
                IntStream.range(0, roots.length)
                    .filter(item -> roots[item] == main && feature.test(batch.itemNames()[item]))
                    .mapToLong(item -> itemCounts[item])
                    .sum();
          }
          label =
              featureCounts[index] <= sizes[main] / 50
                  && (basket == footer ? rareShare : chance) * (featureCounts[index] + 1)
                      < MAX_CHANCE * (sizes[main] + 2);
        }
      }
      if (label) {
        throw new ItemException(
            items.getFirst(),
            "%s has no item in common with the other lines, like a title or footer; %s, or pass --input-format %s if it is a basket"
                .formatted(
                    CellValues.formatValues(items),
                    basket == footer
                        ? "pass --footer-rows N to skip the last N lines"
                        : "remove such lines, pass --comment-prefix with their start",
                    format));
      }
    }
    firstBasket = 0;
  }

  /** Returns the lowest item code of each item's component. */
  private static int[] findComponents(BasketBatch batch) {
    int[] parents = IntStream.range(0, batch.packedNames().size()).toArray();
    for (int basket = 0; basket < batch.getBasketCount(); basket++) {
      int root = findRoot(parents, batch.items()[batch.offsets()[basket]]);
      for (int index = batch.offsets()[basket] + 1; index < batch.offsets()[basket + 1]; index++) {
        int other = findRoot(parents, batch.items()[index]);
        parents[Math.max(root, other)] = Math.min(root, other);
        root = Math.min(root, other);
      }
    }
    return IntStream.range(0, parents.length).map(item -> findRoot(parents, item)).toArray();
  }

  private static int findRoot(int[] parents, int item) {
    int root = item;
    while (parents[root] != root) {
      parents[root] = parents[parents[root]];
      root = parents[root];
    }
    return root;
  }
}
