package io.bordermine.site.border;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.BasketBatchBuilder;
import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.CommittedLog.State;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A log whose operations commit at once, with injectable faults. */
final class InMemoryLog implements CommittedLog {
  static final long EPOCH = 7;
  static final int SEQUENCES_PER_DAY = 4;

  @Nullable Exception readFailure;
  @Nullable SiteAssignment assignment;
  long coordinatorTimeMillis;
  int missingPublishedCount;

  /** The number of further reads that omit the last basket of their batch. */
  int shortReadCount;

  private final List<Operation> operations = new ArrayList<>();
  private final Map<Long, List<Set<String>>> batches = new HashMap<>();
  private final Set<Long> reclaimedBatches = new HashSet<>();
  private Runnable listener = () -> {};
  private boolean serving = true;
  private long baseSequence;

  SitePosition insertBatch(List<Set<String>> baskets) {
    batches.put(operations.size() + 1L, baskets);
    return appendOperation(operations.size() + 1L, baskets.size(), 0);
  }

  /** Each basket has three draws from the items {@code i0} to {@code i<itemCount - 1>}. */
  SitePosition insertRandomBatch(int basketCount, int itemCount, RandomGenerator random) {
    return insertBatch(
        Stream.generate(() ->
                random
                    .ints(3, 0, itemCount)
                    .mapToObj(item -> "i" + item)
                    .collect(Collectors.toSet()))
            .limit(basketCount)
            .toList());
  }

  SitePosition expireBatch(long insertSequence) {
    return appendOperation(insertSequence, 0, getBaskets(insertSequence).size());
  }

  private SitePosition appendOperation(long insertSequence, int insertedCount, int expiredCount) {
    SitePosition previous = getHead();
    SitePosition position =
        new SitePosition(
            previous.sequence() + 1,
            31 * (previous.chainHash() + insertSequence) + getBaskets(insertSequence).hashCode(),
            previous.insertedBaskets() + insertedCount,
            previous.expiredBaskets() + expiredCount);
    operations.add(
        new Operation(
            position,
            insertSequence,
            insertedCount + expiredCount,
            getEpochDay(insertSequence),
            List.of()));
    listener.run();
    return position;
  }

  /** Replaces the last operation, an insert, as a recovery does. */
  SitePosition replaceLastBatch(List<Set<String>> baskets) {
    operations.removeLast();
    return insertBatch(baskets);
  }

  void reclaimExpiredBatches() {
    operations.stream()
        .filter(operation -> !operation.isInsert())
        .forEach(operation -> reclaimedBatches.add(operation.batchKey()));
  }

  void dropOperations(long newBaseSequence) {
    reclaimExpiredBatches();
    baseSequence = newBaseSequence;
  }

  @Override
  public long getBaseSequence() {
    return baseSequence;
  }

  void setServing(boolean newServing) {
    serving = newServing;
    listener.run();
  }

  SitePosition getHead() {
    return getPosition(operations.size());
  }

  SitePosition getPosition(long sequence) {
    return sequence == 0 ? SitePosition.ORIGIN : getOperation(sequence).position();
  }

  List<Long> listLiveBatches(SitePosition position) {
    Set<Long> live = new TreeSet<>();
    for (Operation operation : operations.subList(0, (int) position.sequence())) {
      if (!live.remove(operation.batchKey())) {
        live.add(operation.batchKey());
      }
    }
    return List.copyOf(live);
  }

  List<Set<String>> listBaskets(SitePosition position) {
    return listLiveBatches(position).stream().flatMap(batch -> getBaskets(batch).stream()).toList();
  }

  /** Returns the baskets in {@code scope}, with its items. */
  List<Set<String>> listBaskets(SitePosition position, PlanScope scope) {
    boolean keepsOthers = scope.mapping() != null && !scope.mapsToLevel();
    Map<String, String> mapping =
        scope.mapping() == null ? null : scope.mapping().getValuesByItem();
    return listLiveBatches(position).stream()
        .filter(batch ->
            getEpochDay(batch) >= scope.predicate().fromDate().toEpochDay()
                && getEpochDay(batch) <= scope.predicate().toDate().toEpochDay())
        .flatMap(batch -> getBaskets(batch).stream())
        .map(basket ->
            mapping == null
                ? basket
                : basket.stream()
                    .map(item -> mapping.getOrDefault(item, keepsOthers ? item : null))
                    .filter(Objects::nonNull)
                    .collect(Collectors.toSet()))
        .map(basket -> basket.containsAll(scope.requiredItems()) ? basket : Set.<String>of())
        .toList();
  }

  /** A day has {@link #SEQUENCES_PER_DAY} sequences, and every seventh batch is two days late. */
  static int getEpochDay(long insertSequence) {
    return (int)
        Math.max(0, insertSequence / SEQUENCES_PER_DAY - (insertSequence % 7 == 0 ? 2 : 0));
  }

  private List<Set<String>> getBaskets(long insertSequence) {
    return Objects.requireNonNull(batches.get(insertSequence));
  }

  @Override
  public State getState() {
    return new State(
        serving ? getHead() : null, operations.size(), EPOCH, serving ? "" : "recovering");
  }

  /** Replaces the listener, which belongs to a crashed process. */
  @Override
  public void addListener(Runnable newListener) {
    listener = newListener;
  }

  @Override
  public boolean confirmPosition(SitePosition position, boolean published) {
    boolean found =
        position.sequence() <= operations.size()
            && getPosition(position.sequence()).equals(position);
    missingPublishedCount += published && !found ? 1 : 0;
    return found;
  }

  @Override
  public Operation getOperation(long sequence) {
    assertTrue(sequence > baseSequence, "the operation has been dropped");
    return operations.get((int) sequence - 1);
  }

  @Override
  public @Nullable BasketBatch readBatch(long insertSequence) throws IOException {
    if (readFailure instanceof IOException e) {
      throw e;
    }
    if (readFailure instanceof RuntimeException e) {
      throw e;
    }
    BasketBatchBuilder builder = new BasketBatchBuilder();
    List<Set<String>> baskets = getBaskets(insertSequence);
    for (Set<String> basket : baskets.subList(0, baskets.size() - (shortReadCount-- > 0 ? 1 : 0))) {
      new TreeSet<>(basket).forEach(builder::addItem);
      builder.endBasket();
    }
    return reclaimedBatches.contains(insertSequence) ? null : builder.build();
  }

  @Override
  public void observeAnnouncement(ActivePlans announcement) {
    coordinatorTimeMillis = announcement.getTimeMillis();
  }

  @Override
  public long getHistoryEpoch() {
    return getState().epoch();
  }

  @Override
  public void assign(SiteAssignment newAssignment) {
    assignment = newAssignment;
  }
}
