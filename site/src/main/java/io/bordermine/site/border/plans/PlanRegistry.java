package io.bordermine.site.border.plans;

import com.google.protobuf.ByteString;
import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.protocol.PlanCodec;
import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.protocol.wire.PlanChain;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.site.border.resources.Failures;
import io.bordermine.site.border.resources.Job;
import io.bordermine.site.border.resources.PlanCache;
import io.bordermine.site.border.resources.PreparedPlan;
import io.bordermine.site.border.resources.ProcessMemory;
import io.bordermine.site.border.resources.RefusalException;
import io.bordermine.site.border.resources.WorkClass;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The plan versions of one copy: fetches their plans and drops them. Confined to the loop. */
public final class PlanRegistry {
  /**
   * Obsolete plans keep their grace period while all plans take at most this share of the capacity.
   */
  private static final double MAX_GRACE_CAPACITY_SHARE = 0.25;

  /** A leader lists its plans every 5 s, so a longer interval is a disconnection. */
  private static final Duration MAX_LISTING_INTERVAL = Duration.ofSeconds(8);

  private final CopyContext copy;
  private final LongConsumer chainRequester;
  private final ProcessMemory.Reservation reservation;
  private final SlotEviction eviction;
  private final Map<Long, PlanSlot> slots = new LinkedHashMap<>();

  /** For each slot with a running fetch timer, the attempt that it waits for. */
  private final Map<PlanSlot, CompletableFuture<PreparedPlan>> fetches = new HashMap<>();

  private List<Long> activeVersions = List.of();
  private long lastListingNanos;

  /** The time of the first listing after the last disconnection. */
  private long connectionNanos;

  public PlanRegistry(CopyContext copy, LongConsumer chainRequester) {
    this.copy = copy;
    this.chainRequester = chainRequester;
    this.reservation = copy.shared().memory.createReservation();
    this.eviction = new SlotEviction(copy);
    lastListingNanos = copy.getLoop().nanoTime();
    connectionNanos = lastListingNanos;
  }

  /** Keeps the slot of {@code version} until {@code operation} has completed. */
  public <T> CompletableFuture<T> useSlot(
      long version, Function<PlanSlot, CompletableFuture<T>> operation) {
    PlanSlot slot = openSlot(version);
    slot.usage.beginRequest();
    return operation
        .apply(slot)
        .whenCompleteAsync(
            (_, failure) -> {
              slot.usage.endRequest(failure == null);
              if (failure != null
                  && !slot.usage.isReached()
                  && !slot.usage.isInUse()
                  && Failures.toRefusal(failure).getReason() == RefusalReason.TOO_MANY_CANDIDATES) {
                dropSlot(slot); // A smaller step follows, and needs the memory.
              }
            },
            copy.getLoop());
  }

  private PlanSlot openSlot(long version) {
    return slots.computeIfAbsent(version, _ -> new PlanSlot(version, copy, this::updateUsedBytes));
  }

  public List<PlanSlot> listSlots() {
    return List.copyOf(slots.values());
  }

  /** Follows the leader's order of the active versions, which begins with the smallest. */
  List<PlanSlot> listSlotsByPriority() {
    return Stream.concat(activeVersions.stream().map(slots::get), slots.values().stream())
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  boolean hasTier(long tierId) {
    return slots.values().stream()
        .anyMatch(slot -> slot.findPlan() != null && slot.getPlan().getTierId() == tierId);
  }

  /** Returns whether a leader has been heard throughout the last {@code period}. */
  boolean hasBeenListedFor(Duration period) {
    return !isDisconnected() && copy.getLoop().nanoTime() - connectionNanos >= period.toNanos();
  }

  private boolean isDisconnected() {
    return copy.getLoop().nanoTime() - lastListingNanos > MAX_LISTING_INTERVAL.toNanos();
  }

  public List<PlanSlot> listCountedSlots() {
    return slots.values().stream().filter(PlanSlot::isCounted).toList();
  }

  /** Unlisted plans are dropped only here, so all counts survive an outage of the coordinators. */
  public void acceptActivePlans(ActivePlans plans) {
    if (isDisconnected()) {
      connectionNanos = copy.getLoop().nanoTime();
      listCountedSlots().forEach(slot -> slot.usage.recordReconnection());
    }
    lastListingNanos = copy.getLoop().nanoTime();
    activeVersions = plans.getVersionsList();
    activeVersions.forEach(this::openSlot);
    slots.forEach((version, slot) -> {
      int pendingIndex = plans.getPendingVersionsList().indexOf(version);
      slot.usage.recordListing(
          activeVersions.contains(version),
          pendingIndex >= 0,
          pendingIndex >= 0 && pendingIndex < plans.getEvictableCount());
    });
    Duration gracePeriod = copy.getTuning().gracePeriod();
    dropInactiveSlots(slot ->
        !slot.usage.wasListedWithin(gracePeriod) && !slot.usage.wasRequestedWithin(gracePeriod));
    dropInactiveSlots(slot ->
        isSuperseded(slot)
            && !slot.usage.wasRequestedWithin(copy.getTuning().supersededGracePeriod()));
    dropObsoleteSlotsIfLarge();
    evictSlots();
  }

  private void evictSlots() {
    eviction.evictSlots(listSlots(), this::dropIfUnneeded);
  }

  /** The coordinator gives the memory of a discarded tier to the next one. */
  private void dropObsoleteSlotsIfLarge() {
    long itemsetCount =
        slots.values().stream()
            .filter(slot -> slot.findPlan() != null)
            .mapToLong(slot -> slot.getPlan().size())
            .sum();
    if (itemsetCount > MAX_GRACE_CAPACITY_SHARE * copy.budget().getItemsetCapacity()) {
      dropInactiveSlots(slot -> slot.usage.isObsolete(copy.getTuning().supersededGracePeriod()));
    }
  }

  /** Drops the idle scoped tiers whose counts precede an expiry, and thus keep its items. */
  void dropOutdatedSlots(SitePosition committed) {
    dropInactiveSlots(slot ->
        slot.usage.isEvictable() && slot.isCounted() && slot.mayKeepExpiredItems(committed));
  }

  /** Call it before a tier gains a version, so that a construction holds two of them at most. */
  void dropSupersededSlots() {
    dropInactiveSlots(this::isSuperseded);
    dropObsoleteSlotsIfLarge();
    evictSlots();
  }

  /**
   * If memory is scarce, drops the other unreached steps from {@code base} within its tier. After
   * one copy's refusal the coordinator tries smaller steps, whose plans would accumulate here.
   */
  void dropReplacedSteps(PlanSlot base, PlanSlot step) {
    if (base.findPlan() == null || copy.shared().memory.hasCapacityFor(base.getPlan().size())) {
      return;
    }
    for (PlanSlot slot : listSlots()) {
      if (slot.version != step.version
          && !slot.usage.isReached()
          && !slot.usage.isActive()
          && slot.findPlan() != null
          && slot.getPlan().getTierId() == base.getPlan().getTierId()
          && slot.getPlan().getDeltaCount() == base.getPlan().getDeltaCount() + 1) {
        dropSlot(slot);
      }
    }
  }

  private void dropInactiveSlots(Predicate<PlanSlot> condition) {
    for (PlanSlot slot : listSlots()) {
      if (!slot.usage.isActive() && !slot.usage.isInUse() && condition.test(slot)) {
        dropIfUnneeded(slot);
      }
    }
  }

  private void dropIfUnneeded(PlanSlot slot) {
    List<PlanSlot> dependents = listDependentSlots(slot);
    if (dependents.isEmpty()) {
      dropSlot(slot);
    }
    // Only its plan tells whether an active version derives from this one.
    for (PlanSlot dependent : dependents) {
      var _ = fetchPlan(dependent);
    }
  }

  /**
   * Returns the uncounted active versions whose closest source is, or may be, {@code source}. A
   * standby derives a version only after the leader has stopped listing its predecessor.
   */
  private List<PlanSlot> listDependentSlots(PlanSlot source) {
    if (!source.isCounted() && !source.isCounting()) {
      return List.of();
    }
    List<PlanSlot> closerSources =
        listCountedSlots().stream().filter(slot -> isBuiltFrom(slot, source)).toList();
    // A plan that this copy refuses never becomes known.
    boolean mayPrecedeUnknownPlan =
        source.usage.wasListedWithin(copy.getTuning().gracePeriod())
            && closerSources.stream()
                .noneMatch(closer -> closer.getPlan().getTierId() == source.getPlan().getTierId());
    return slots.values().stream()
        .filter(slot -> slot.usage.isActive() && !slot.isCounted())
        .filter(slot ->
            slot.findPlan() == null
                ? mayPrecedeUnknownPlan
                : isBuiltFrom(slot, source)
                    && closerSources.stream().noneMatch(closer -> isBuiltFrom(slot, closer)))
        .toList();
  }

  private static boolean isBuiltFrom(PlanSlot slot, PlanSlot predecessor) {
    return slot.version != predecessor.version && slot.getPlan().isBuiltFrom(predecessor.version);
  }

  /**
   * Returns whether this site has left the slot's version for a later one of its tier. The version
   * may still be listed for other sites.
   */
  boolean isSuperseded(PlanSlot slot) {
    PreparedPlan prepared = slot.findPlan();
    if (prepared == null
        || slot.usage.mayBeCatchUpBase()
        || slots.values().stream().anyMatch(other -> other.usage.needsBase(slot.version))) {
      return false;
    }
    // A lagging standby keeps its best counts, from which it derives those of the later version.
    boolean hasCounts = slot.isCounted() || slot.isCounting();
    return slots.values().stream()
        .anyMatch(other ->
            other.usage.isCurrent()
                && (hasCounts ? other.isCounted() : other.findPlan() != null)
                && other.getPlan().getTierId() == prepared.plan().getTierId()
                && other.getPlan().getDeltaCount() > prepared.plan().getDeltaCount());
  }

  public void dropSlot(PlanSlot slot) {
    if (slots.remove(slot.version, slot)) {
      slot.drop();
    }
  }

  /** Only one version of a tier outlasts its growth. */
  private void updateUsedBytes() {
    long usedBytes = 0;
    Map<Long, Long> tierBytes = new HashMap<>();
    for (PlanSlot slot : listCountedSlots()) {
      usedBytes += slot.getByteSize();
      tierBytes.merge(slot.getPlan().getTierId(), slot.getByteSize(), Math::max);
    }
    long retainedBytes = tierBytes.values().stream().mapToLong(Long::longValue).sum();
    copy.budget().setUsedBytes(usedBytes, usedBytes - retainedBytes);
    reservation.setByteCount(
        computeDistinctBytes().values().stream().mapToLong(Long::longValue).sum());
  }

  /** Returns the size of each group of counts that share their pages. */
  Map<PlanSlot.SharingKey, Long> computeDistinctBytes() {
    Map<PlanSlot.SharingKey, Long> byteCounts = new HashMap<>();
    listCountedSlots()
        .forEach(slot -> byteCounts.merge(slot.getSharingKey(), slot.getByteSize(), Math::max));
    return byteCounts;
  }

  /** Returns the tiers of all versions, or nothing while the plan of an active one is missing. */
  Optional<Set<Long>> listTierIds() {
    Set<Long> tierIds = new HashSet<>();
    for (PlanSlot slot : slots.values()) {
      if (slot.findPlan() != null) {
        tierIds.add(slot.getPlan().getTierId());
      } else if (slot.usage.isActive()) {
        return Optional.empty();
      }
    }
    return Optional.of(tierIds);
  }

  public List<Long> listKnownVersions() {
    return slots.values().stream()
        .filter(slot -> slot.findPlan() != null)
        .map(slot -> slot.version)
        .toList();
  }

  private @Nullable Plan findPlan(long version) {
    PlanSlot slot = slots.get(version);
    if (slot == null || slot.findPlan() == null) {
      return version == Plan.EMPTY.getVersion() ? Plan.EMPTY : null;
    }
    return slot.getPlan();
  }

  /** Ignores a chain whose base has been dropped meanwhile, because the fetch is repeated. */
  public void acceptChain(PlanChain chain) {
    PlanSlot slot = slots.get(chain.getVersion());
    Plan base = chain.getBaseVersionsCount() == 0 ? Plan.EMPTY : findPlan(chain.getBaseVersions(0));
    if (slot != null && base != null) {
      var _ = decodePlan(slot, base, chain.getDeltasList());
    }
  }

  /** Returns the slot's plan on the event loop. */
  CompletableFuture<PreparedPlan> decodePlan(PlanSlot slot, Plan base, List<ByteString> deltas) {
    // All copies in the process wait for this job, so no request may cancel or delay it.
    Job job = copy.createJob(WorkClass.WARM);
    // An added itemset takes about one byte, and even a short delta may copy the base.
    long byteCount = deltas.stream().mapToLong(ByteString::size).sum();
    return slot.reference
        .decodePlan(
            () -> applyDeltas(base, deltas, slot.version),
            decoder -> {
              var _ =
                  job.submitPass(
                      base.size() + byteCount,
                      () -> {
                        decoder.run();
                        return true;
                      });
            })
        .whenCompleteAsync((_, _) -> {}, copy.getLoop());
  }

  private Plan applyDeltas(Plan base, List<ByteString> deltas, long version) {
    if (deltas.isEmpty()) {
      throw new RefusalException(
          RefusalReason.UNAVAILABLE, "plan version %x is unknown".formatted(version));
    }
    Plan plan = base;
    for (ByteString bytes : deltas) {
      PlanDelta delta = PlanCodec.decode(plan, bytes);
      long planSize = (long) plan.size() + delta.itemNames().size() + delta.candidateKeys().length;
      copy.budget().checkPlanSize(planSize);
      copy.shared().memory.checkPlanSize(planSize);
      if (!delta.itemNames().isEmpty()) {
        copy.budget()
            .checkPlanItems(
                Stream.concat(plan.getItemNames().stream(), delta.itemNames().stream()));
      }
      plan = plan.extend(delta);
    }
    return plan;
  }

  /** Returns the slot's plan on the event loop, and requests its chain while it is missing. */
  public CompletableFuture<PreparedPlan> fetchPlan(PlanSlot slot) {
    CompletableFuture<PreparedPlan> plan = slot.reference.getPlan();
    if (plan.isDone()) {
      return plan;
    }
    if (fetches.put(slot, plan) == null) {
      requestChain(slot);
    }
    return plan.whenCompleteAsync((_, _) -> {}, copy.getLoop());
  }

  private void requestChain(PlanSlot slot) {
    if (slot.isDropped() || Objects.requireNonNull(fetches.get(slot)).isDone()) {
      var _ = fetches.remove(slot);
      return;
    }
    if (slot.reference.claimFetch(copy.getLoop().nanoTime())) {
      chainRequester.accept(slot.version);
    }
    copy.getLoop().schedule(PlanCache.FIRST_FETCH_TIMEOUT, () -> requestChain(slot));
  }
}
