package io.bordermine.coordinator.results;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.result.CountSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides which snapshots are packed, within a budget for the heap that they keep reachable. */
record PackingBudget(long maxHeapBytes) {
  /** Fewer rows are stored at once, and then keep no plan reachable. */
  private static final int MIN_ROW_COUNT = 2 * RowBlock.MAX_ROW_COUNT;

  private static final int PLAN_BYTES_PER_ITEMSET = 22;

  /** Returns the base for {@code snapshot}, or null if its {@code rowCount} rows must be stored. */
  long @Nullable [] findBase(CountSnapshot snapshot, int rowCount, List<PackedSnapshot> retained) {
    if (rowCount < MIN_ROW_COUNT) {
      return null;
    }
    Set<long[]> bases = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<Plan> versions = Collections.newSetFromMap(new IdentityHashMap<>());
    long freeBytes = maxHeapBytes;
    for (PackedSnapshot packed : retained) {
      bases.add(packed.base);
      versions.add(packed.plan);
      freeBytes -= packed.getUnpackedBytes();
    }
    boolean addsVersion = versions.add(snapshot.getPlan());
    long retainedBytes = estimateBytes(bases, versions);
    // A snapshot of a retained version keeps nothing more reachable once it is packed.
    if ((addsVersion ? retainedBytes : 0) > freeBytes) {
      return null;
    }
    long[] closeBase = PackedSnapshot.findCloseBase(snapshot, bases);
    if (closeBase != null) {
      return closeBase;
    }
    // A base only saves bytes, so it leaves a third of the budget to later plans.
    long[] estimates = snapshot.getColumns().getFirst();
    return retainedBytes + (long) Long.BYTES * estimates.length <= freeBytes / 3 * 2
        ? estimates
        : PackedSnapshot.NO_BASE;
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
