package io.bordermine.site.border.plans;

import io.bordermine.site.border.resources.ProcessMemory;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Frees one copy's counts of finished scoped tiers, the least recently requested first. The leader
 * cannot, because it does not know their size. Confined to the event loop.
 */
final class SlotEviction {
  /** Whatever the other tiers take, scoped ones may keep the copy's budget divided by this. */
  private static final int GUARANTEED_SHARE_DIVISOR = 2;

  private final CopyContext copy;
  private final ProcessMemory memory;
  private long observedRefusalCount;

  SlotEviction(CopyContext copy) {
    this.copy = copy;
    memory = copy.shared().memory;
    observedRefusalCount = memory.getRefusalCount();
  }

  /**
   * Passes idle slots to {@code dropper} while the process exceeds its budget. Near its limit, or
   * after any copy's refusal, recently used and discarded versions follow.
   */
  void evictSlots(List<PlanSlot> slots, Consumer<PlanSlot> dropper) {
    long refusalCount = memory.getRefusalCount();
    boolean wasRefused = refusalCount != observedRefusalCount;
    observedRefusalCount = refusalCount;
    int largestSize =
        slots.stream()
            .filter(slot -> slot.findPlan() != null)
            .mapToInt(slot -> slot.getPlan().size())
            .max()
            .orElse(0);
    List<PlanSlot> candidates =
        slots.stream()
            .filter(this::isCandidate)
            .sorted(Comparator.comparingLong(slot -> slot.usage.getLastRequestNanos()))
            .toList();
    long keptBytes = candidates.stream().mapToLong(this::estimateBytes).sum();
    for (PlanSlot slot : candidates) {
      boolean exceedsBudget =
          keptBytes > copy.budget().getBudgetBytes() / GUARANTEED_SHARE_DIVISOR
              && memory.getTierBytes() > copy.budget().getProcessBytes()
              && slot.usage.isEvictable()
              && !slot.usage.wasRequestedWithin(copy.getTuning().gracePeriod());
      if (wasRefused || exceedsBudget || memory.isNearlyFull(largestSize)) {
        keptBytes -= estimateBytes(slot);
        dropper.accept(slot);
      }
    }
  }

  private boolean isCandidate(PlanSlot slot) {
    return !slot.usage.isInUse()
        && !slot.isCounting()
        && (slot.usage.isEvictable()
            || slot.usage.isObsolete(copy.getTuning().supersededGracePeriod()));
  }

  private long estimateBytes(PlanSlot slot) {
    return slot.getByteSize() + slot.reference.getByteSize() / copy.budget().getCopyCount();
  }
}
