package io.bordermine.coordinator.engine.counts;

import com.google.protobuf.ByteString;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.routing.CountChanges;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.ItemExcessCodec;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/**
 * The sum of the sites' reports, each under its own plan version: a total covers the sites that
 * track the itemset, and an excess sum those for which it is a candidate. Several threads may add
 * at once; no other method may overlap with an addition.
 */
public final class CountSums {
  /**
   * Encoding takes about 60 bytes for each entry of a part, which no tier's size includes. A part
   * is therefore a small fraction of its tier.
   */
  private static final int PART_COUNT = 64;

  private static final int MIN_PART_SIZE = 1 << 15;

  /**
   * An item's name and sum, and their copies in a planner, three trend samples and a checkpoint.
   */
  private static final int BYTES_PER_NAMED_ITEM = 400;

  private static final int ITEMS_PER_SIZE_CHECK = 512;

  final Totals totals;
  private final ExcessTable excesses;
  private final Map<String, Long> itemExcesses;

  /** The first read subtracts these from both. */
  private final PolledExcesses polledExcesses = new PolledExcesses();

  private volatile LongConsumer sizeCheck = _ -> {};

  public CountSums(int planSize) {
    this(new Totals(), new ExcessTable(), Map.of());
    ensureCapacity(planSize);
  }

  private CountSums(Totals totals, ExcessTable excesses, Map<String, Long> itemExcesses) {
    this.totals = totals;
    this.excesses = excesses;
    this.itemExcesses = new ConcurrentHashMap<>(itemExcesses);
  }

  /** Returns the most items that fit in a tier. A reply is parsed before the sums can refuse it. */
  public static long computeMaxNamedItemCount(EngineSettings settings) {
    return settings.tuning().memoryBytes() / BYTES_PER_NAMED_ITEM;
  }

  public CountSums copy() {
    return new CountSums(totals.copy(), getExcesses().copy(), itemExcesses);
  }

  /**
   * Sets the check that receives the estimated bytes of the tier while excesses are added. It
   * throws {@link MemoryLimitException} to stop that. No plan tells how many the sites will name.
   */
  public void setSizeCheck(LongConsumer check) {
    sizeCheck = check;
  }

  /** Runs the check of {@link #setSizeCheck}. It may overlap with additions. */
  public void checkSize() {
    sizeCheck.accept(StepPlanner.estimateByteSize(this, totals.getCapacity()));
  }

  /** Throws unless the sites have counted the {@code basketCount} baskets that their logs state. */
  public void requireBasketCount(long basketCount) {
    long countedBaskets = totals.getTotal(Plan.ROOT);
    if (countedBaskets != basketCount) {
      throw new IllegalStateException(
          "the sums have %d baskets, but the sites' logs have %d"
              .formatted(countedBaskets, basketCount));
    }
  }

  public void ensureCapacity(int planSize) {
    // A follower may read nothing between many steps.
    retractPolledExcesses();
    if (totals.getCapacity() < planSize) {
      // The headroom spares most growth steps a copy.
      totals.setCapacity(planSize + planSize / 32);
      excesses.ensureCapacity(totals.getCapacity());
    }
  }

  /** Adds {@code changes}, or subtracts them if {@code sign} is -1. */
  public void add(CountChanges changes, int sign) {
    totals.addVector(changes.counts(), sign);
    excesses.add(changes.excesses(), sign);
    CountChanges.addItemExcesses(changes.itemExcesses(), sign, itemExcesses);
    checkSize();
  }

  /** Adds the changes in {@code reply}, without expanding them in memory. */
  public void addEncoded(Reply reply) {
    VectorCodec.decodeInParts(reply.getCounts(), totals);
    addExcesses(reply);
  }

  private void addExcesses(Reply reply) {
    VectorCodec.decodeInParts(
        reply.getExcesses(),
        part -> {
          excesses.add(part, 1);
          checkSize();
        });
    List<ByteString> entries = reply.getItemExcessesList();
    for (int start = 0; start < entries.size(); start += ITEMS_PER_SIZE_CHECK) {
      int end = Math.min(entries.size(), start + ITEMS_PER_SIZE_CHECK);
      CountChanges.addItemExcesses(
          ItemExcessCodec.decode(entries.subList(start, end)), 1, itemExcesses);
      checkSize();
    }
  }

  /** Applies the reply with which a site has moved from version {@code base} to {@code target}. */
  public void addAdvance(Plan tree, PlanVersion base, SiteState target, Reply reply) {
    if (base.isEmpty() || base.size() == target.version().size()) {
      addEncoded(reply);
      return;
    }
    VectorCodec.decodeInParts(
        reply.getCounts(),
        part -> {
          totals.addVector(part, 1);
          polledExcesses.addCounts(tree, base, target.basketCount(), part);
        });
    addExcesses(reply);
  }

  /** Returns the sums of the joins' excesses. Several readers may call it at once. */
  ExcessTable getExcesses() {
    retractPolledExcesses();
    return excesses;
  }

  Map<String, Long> getItemExcesses() {
    retractPolledExcesses();
    return itemExcesses;
  }

  /** It may overlap with additions. */
  long countExcessBytes() {
    return excesses.getByteSize()
        + polledExcesses.getByteSize()
        + (long) BYTES_PER_NAMED_ITEM * itemExcesses.size();
  }

  private void retractPolledExcesses() {
    if (!polledExcesses.isEmpty()) {
      polledExcesses.drainSums(polled -> {
        excesses.add(polled.excesses(), -1);
        CountChanges.addItemExcesses(polled.itemExcesses(), -1, itemExcesses);
      });
    }
  }

  static SparseVector createVector(LongArrayList keys, LongArrayList values) {
    SparseVector vector = new SparseVector(keys.toLongArray(), values.toLongArray());
    SparseVector.sortPairs(vector.keys(), vector.values());
    return vector;
  }

  /** Returns encoded parts that add up to these sums, and can be decoded in parallel. */
  public List<Reply> encodeParts() {
    retractPolledExcesses();
    List<Reply> parts = new ArrayList<>();
    int capacity = totals.getCapacity();
    int partSize = (int) Math.max(MIN_PART_SIZE, (capacity + excesses.countEntries()) / PART_COUNT);
    for (int start = 0; start < capacity; start += partSize) {
      SparseVector part = totals.exportRange(start, Math.min(capacity, start + partSize));
      parts.add(
          new CountChanges(part, SparseVector.EMPTY, start == 0 ? itemExcesses : Map.of())
              .encode()
              .build());
    }
    excesses.exportParts(
        partSize,
        part -> parts.add(new CountChanges(SparseVector.EMPTY, part, Map.of()).encode().build()));
    return parts;
  }
}
