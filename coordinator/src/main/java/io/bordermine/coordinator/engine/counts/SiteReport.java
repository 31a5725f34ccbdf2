package io.bordermine.coordinator.engine.counts;

import io.bordermine.coordinator.routing.CountChanges;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * One site's decoded vector, and the bounds that follow from it under the site's own plan and
 * quota.
 */
public final class SiteReport {
  /** An added report has its counts in two dense and two sparse forms. */
  private static final int BYTES_PER_ITEMSET = 52;

  /** An excess takes about a byte in the log, and 16 bytes in each copy of a decoded report. */
  private static final int BYTES_PER_STORED_BYTE = 64;

  final Plan tree;
  final PlanVersion version;
  final long quota;
  final long basketCount;
  final int[] counts;

  /** The replies do not retract the excesses of polled candidates, so these include some. */
  private final SparseVector excesses;

  final Map<String, Long> itemExcesses;
  private final Map<String, Integer> itemIds;

  /** Inclusive bounds on a count. */
  public record Interval(long lower, long upper) {}

  /** Takes the sum of all replies of a site. {@code tree} is its plan or a successor. */
  public SiteReport(Plan tree, SiteState state, CountChanges replies) {
    this.tree = tree;
    version = state.version();
    quota = state.getQuota();
    basketCount = state.basketCount();
    counts = new int[version.size()];
    SparseVector tracked = replies.counts();
    for (int offset = 0; offset < tracked.size(); offset++) {
      counts[(int) tracked.keys()[offset]] = Math.toIntExact(tracked.values()[offset]);
    }
    itemIds = PlanMapping.indexItems(tree);
    excesses = replies.excesses();

    itemExcesses = new HashMap<>(replies.itemExcesses());
    itemExcesses.keySet().removeIf(name -> findItem(name) != Plan.ABSENT);
  }

  /**
   * Returns the peak heap of decoding a vector and calling {@link #toChanges}, which doubles it.
   */
  public static long estimateAdditionBytes(int planSize, long storedBytes) {
    return (long) BYTES_PER_ITEMSET * planSize + BYTES_PER_STORED_BYTE * storedBytes;
  }

  /** Returns the site's share of a tier's sums. */
  public CountChanges toChanges() {
    return new CountChanges(
        SparseVector.fromDense(Arrays.stream(counts).asLongStream().toArray(), 0),
        excesses.mapValues((key, excess) -> isTracked(key) ? 0 : excess),
        itemExcesses);
  }

  /** Returns the id of an item that the site tracks, or {@link Plan#ABSENT}. */
  int findItem(String name) {
    int id = itemIds.getOrDefault(name, Plan.ABSENT);
    return findChild(Plan.ROOT, id) == Plan.ABSENT ? Plan.ABSENT : id;
  }

  int findChild(int parent, int item) {
    int index = parent == Plan.ABSENT ? Plan.ABSENT : tree.findChild(parent, item);
    return index < version.size() ? index : Plan.ABSENT;
  }

  private boolean isTracked(long key) {
    return findChild(Plan.getKeyParent(key), Plan.getKeyItem(key)) != Plan.ABSENT;
  }

  /** Visits the tracked children and the candidates of {@code parent} that exceed the quota. */
  void visitExcesses(int parent, ExcessTable.Visitor visitor) {
    for (int offset = tree.getChildStart(parent); offset < tree.getChildEnd(parent); offset++) {
      int child = tree.getChild(offset);
      if (child < counts.length && counts[child] > quota) {
        visitor.accept(tree.getChildItem(offset), counts[child] - quota);
      }
    }
    long[] keys = excesses.keys();
    int found = Arrays.binarySearch(keys, Plan.createKey(parent, 0));
    for (int offset = found < 0 ? ~found : found;
        offset < keys.length && Plan.getKeyParent(keys[offset]) == parent;
        offset++) {
      if (!isTracked(keys[offset])) {
        visitor.accept(Plan.getKeyItem(keys[offset]), excesses.values()[offset]);
      }
    }
  }

  /** Returns the upper bound of each item, without a reference to this large report. */
  public ToLongFunction<String> boundItems() {
    Map<String, Long> bounds = new HashMap<>();
    listItemNames().forEach(name -> bounds.put(name, boundItemset(List.of(name)).upper()));
    long otherBound = boundExcess(0).upper();
    return name -> bounds.getOrDefault(name, otherBound);
  }

  /** Returns the items that {@link #boundItems} bounds individually. */
  public List<String> listItemNames() {
    return Stream.concat(itemIds.keySet().stream(), itemExcesses.keySet().stream()).toList();
  }

  Interval boundUntrackedItem(String name) {
    return boundExcess(itemExcesses.getOrDefault(name, 0L));
  }

  /** The site must not track the candidate. */
  Interval boundCandidate(int parent, int item) {
    int offset = Arrays.binarySearch(excesses.keys(), Plan.createKey(parent, item));
    return boundExcess(offset < 0 ? 0 : excesses.values()[offset]);
  }

  private Interval boundExcess(long excess) {
    long roundingStep = Plan.computeExcess(quota + 1, quota);
    return new Interval(
        excess == 0 ? 0 : quota + excess - roundingStep + 1, Math.min(basketCount, quota + excess));
  }

  /** Returns the bounds on any itemset at the site's position. */
  public Interval boundItemset(List<String> itemset) {
    List<String> names = itemset.stream().distinct().toList();
    int[] ids =
        names.stream().mapToInt(this::findItem).filter(id -> id != Plan.ABSENT).sorted().toArray();
    Interval interval = boundTrackedItems(ids);
    for (String name : names) {
      if (findItem(name) == Plan.ABSENT) {
        Interval item = boundUntrackedItem(name);
        interval =
            names.size() == 1 ? item : new Interval(0, Math.min(interval.upper(), item.upper()));
      }
    }
    return interval;
  }

  /** Follows the path of the ascending {@code ids}, and bounds them by each subset next to it. */
  private Interval boundTrackedItems(int[] ids) {
    long upper = basketCount;
    int prefix = Plan.ROOT;
    for (int end = ids.length - 1; end >= 0; end--) {
      for (int offset = 0; offset <= end; offset++) {
        int child = findChild(prefix, ids[offset]);
        if (child != Plan.ABSENT) {
          upper = Math.min(upper, counts[child]);
        } else if (version.isJoin(tree, prefix, ids[offset])) {
          Interval candidate = boundCandidate(prefix, ids[offset]);
          upper = Math.min(upper, candidate.upper());
          if (end == 0) {
            return new Interval(candidate.lower(), upper);
          }
        }
      }
      prefix = findChild(prefix, ids[end]);
      if (prefix == Plan.ABSENT) {
        return new Interval(0, upper);
      }
    }
    return new Interval(counts[prefix], counts[prefix]);
  }
}
