package io.bordermine.coordinator.results;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.result.CountSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which snapshots are packed, within a budget for the heap that they keep reachable.
 *
 * @param prefersSize whether to pack whenever that saves memory, even if it takes longer
 */
record PackingBudget(long maxHeapBytes, boolean prefersSize) {
  /** Fewer rows are stored at once, in about the time that packing would take. */
  private static final int MIN_ROW_COUNT = 2 * RowBlock.MAX_ROW_COUNT;

  private static final int MAX_ITEMSETS_PER_ROW = 16;
  private static final int BITS_PER_ROW = 72;
  private static final int PLAN_BYTES_PER_ITEMSET = 22;

  /** Returns the base for {@code snapshot}, or null if its {@code rowCount} rows must be stored. */
  long @Nullable [] findBase(CountSnapshot snapshot, int rowCount, List<PackedSnapshot> retained) {
    Plan plan = snapshot.getPlan();
    boolean isFaster = rowCount >= Math.max(MIN_ROW_COUNT, plan.size() / MAX_ITEMSETS_PER_ROW);
    if (!isFaster && !(prefersSize && rowCount >= MIN_ROW_COUNT)) {
      return null;
    }
    Set<long[]> bases = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<Plan> versions = Collections.newSetFromMap(new IdentityHashMap<>());
    long unpackedBytes = 0;
    for (PackedSnapshot packed : retained) {
      bases.add(packed.base);
      versions.add(packed.plan);
      unpackedBytes += packed.getUnpackedBytes();
    }
    long[] base = PackedSnapshot.selectBase(snapshot, bases);
    if (!isFaster
        && PackedSnapshot.estimateMeanBits(snapshot, base) * plan.size()
            > (double) BITS_PER_ROW * rowCount) {
      return null;
    }
    boolean addsBase = bases.add(base);
    boolean addsVersion = versions.add(plan);
    // A snapshot that adds neither keeps nothing more reachable once it is packed.
    long retainedBytes = addsBase || addsVersion ? estimateBytes(bases, versions) : 0;
    return unpackedBytes + retainedBytes <= maxHeapBytes ? base : null;
  }

  private static long estimateBytes(Set<long[]> bases, Set<Plan> versions) {
    long byteCount = bases.stream().mapToLong(column -> (long) Long.BYTES * column.length).sum();
    List<Plan> trees = new ArrayList<>();
    for (Plan version : versions) {
      boolean isShared = trees.stream().anyMatch(version::sharesNodesWith);
      byteCount += (long) version.size() * (isShared ? 1 : PLAN_BYTES_PER_ITEMSET);
      if (!isShared) {
        trees.add(version);
      }
    }
    return byteCount;
  }
}
