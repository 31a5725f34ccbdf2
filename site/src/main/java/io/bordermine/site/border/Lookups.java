package io.bordermine.site.border;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Grouping;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.counting.GroupCounter;
import io.bordermine.counting.ItemsetLookup;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.ScopeFilter;
import io.bordermine.counting.Segment;
import io.bordermine.counting.SizeCounter;
import io.bordermine.counting.ValueCounter;
import io.bordermine.protocol.ScopeCodec;
import io.bordermine.protocol.wire.LookupTask;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.SiteRange;
import io.bordermine.site.border.baskets.BatchSet;
import io.bordermine.site.border.baskets.Window;
import io.bordermine.site.border.plans.CopyContext;
import io.bordermine.site.border.plans.LocalCounts;
import io.bordermine.site.border.plans.PlanRegistry;
import io.bordermine.site.border.plans.PlanSlot;
import io.bordermine.site.border.resources.CountMove;
import io.bordermine.site.border.resources.Job;
import io.bordermine.site.border.resources.RefusalException;
import io.bordermine.site.border.resources.WorkClass;
import io.bordermine.site.log.format.RecordHeader;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Counts arbitrary itemsets. They are read from a plan that tracks them, or counted in a scan that
 * all waiting lookups of a scope share, and then moved to the requested position.
 */
final class Lookups {
  private final CopyContext copy;
  private final PlanRegistry registry;

  /** The scans that have not started. Guarded by this instance. */
  private final Map<PlanScope, SharedScan> queuedScans = new HashMap<>();

  private record Counts(SitePosition position, long[] values) {}

  /** A decoded task, with the itemsets' indexes in {@code source} if that tracks all of them. */
  private record Lookup(
      List<List<String>> itemsets, ScopeFilter filter, @Nullable PlanSlot source, int[] indexes) {}

  private record SharedScan(
      Job job,
      SitePosition position,
      Map<List<String>, Integer> indexes,
      CompletableFuture<Counts> result) {}

  Lookups(CopyContext copy, PlanRegistry registry) {
    this.copy = copy;
    this.registry = registry;
  }

  /** Call it on the event loop. */
  CompletableFuture<long[]> countItemsets(LookupTask task, SitePosition position, Job job) {
    List<PlanSlot> slots = registry.listCountedSlots();
    return job.submitPass(task.getSerializedSize(), () -> decodeTask(task, slots))
        .thenComposeAsync(
            lookup ->
                readCounts(lookup, position, job)
                    .thenCompose(counts -> moveCounts(lookup, counts, position, job)),
            copy.getLoop());
  }

  /** Scans each date in scope by itself, because no plan has counts by group. */
  Reply.Builder countGroups(LookupTask task, SiteRange range, ScanContext context) {
    ScopeFilter filter = copy.shared().filters.getFilter(ScopeCodec.decode(task.getScope()));
    var counter =
        new GroupCounter(
            decodeItemsets(task),
            Grouping.parse("groupBy", task.getGroupBy()),
            filter,
            copy.window().getDictionary());
    copy.window()
        .scanDays(
            range.getTo().getSequence(),
            filter.getScope().predicate(),
            context,
            (segments, day) ->
                counter.addSegments(
                    range.getSite(),
                    day == RecordHeader.UNDATED ? null : LocalDate.ofEpochDay(day),
                    segments,
                    context));
    return createGroupReply(
        range.toBuilder().addAllLookupCounts(LongList.of(counter.sumCounts())),
        counter.getCounts());
  }

  /** Computes a measure other than counts. */
  Reply.Builder computeMeasure(LookupTask task, SiteRange range, ScanContext context) {
    PlanScope scope = ScopeCodec.decode(task.getScope());
    List<List<String>> itemsets =
        decodeItemsets(task).stream().filter(itemset -> !itemset.isEmpty()).toList();
    long sequence = range.getTo().getSequence();
    Window window = copy.window();
    Map<String, long[]> groups =
        task.getMeasure() == LookupTask.Measure.AMOUNTS
            ? Map.of(
                "", window.sumValues(sequence, scope, new ValueCounter(itemsets, scope), context))
            : window.scanWindow(
                sequence,
                copy.shared().filters.getFilter(scope),
                "lookup",
                context,
                segments ->
                    SizeCounter.countSizes(
                        segments,
                        window.getDictionary(),
                        itemsets.stream().map(List::getFirst).toList(),
                        context));
    return createGroupReply(range.toBuilder(), groups);
  }

  private static Reply.Builder createGroupReply(
      SiteRange.Builder range, Map<String, long[]> groups) {
    groups.forEach((key, counts) ->
        range.addGroupCountsBuilder().setKey(key).addAllCounts(LongList.of(counts)));
    return Reply.newBuilder().addRanges(range);
  }

  private static List<List<String>> decodeItemsets(LookupTask task) {
    return task.getItemsetsList().stream()
        .map(itemset -> itemset.getNamesList().stream().distinct().sorted().toList())
        .toList();
  }

  private Lookup decodeTask(LookupTask task, List<PlanSlot> slots) {
    List<List<String>> itemsets = decodeItemsets(task);
    ScopeFilter filter = copy.shared().filters.getFilter(ScopeCodec.decode(task.getScope()));
    for (PlanSlot slot :
        slots.stream()
            .filter(slot -> slot.getPlan().getScope().equals(filter.getScope()))
            .sorted(Comparator.comparingInt(slot -> slot.getPlan().size()))
            .toList()) {
      int[] indexes = findIndexes(slot.getPlan(), itemsets);
      if (Arrays.stream(indexes).noneMatch(index -> index == Plan.ABSENT)) {
        return new Lookup(itemsets, filter, slot, indexes);
      }
    }
    return new Lookup(itemsets, filter, null, new int[0]);
  }

  private static int[] findIndexes(Plan plan, List<List<String>> itemsets) {
    Map<String, Integer> itemIds = new HashMap<>();
    itemsets.forEach(itemset -> itemset.forEach(name -> itemIds.put(name, Plan.ABSENT)));
    for (int item = 0; item < plan.getItemNames().size(); item++) {
      itemIds.replace(plan.getItemNames().get(item), item);
    }
    return itemsets.stream()
        .mapToInt(itemset ->
            itemset.stream()
                .map(itemIds::get)
                .sorted(Comparator.reverseOrder())
                .reduce(
                    Plan.ROOT,
                    (index, item) ->
                        index == Plan.ABSENT ? Plan.ABSENT : plan.findChild(index, item)))
        .toArray();
  }

  private CompletableFuture<Counts> readCounts(Lookup lookup, SitePosition position, Job job) {
    if (lookup.source == null) {
      return joinScan(lookup, position, job);
    }
    return lookup
        .source
        .useCounts(
            job,
            counts ->
                completedFuture(
                    new Counts(
                        counts.getPosition(),
                        Arrays.stream(lookup.indexes)
                            .mapToLong(counts::getTrackedCount)
                            .toArray())))
        .handle((counts, _) ->
            Optional.ofNullable(counts).filter(_ -> isNear(counts.position, position)))
        .thenCompose(counts ->
            counts.isPresent() ? completedFuture(counts.get()) : joinScan(lookup, position, job));
  }

  private static boolean isNear(SitePosition position, SitePosition target) {
    return LocalCounts.countChangedBaskets(position, target) <= target.getBasketCount() / 4;
  }

  private synchronized CompletableFuture<Counts> joinScan(
      Lookup lookup, SitePosition position, Job job) {
    SharedScan scan =
        queuedScans.computeIfAbsent(
            lookup.filter.getScope(), _ -> queueScan(lookup.filter, position));
    lookup.itemsets.forEach(itemset -> scan.indexes.putIfAbsent(itemset, scan.indexes.size()));
    int[] indexes = lookup.itemsets.stream().mapToInt(scan.indexes::get).toArray();
    return job.awaitJob(scan.job, scan.result)
        .thenApply(counts ->
            new Counts(
                counts.position,
                Arrays.stream(indexes).mapToLong(index -> counts.values[index]).toArray()))
        .exceptionallyCompose(error ->
            // Another lookup has chosen the scan's position, whose batches may be reclaimed.
            !scan.position.equals(position)
                    && error.getCause() instanceof RefusalException refusal
                    && refusal.getReason() == RefusalReason.HISTORY_RECLAIMED
                ? job.submitScan(
                        0, context -> scanWindow(lookup.itemsets, lookup.filter, position, context))
                    .thenApply(values -> new Counts(position, values))
                : CompletableFuture.failedFuture(error));
  }

  private SharedScan queueScan(ScopeFilter filter, SitePosition position) {
    Job job = copy.createJob(WorkClass.BACKGROUND);
    return new SharedScan(
        job,
        position,
        new LinkedHashMap<>(),
        job.submitScan(
                0, context -> scanWindow(closeScan(filter.getScope()), filter, position, context))
            .whenCompleteAsync((_, _) -> {}, copy.getLoop())
            .thenApply(values -> new Counts(position, values)));
  }

  private synchronized List<List<String>> closeScan(PlanScope scope) {
    return List.copyOf(Objects.requireNonNull(queuedScans.remove(scope)).indexes.keySet());
  }

  private long[] scanWindow(
      List<List<String>> itemsets, ScopeFilter filter, SitePosition position, ScanContext context) {
    return copy.window()
        .scanWindow(
            position.sequence(),
            filter,
            "lookup",
            context,
            segments -> countSegments(segments, itemsets, context));
  }

  private CompletableFuture<long[]> moveCounts(
      Lookup lookup, Counts counts, SitePosition target, Job job) {
    if (counts.position.equals(target)) {
      return completedFuture(counts.values);
    }
    Function<ScanContext, long[]> move =
        context ->
            copy.window()
                .readDifference(
                    counts.position.sequence(),
                    target.sequence(),
                    lookup.filter,
                    context,
                    _ -> new BatchSet(),
                    changes -> {
                      long[] sums = countSegments(changes.added(), lookup.itemsets, context);
                      long[] decreases = countSegments(changes.removed(), lookup.itemsets, context);
                      Arrays.setAll(
                          sums, index -> counts.values[index] + sums[index] - decreases[index]);
                      return sums;
                    })
                .orElseGet(() -> scanWindow(lookup.itemsets, lookup.filter, target, context));
    long basketCount = LocalCounts.countChangedBaskets(counts.position, target);
    return basketCount <= copy.getTuning().shortMoveBaskets()
        ? job.submitUpdate(
            new CountMove(lookup.itemsets.size(), basketCount, target.getBasketCount()), move)
        : job.submitScan(0, move);
  }

  private long[] countSegments(
      List<Segment> segments, List<List<String>> itemsets, ScanContext context) {
    return ItemsetLookup.count(segments, copy.window().getDictionary(), itemsets, context);
  }
}
