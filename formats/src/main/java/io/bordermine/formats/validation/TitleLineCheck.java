package io.bordermine.formats.validation;

import static io.bordermine.core.DisjointSets.findRoot;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.counting.BasketBatch;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputFormat;
import io.bordermine.formats.ItemException;
import io.bordermine.formats.parsing.BatchDecoder;
import io.bordermine.formats.parsing.TextRow;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rejects a title or footer below the first basket. Items that share a basket are connected, and a
 * label is outside the largest component, where chance is unlikely to have put it.
 */
public final class TitleLineCheck {
  private static final double MAX_CHANCE = 0.05;
  private static final double MAX_LAYOUT_CHANCE = 0.25;
  private static final int SIGNIFICANT_COUNT = 20;
  private static final int MAX_ISOLATED_LINE_COUNT = 1 << 18;

  private final InputFormat format;
  private final boolean checksHeader;
  private @Nullable BasketBatch lastBatch;
  private int firstBasket = 1;
  private long basketCount;
  private long isolatedCount;

  /** The first item of each line outside the largest component, by the hash of the line. */
  private final Map<Long, String> isolatedLines = new HashMap<>();

  /** Takes true for {@code checksHeader} unless the user has stated the number of header rows. */
  public TitleLineCheck(InputFormat format, boolean checksHeader) {
    this.checksHeader = checksHeader;
    this.format = format;
  }

  public void addBatch(BasketBatch batch) {
    if (lastBatch != null) {
      checkBaskets(lastBatch, lastBatch.getBasketCount(), -1);
    }
    lastBatch = batch;
  }

  public void checkLastBatch(boolean checksFooter) {
    if (lastBatch != null && (firstBasket == 0 || lastBatch.getBasketCount() > 3)) {
      int last = lastBatch.getBasketCount() - 1;
      checkBaskets(lastBatch, checksFooter ? last + 1 : last, last);
    }
  }

  /** Rejects a rare layout if half of its lines are isolated, and chance is unlikely to do that. */
  public void checkLayouts(LineLayouts layouts) {
    double isolatedShare = isolatedCount / (basketCount + 1.0);
    for (LineLayouts.LineGroup group : layouts.findRareLayouts().toList()) {
      List<String> items =
          group.hashes.longStream().mapToObj(isolatedLines::get).filter(Objects::nonNull).toList();
      if (2 * items.size() >= group.hashes.size()
          && Math.pow(2 * isolatedShare, items.size()) < MAX_LAYOUT_CHANCE) {
        throw new ItemException(
            items.getFirst(),
            ("the line with %s has no item in common with the others and differs in its %s, like a title; remove"
                    + " such lines, pass --header-rows N or --footer-rows N, or pass --input-format %s if it is a basket")
                .formatted(CellValues.quoteValue(items.getFirst()), group.featureName, format));
      }
    }
  }

  private void addIsolatedLine(List<String> items) {
    isolatedCount++;
    long hash = 0;
    for (byte character : String.join("", items).getBytes(UTF_8)) {
      hash = LineLayouts.addToHash(hash, character);
    }
    if (isolatedLines.size() < MAX_ISOLATED_LINE_COUNT) {
      isolatedLines.put(hash, items.getFirst());
    }
  }

  private void checkBaskets(BasketBatch batch, int end, int footer) {
    var components = new Components(batch);
    basketCount += end;
    for (int basket = checksHeader ? 0 : firstBasket; basket < end; basket++) {
      if (!components.isIsolated(basket)) {
        continue;
      }
      List<String> items = BatchDecoder.decodeItems(batch, basket);
      addIsolatedLine(items);
      if (basket >= firstBasket && components.isLabel(basket, items, basket == footer)) {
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

  /** The components of one batch. Their sizes count occurrences of items. */
  private static final class Components {
    final BasketBatch batch;
    final int[] parents;
    final int[] itemCounts;
    final int[] sizes;
    final int totalSize;
    final Map<Pattern, Long> featureCounts = new HashMap<>();
    int main;

    /** The occurrences outside {@link #main} or of single items, which predict new items. */
    long rareCount;

    Components(BasketBatch batch) {
      this.batch = batch;
      totalSize = batch.offsets()[batch.getBasketCount()];
      parents = new int[batch.packedNames().size()];
      itemCounts = new int[parents.length];
      sizes = new int[parents.length];
      Arrays.setAll(parents, item -> item);
      for (int basket = 0; basket < batch.getBasketCount(); basket++) {
        joinItems(batch.offsets()[basket], batch.offsets()[basket + 1]);
      }
      for (int item = 0; item < parents.length; item++) {
        int root = findRoot(parents, item);
        parents[item] = root;
        sizes[root] += itemCounts[item];
        main = sizes[root] > sizes[main] ? root : main;
      }
      for (int item = 0; item < parents.length; item++) {
        rareCount += parents[item] != main || itemCounts[item] == 1 ? itemCounts[item] : 0;
      }
    }

    int getRoot(int basket) {
      return parents[batch.items()[batch.offsets()[basket]]];
    }

    boolean isIsolated(int basket) {
      return getRoot(basket) != main && 4L * sizes[getRoot(basket)] <= totalSize;
    }

    /** Takes an isolated basket. */
    boolean isLabel(int basket, List<String> items, boolean last) {
      int root = getRoot(basket);
      double rareShare = (rareCount - sizes[root] + 1.0) / (totalSize + 2);
      double chance = batch.getBasketCount() * Math.pow(rareShare, Math.min(2, items.size()));
      if ((last && HeaderLineCheck.hasLabelWords(new TextRow(basket, items)))
          || HeaderLineCheck.isWordedLikeNoProduct(items)
          || (items.size() > 1
              && chance < MAX_CHANCE
              && parents.length >= SIGNIFICANT_COUNT + items.size()
              && batch.getBasketCount() / SIGNIFICANT_COUNT >= sizes[root] / items.size())) {
        return true;
      }
      for (Pattern feature : HeaderLineCheck.FEATURES) {
        if (items.stream().anyMatch(feature.asPredicate())) {
          long count = featureCounts.computeIfAbsent(feature, this::countFeature);
          if (count <= sizes[main] / 50
              && (last ? rareShare : chance) * (count + 1) < MAX_CHANCE * (sizes[main] + 2)) {
            return true;
          }
        }
      }
      return false;
    }

    /** Stops once {@code feature} is common in the main component. */
    long countFeature(Pattern feature) {
      long count = 0;
      for (int item = 0; item < parents.length && count <= sizes[main] / 50; item++) {
        if (parents[item] == main && feature.matcher(BatchDecoder.decodeName(batch, item)).find()) {
          count += itemCounts[item];
        }
      }
      return count;
    }

    void joinItems(int start, int end) {
      int root = findRoot(parents, batch.items()[start]);
      for (int index = start; index < end; index++) {
        int item = batch.items()[index];
        itemCounts[item]++;
        if (parents[item] != root) {
          int other = findRoot(parents, item);
          parents[Math.max(root, other)] = Math.min(root, other);
          root = Math.min(root, other);
        }
      }
    }
  }
}
