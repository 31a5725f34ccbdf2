package io.bordermine.counting;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.plan.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;

/** Baskets, their segments, and reference counts that share no code with the kernel. */
final class TestBaskets {
  final ItemDictionary dictionary = new ItemDictionary();
  final List<Segment> segments = new ArrayList<>();
  final TreeMap<String, BitSet> basketsByItem = new TreeMap<>();
  int basketCount;

  /** Creates up to four batches of random size, density and skew. */
  static TestBaskets createRandom(Random random) {
    TestBaskets baskets = new TestBaskets();
    boolean dense = random.nextBoolean();
    int itemCount = 1 + random.nextInt(dense ? 11 : 400);
    double skew = 1 + 3 * random.nextDouble();
    for (int batch = random.nextInt(5); batch > 0; batch--) {
      List<List<String>> rows = new ArrayList<>();
      for (int row = random.nextInt(1 << random.nextInt(12)); row > 0; row--) {
        // At most three long baskets: all subsets of what minCount baskets share are frequent.
        int length = 1 + random.nextInt(batch == 1 && row <= 3 ? 150 : 12);
        rows.add(
            random
                .doubles(length)
                .mapToObj(x -> "i" + (int) (Math.pow(x, skew) * itemCount))
                .toList());
      }
      baskets.addBatch(rows);
    }
    return baskets;
  }

  static ScanContext createContext(Random random) {
    return new ScanContext(ForkJoinPool.commonPool(), 1 + random.nextInt(3), () -> false);
  }

  void addBatch(List<List<String>> rows) {
    BasketBatchBuilder builder = new BasketBatchBuilder();
    for (List<String> row : rows) {
      for (String item : row) {
        builder.addItem(item);
        basketsByItem.computeIfAbsent(item, _ -> new BitSet()).set(basketCount);
      }
      builder.endBasket();
      basketCount++;
    }
    segments.add(Segment.encode(builder.build(), dictionary));
  }

  long countItemset(Collection<String> itemset) {
    BitSet matches = new BitSet();
    matches.set(0, basketCount);
    itemset.forEach(item -> matches.and(basketsByItem.getOrDefault(item, new BitSet())));
    return matches.cardinality();
  }

  Map<Set<String>, Long> findFrequentItemsets(long minCount) {
    Map<Set<String>, Long> result = new HashMap<>();
    addFrequentItemsets(Set.of(), List.copyOf(basketsByItem.keySet()), minCount, result);
    return result;
  }

  private void addFrequentItemsets(
      Set<String> prefix, List<String> items, long minCount, Map<Set<String>, Long> result) {
    List<String> frequentItems = new ArrayList<>();
    for (String item : items) {
      Set<String> itemset = new HashSet<>(prefix);
      itemset.add(item);
      long count = countItemset(itemset);
      if (count >= minCount) {
        result.put(itemset, count);
        addFrequentItemsets(itemset, frequentItems, minCount, result);
        frequentItems.add(item);
      }
    }
  }

  static Set<String> getItemset(Plan plan, int index) {
    Set<String> itemset = new HashSet<>();
    for (int node = index; node != Plan.ROOT; node = plan.getParent(node)) {
      itemset.add(plan.getItemNames().get(plan.getItem(node)));
    }
    return itemset;
  }

  static Map<Set<String>, Long> toMap(ItemsetTable table) {
    Map<Set<String>, Long> result = new HashMap<>();
    for (int row = 0; row < table.getRowCount(); row++) {
      result.merge(Set.copyOf(table.getItems(row)), table.counts()[row], Long::sum);
    }
    return result;
  }
}
