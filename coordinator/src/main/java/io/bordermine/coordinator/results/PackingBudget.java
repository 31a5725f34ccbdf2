package io.bordermine.coordinator.results;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.result.CountSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides which snapshots are packed, within a budget for the heap that they keep reachable. */
record PackingBudget(long maxHeapBytes) {
  /** Fewer rows are stored at once, and then keep no plan reachable. */
  private static final int MIN_ROW_COUNT = 2 * RowBlock.MAX_ROW_COUNT;

  /** With larger differences, a snapshot becomes the base of later ones. */
  private static final int MAX_MEAN_BITS = 7;

  /** A base only saves bytes, while a plan that does not fit costs the storing of all rows. */
  private static final int BASE_BUDGET_DIVISOR = 4;

  /** Returns the base for {@code snapshot}, or null if its {@code rowCount} rows must be stored. */
  long @Nullable [] findBase(CountSnapshot snapshot, int rowCount, List<PackedSnapshot> retained) {
    if (rowCount < MIN_ROW_COUNT) {
      return null;
    }
    Set<long[]> bases = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<Plan> versions = Collections.newSetFromMap(new IdentityHashMap<>());
    long freeBytes = maxHeapBytes - collectReferences(retained, bases, versions);
    boolean addsVersion = versions.add(snapshot.getPlan());
    long retainedBytes = countBaseBytes(bases) + estimatePlanBytes(versions);
    // A snapshot of a retained version keeps nothing more reachable once it is packed.
    if ((addsVersion ? retainedBytes : 0) > freeBytes) {
      return null;
    }
    bases.add(PackedSnapshot.NO_BASE);
    long[] closest =
        Collections.min(
            bases,
            Comparator.comparingDouble(base -> PackedSnapshot.estimateMeanBits(snapshot, base)));
    long[] estimates = snapshot.getColumns().getFirst();
    long addedBytes = (long) Long.BYTES * estimates.length;
    boolean becomesBase =
        PackedSnapshot.estimateMeanBits(snapshot, closest) >= MAX_MEAN_BITS
            && retainedBytes + addedBytes <= freeBytes
            && countBaseBytes(bases) + addedBytes <= maxHeapBytes / BASE_BUDGET_DIVISOR;
    return becomesBase ? estimates : closest;
  }

  /** Returns the heap that {@code retained} keep reachable. A tier may share the plans. */
  static long countRetainedBytes(List<PackedSnapshot> retained) {
    Set<long[]> bases = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<Plan> versions = Collections.newSetFromMap(new IdentityHashMap<>());
    return collectReferences(retained, bases, versions)
        + countBaseBytes(bases)
        + estimatePlanBytes(versions);
  }

  /** Fills {@code bases} and {@code versions}, and returns the bytes that are not packed yet. */
  private static long collectReferences(
      List<PackedSnapshot> retained, Set<long[]> bases, Set<Plan> versions) {
    long unpackedBytes = 0;
    for (PackedSnapshot packed : retained) {
      bases.add(packed.base);
      versions.add(packed.plan);
      unpackedBytes += packed.getUnpackedBytes();
    }
    return unpackedBytes;
  }

  private static long countBaseBytes(Set<long[]> bases) {
    return bases.stream().mapToLong(column -> (long) Long.BYTES * column.length).sum();
  }

  private static long estimatePlanBytes(Set<Plan> versions) {
    long byteCount = 0;
    List<Plan> trees = new ArrayList<>();
    for (Plan version : versions) {
      boolean isShared = trees.stream().anyMatch(version::sharesNodesWith);
      byteCount += (long) version.size() * (isShared ? 1 : Plan.BYTES_PER_ITEMSET);
      if (!isShared) {
        trees.add(version);
      }
    }
    return byteCount;
  }
}
