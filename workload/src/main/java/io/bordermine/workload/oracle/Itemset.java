package io.bordermine.workload.oracle;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A set of item codes with value equality. It sorts and keeps the array that it is given. */
public record Itemset(int... items) {
  public Itemset {
    Arrays.sort(items);
  }

  public int size() {
    return items.length;
  }

  /** Returns the superset that also has {@code item}, which must not be a member. */
  public Itemset addItem(int item) {
    int[] extended = Arrays.copyOf(items, items.length + 1);
    extended[items.length] = item;
    return new Itemset(extended);
  }

  /** Returns the subsets that lack one item. */
  public Stream<Itemset> streamSubsets() {
    return IntStream.range(0, size()).mapToObj(this::removeItemAt);
  }

  private Itemset removeItemAt(int index) {
    int[] reduced = Arrays.copyOf(items, items.length - 1);
    System.arraycopy(items, index + 1, reduced, index, reduced.length - index);
    return new Itemset(reduced);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Itemset itemset && Arrays.equals(items, itemset.items);
  }

  @Override
  public int hashCode() {
    // Arrays.hashCode has only about a million values for pairs of 45,000 items.
    int hash = 1;
    for (int item : items) {
      hash = HashCommon.mix(hash + item);
    }
    return hash;
  }

  @Override
  public String toString() {
    return Arrays.toString(items);
  }
}
