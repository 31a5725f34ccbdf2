package io.bordermine.site.border;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.ItemExcessCodec;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** The content of a reply, computed by brute force or decoded for comparison. Zeros are omitted. */
record ReferenceReport(
    Map<Long, Long> counts, Map<Long, Long> excesses, Map<String, Long> itemExcesses) {

  static ReferenceReport decode(Reply reply) {
    return new ReferenceReport(
        toMap(VectorCodec.decode(reply.getCounts())),
        toMap(VectorCodec.decode(reply.getExcesses())),
        new TreeMap<>(ItemExcessCodec.decode(reply)));
  }

  private static Map<Long, Long> toMap(SparseVector vector) {
    Map<Long, Long> map = new TreeMap<>();
    for (int index = 0; index < vector.size(); index++) {
      map.put(vector.keys()[index], vector.values()[index]);
    }
    return map;
  }

  /** Returns what {@code plan} adds to {@code base}. */
  static ReferenceReport compute(Plan base, Plan plan, List<Set<String>> baskets) {
    var report = new ReferenceReport(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    long quota = plan.getQuota(baskets.size());
    ToLongFunction<Collection<String>> counter = createCounter(baskets);
    boolean complete = base.getVersion() == 0;
    for (int index = complete ? 0 : base.size(); index < plan.size(); index++) {
      addValue(report.counts, (long) index, counter.applyAsLong(listNames(plan, index)));
    }
    Set<Long> keys = listCandidates(plan);
    keys.removeAll(listCandidates(base));
    for (long key : keys) {
      List<String> names = listNames(plan, Plan.getKeyParent(key));
      names.add(plan.getItemNames().get(Plan.getKeyItem(key)));
      addValue(report.excesses, key, Plan.computeExcess(counter.applyAsLong(names), quota));
    }
    if (complete) {
      Map<String, Long> itemCounts = new TreeMap<>();
      baskets.forEach(basket -> basket.forEach(name -> addValue(itemCounts, name, 1)));
      plan.getItemNames().forEach(itemCounts::remove);
      itemCounts.forEach(
          (name, count) -> addValue(report.itemExcesses, name, Plan.computeExcess(count, quota)));
    }
    return report;
  }

  /**
   * Returns the reply to an advance from {@code base} on {@code before} to {@code plan} on {@code
   * after}.
   */
  static ReferenceReport computeAdvance(
      Plan base, List<Set<String>> before, Plan plan, List<Set<String>> after) {
    ReferenceReport report = compute(Plan.EMPTY, plan, after);
    if (base.getVersion() == 0) {
      return report;
    }
    ReferenceReport kept = compute(Plan.EMPTY, base, after);
    kept.excesses.keySet().removeAll(listCandidates(plan));
    kept.itemExcesses.keySet().retainAll(plan.getItemNames());
    report.excesses.putAll(kept.excesses);
    report.itemExcesses.putAll(kept.itemExcesses);
    return report.subtract(compute(Plan.EMPTY, base, before));
  }

  static int countAddedExcesses(Plan base, Plan plan, List<Set<String>> baskets) {
    ReferenceReport report = compute(Plan.EMPTY, plan, baskets);
    if (base.getVersion() != 0) {
      ReferenceReport earlier = compute(Plan.EMPTY, base, baskets);
      report.excesses.keySet().removeAll(earlier.excesses.keySet());
      report.itemExcesses.keySet().removeAll(earlier.itemExcesses.keySet());
    }
    return report.excesses.size() + report.itemExcesses.size();
  }

  /** Subtracts in place. */
  ReferenceReport subtract(ReferenceReport other) {
    other.counts.forEach((key, value) -> addValue(counts, key, -value));
    other.excesses.forEach((key, value) -> addValue(excesses, key, -value));
    other.itemExcesses.forEach((key, value) -> addValue(itemExcesses, key, -value));
    return this;
  }

  private static <K> void addValue(Map<K, Long> map, K key, long value) {
    if (map.merge(key, value, Long::sum) == 0) {
      map.remove(key);
    }
  }

  static Set<Long> listCandidates(Plan plan) {
    Set<Long> keys = new TreeSet<>();
    int[] operands = IntStream.range(1, plan.size()).filter(plan::isExpanded).toArray();
    for (int first : operands) {
      for (int second : operands) {
        if (plan.getParent(first) == plan.getParent(second)
            && plan.getItem(second) < plan.getItem(first)
            && plan.findChild(first, plan.getItem(second)) == Plan.ABSENT) {
          keys.add(Plan.createKey(first, plan.getItem(second)));
        }
      }
    }
    return keys;
  }

  static List<String> listNames(Plan plan, int index) {
    List<String> names = new ArrayList<>();
    for (int node = index; node != Plan.ROOT; node = plan.getParent(node)) {
      names.add(plan.getItemNames().get(plan.getItem(node)));
    }
    return names;
  }

  /** Returns a function that counts the baskets that contain all of some items. */
  static ToLongFunction<Collection<String>> createCounter(List<Set<String>> baskets) {
    Map<String, BitSet> occurrences = new HashMap<>();
    for (int index = 0; index < baskets.size(); index++) {
      for (String name : baskets.get(index)) {
        occurrences.computeIfAbsent(name, _ -> new BitSet()).set(index);
      }
    }
    return names -> {
      BitSet matches = new BitSet();
      matches.set(0, baskets.size());
      names.forEach(name -> matches.and(occurrences.getOrDefault(name, new BitSet())));
      return matches.cardinality();
    };
  }
}
