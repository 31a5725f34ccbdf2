package io.bordermine.workload.oracle;

import io.bordermine.core.Amounts;
import io.bordermine.workload.generator.Baskets;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The baskets that one search counts. Baskets without the required items are removed, which changes
 * the count of no matching itemset.
 */
public final class ScopedBatches implements BatchSource {
  private final BatchSource source;
  private final Scope scope;
  private final Restriction restriction;
  private final int[] requiredCodes;

  /** The sorted values of the level. The code of a value is its index plus one. */
  private final String[] values;

  private final Int2IntMap valueCodesByItem = new Int2IntOpenHashMap();

  /** {@code levelValues} maps item names to their values at the scope's level, if it has one. */
  public ScopedBatches(
      BatchSource source, Scope scope, Restriction restriction, Map<String, String> levelValues) {
    this.source = source;
    this.scope = scope;
    this.restriction = restriction;
    values = levelValues.values().stream().distinct().sorted().toArray(String[]::new);
    requiredCodes = restriction.include().stream().mapToInt(this::getItemCode).toArray();
    levelValues.forEach(
        (item, value) -> valueCodesByItem.put(source.getItemCode(item), getItemCode(value)));
  }

  public Scope getScope() {
    return scope;
  }

  public Restriction getRestriction() {
    return restriction;
  }

  /** Returns whether {@code itemset} passes {@code include} and {@code maxLength}. */
  public boolean matchesItemset(Itemset itemset) {
    return itemset.size() <= restriction.maxLength()
        && hasRequiredItems(itemset.items(), 0, itemset.size());
  }

  @Override
  public Baskets getBatch(String site, String batchId) {
    if (!scope.includesBatch(source, site, batchId)) {
      return Baskets.copyOf(List.of());
    }
    Baskets batch = source.getBatch(site, batchId);
    if (scope.tags() != null) {
      List<Map<String, String>> tags = source.getTags(site, batchId);
      batch =
          Baskets.copyOf(
              IntStream.range(0, batch.size())
                  .filter(basket -> scope.includesTags(tags.get(basket)))
                  .mapToObj(batch::getBasket)
                  .toList());
    }
    return scope.level() == null && requiredCodes.length == 0 ? batch : convertBatch(batch);
  }

  /** {@code amount} includes the items that the level drops, and is null without amounts. */
  public record MeasuredBasket(Int2LongMap amountsByCode, @Nullable Long amount) {}

  /** Returns the baskets of a batch that are in scope. */
  public List<MeasuredBasket> measureBatch(String site, String batchId) {
    if (!scope.includesBatch(source, site, batchId)) {
      return List.of();
    }
    Baskets batch = source.getBatch(site, batchId);
    long[] amounts = source.getAmounts(site, batchId);
    List<Map<String, String>> tags = scope.tags() == null ? null : source.getTags(site, batchId);
    return IntStream.range(0, batch.size())
        .filter(basket -> tags == null || scope.includesTags(tags.get(basket)))
        .mapToObj(basket -> measureBasket(batch, basket, amounts))
        .toList();
  }

  private MeasuredBasket measureBasket(Baskets batch, int basket, long @Nullable [] amounts) {
    int start = batch.offsets()[basket];
    var amountsByCode = new Int2LongOpenHashMap();
    long sum = 0;
    for (int offset = start; offset < batch.offsets()[basket + 1]; offset++) {
      int code = batch.items()[offset];
      long amount = amounts == null ? 0 : amounts[offset];
      amountsByCode.addTo(
          scope.level() == null ? code : valueCodesByItem.getOrDefault(code, UNKNOWN_ITEM), amount);
      sum += amount;
    }
    amountsByCode.remove(UNKNOWN_ITEM);
    return new MeasuredBasket(
        amountsByCode, amounts == null || amounts[start] == Amounts.NONE ? null : sum);
  }

  private Baskets convertBatch(Baskets batch) {
    int[] items = new int[batch.getOccurrenceCount()];
    IntArrayList offsets = IntArrayList.of(0);
    for (int basket = 0; basket < batch.size(); basket++) {
      int start = offsets.topInt();
      int end = start;
      for (int offset = batch.offsets()[basket]; offset < batch.offsets()[basket + 1]; offset++) {
        int code = batch.items()[offset];
        if (scope.level() != null) {
          code = valueCodesByItem.getOrDefault(code, UNKNOWN_ITEM);
          if (code == UNKNOWN_ITEM || hasItem(items, start, end, code)) {
            continue;
          }
        }
        items[end++] = code;
      }
      if (hasRequiredItems(items, start, end)) {
        offsets.add(end);
      }
    }
    return new Baskets(Arrays.copyOf(items, offsets.topInt()), offsets.toIntArray());
  }

  private boolean hasRequiredItems(int[] items, int start, int end) {
    for (int code : requiredCodes) {
      if (!hasItem(items, start, end, code)) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasItem(int[] items, int start, int end, int code) {
    for (int offset = start; offset < end; offset++) {
      if (items[offset] == code) {
        return true;
      }
    }
    return false;
  }

  @Override
  public LocalDate getDate(String site, String batchId) {
    return source.getDate(site, batchId);
  }

  @Override
  public List<Map<String, String>> getTags(String site, String batchId) {
    throw new UnsupportedOperationException("the scope has already applied the tags");
  }

  @Override
  public long @Nullable [] getAmounts(String site, String batchId) {
    throw new UnsupportedOperationException("measureBatch applies the scope to the amounts");
  }

  @Override
  public int getItemCode(String name) {
    return scope.level() == null
        ? source.getItemCode(name)
        : Math.max(UNKNOWN_ITEM, Arrays.binarySearch(values, name) + 1);
  }

  @Override
  public String getItemName(int code) {
    return scope.level() == null || code == UNKNOWN_ITEM
        ? source.getItemName(code)
        : values[code - 1];
  }
}
