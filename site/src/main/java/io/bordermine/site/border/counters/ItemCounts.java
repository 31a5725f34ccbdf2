package io.bordermine.site.border.counters;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.counting.CountList;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.site.border.resources.RefusalException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The counts of the items that a plan does not track, by dictionary code. Counts can be older than
 * the cached window, so they hold their own references to reusable codes.
 */
final class ItemCounts {
  /** Ends the references of the forks that a failure or a cancellation abandons. */
  private static final Cleaner CLEANER = Cleaner.create();

  private final ItemDictionary dictionary;
  private final PagedCounters counters;
  private final LongSupplier maxReportBytes;
  private final Cleaner.Cleanable references;
  private boolean released;

  /** {@code maxReportBytes} limits the heap of the names in one report. */
  ItemCounts(ItemDictionary dictionary, LongSupplier maxReportBytes) {
    this(dictionary, maxReportBytes, new PagedCounters());
  }

  private ItemCounts(
      ItemDictionary dictionary, LongSupplier maxReportBytes, PagedCounters counters) {
    this.dictionary = dictionary;
    this.maxReportBytes = maxReportBytes;
    this.counters = counters;
    addReferences(dictionary, counters, 1);
    references = CLEANER.register(this, () -> addReferences(dictionary, counters, -1));
  }

  /** Lets the dictionary reuse the codes. The counts must not be used again. */
  void release() {
    released = true;
    references.clean();
  }

  private void checkRetained() {
    if (released) {
      throw new IllegalStateException("the item counts have been released");
    }
  }

  private static void addReferences(
      ItemDictionary dictionary, PagedCounters counters, int difference) {
    IntArrayList codes = new IntArrayList();
    counters.visitCountsAbove(
        ItemDictionary.FIRST_WIDE_CODE, 0, (code, _) -> codes.add((int) code));
    dictionary.addReferences(codes.toIntArray(), difference);
  }

  /** Returns the previous count. The caller must hold a reference to {@code code}. */
  int addCount(int code, int difference) {
    checkRetained();
    try {
      int previous = counters.add(code, difference);
      if (code >= ItemDictionary.FIRST_WIDE_CODE
          && (previous == 0) != (previous + difference == 0)) {
        dictionary.addReferences(new int[] {code}, Integer.signum(difference));
      }
      return previous;
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /** Returns the count of an item that the plan now tracks, and forgets it. */
  int removeItem(String name) {
    int code = dictionary.findCode(name);
    return addCount(code, -counters.get(code));
  }

  /** Reverses {@link #removeItem}. */
  void addItem(String name, int count) {
    int[] codes = dictionary.encodeNames(new String[] {name});
    addCount(codes[0], count);
    dictionary.addReferences(codes, -1);
  }

  /** Adds {@code sign} times the {@code differences}, and returns the changes of the excesses. */
  SortedMap<String, Long> updateCounts(CountList differences, int sign, long quota) {
    var changes = new ExcessChanges();
    for (int index = 0; index < differences.size(); index++) {
      int code = (int) differences.getKey(index);
      int difference = sign * (int) differences.getCount(index);
      long previous = addCount(code, difference);
      changes.addChange(
          code,
          Plan.computeExcess(previous + difference, quota) - Plan.computeExcess(previous, quota));
    }
    return changes.byName;
  }

  /** Returns the excesses under {@code quota} minus those of {@code base} under its quota. */
  SortedMap<String, Long> subtractExcesses(long quota, ItemCounts base, long baseQuota) {
    var changes = new ExcessChanges();
    visitCountsAbove(
        quota,
        (code, count) ->
            changes.addChange(
                code,
                Plan.computeExcess(count, quota)
                    - Plan.computeExcess(base.counters.get((int) code), baseQuota)));
    base.visitCountsAbove(
        baseQuota,
        (code, count) ->
            changes.addChange(
                code,
                counters.get((int) code) > quota ? 0 : -Plan.computeExcess(count, baseQuota)));
    return changes.byName;
  }

  /** The item excesses of one report, which is refused before they outgrow its limit. */
  private final class ExcessChanges {
    final SortedMap<String, Long> byName = new TreeMap<>();
    private long freeBytes = maxReportBytes.getAsLong();

    void addChange(long code, long difference) {
      if (difference == 0) {
        return;
      }
      String name = dictionary.getName((int) code);
      freeBytes -= Report.estimateItemBytes(name);
      if (freeBytes < 0) {
        throw new RefusalException(
            RefusalReason.TOO_MANY_CANDIDATES,
            "over %d items exceed the quota, more than the site's heap holds"
                .formatted(byName.size()));
      }
      Report.addItemExcess(byName, name, difference);
    }
  }

  void visitCountsAbove(long threshold, CountVisitor visitor) {
    checkRetained();
    try {
      counters.visitCountsAbove(0, threshold, visitor);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /** Writes the items by name, because dictionary codes change with a restart. */
  void writeTo(DataOutput output) throws IOException {
    try {
      VectorBuilder builder = new VectorBuilder();
      visitCountsAbove(0, builder::add);
      SparseVector items = builder.build();
      output.writeInt(items.size());
      for (int index = 0; index < items.size(); index++) {
        output.writeUTF(dictionary.getName((int) items.keys()[index]));
        output.writeInt((int) items.values()[index]);
      }
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  static ItemCounts readFrom(
      DataInput input, ItemDictionary dictionary, LongSupplier maxReportBytes) throws IOException {
    ItemCounts counts = new ItemCounts(dictionary, maxReportBytes);
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      counts.addItem(input.readUTF(), input.readInt());
    }
    return counts;
  }

  ItemCounts copy() {
    checkRetained();
    try {
      return new ItemCounts(dictionary, maxReportBytes, counters.copy());
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  long getByteSize() {
    return counters.getByteSize();
  }
}
