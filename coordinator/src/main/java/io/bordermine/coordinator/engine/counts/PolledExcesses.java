package io.bordermine.coordinator.engine.counts;

import io.bordermine.coordinator.routing.CountChanges;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The excesses that sites no longer report, because a step has polled their candidates. An excess
 * is a function of the count, so a site does not retract it. They are summed by plan index, so that
 * finding each candidate in the {@link ExcessTable} is done once, and not for each site.
 * Thread-safe.
 */
final class PolledExcesses {
  private static final int PAGE_BITS = 12;

  private final Map<PageId, Page> pages = new ConcurrentHashMap<>();

  /** Which itemsets were candidates depends on the version that a site has left. */
  private record PageId(PlanVersion base, int number) {}

  /** Its own lock. */
  private static final class Page {
    final long[] sums = new long[1 << PAGE_BITS];

    /** Has every itemset with a sum. */
    Plan tree;

    Page(Plan tree) {
      this.tree = tree;
    }
  }

  boolean isEmpty() {
    return pages.isEmpty();
  }

  long getByteSize() {
    return ((long) pages.size() * Long.BYTES) << PAGE_BITS;
  }

  /** Adds a part of the {@code counts} with which a site has left {@code base}. */
  void addCounts(Plan tree, PlanVersion base, long basketCount, SparseVector counts) {
    long quota = base.getQuota(basketCount);
    long[] indexes = counts.keys();
    int first = Arrays.binarySearch(indexes, base.size());
    for (int offset = first < 0 ? -first - 1 : first; offset < indexes.length; ) {
      if (counts.values()[offset] <= quota) {
        offset++;
        continue;
      }
      int number = (int) (indexes[offset] >> PAGE_BITS);
      Page page = pages.computeIfAbsent(new PageId(base, number), _ -> new Page(tree));
      synchronized (page) {
        page.tree = tree.size() > page.tree.size() ? tree : page.tree;
        for (; offset < indexes.length && indexes[offset] >> PAGE_BITS == number; offset++) {
          page.sums[(int) indexes[offset] & (page.sums.length - 1)] +=
              Plan.computeExcess(counts.values()[offset], quota);
        }
      }
    }
  }

  /**
   * Passes the sums to {@code sink}, and only then forgets them. It must not overlap with {@link
   * #addCounts}.
   */
  synchronized void drainSums(Consumer<CountChanges> sink) {
    pages.forEach((id, page) -> sink.accept(selectCandidates(id, page)));
    pages.clear();
  }

  private static CountChanges selectCandidates(PageId id, Page page) {
    Plan tree = page.tree;
    LongArrayList keys = new LongArrayList();
    LongArrayList excesses = new LongArrayList();
    Map<String, Long> itemExcesses = new HashMap<>();
    for (int offset = 0; offset < page.sums.length; offset++) {
      if (page.sums[offset] == 0) {
        continue;
      }
      int index = (id.number() << PAGE_BITS) + offset;
      int parent = tree.getParent(index);
      int item = tree.getItem(index);
      if (parent == Plan.ROOT) {
        itemExcesses.put(tree.getItemNames().get(item), page.sums[offset]);
      } else if (id.base().isJoin(tree, parent, item)) {
        keys.add(Plan.createKey(parent, item));
        excesses.add(page.sums[offset]);
      }
    }
    return new CountChanges(
        SparseVector.EMPTY, CountSums.createVector(keys, excesses), itemExcesses);
  }
}
