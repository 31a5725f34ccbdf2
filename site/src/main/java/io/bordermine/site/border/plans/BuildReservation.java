package io.bordermine.site.border.plans;

import io.bordermine.core.plan.Plan;
import io.bordermine.site.border.counters.BorderCounts;
import io.bordermine.site.border.plans.PlanSlot.SharingKey;
import io.bordermine.site.border.resources.Job;
import io.bordermine.site.border.resources.ProcessMemory;
import io.bordermine.site.border.resources.ProcessMemory.Purpose;
import io.bordermine.site.border.resources.WorkClass;
import java.util.Map;

/** Charges the counters of one build to the process while they grow. Thread-safe. */
final class BuildReservation {
  private final ProcessMemory memory;
  private final ProcessMemory.Reservation reservation;
  private final Plan plan;
  private final Job job;

  /** What the copy has reserved for its finished counts. */
  private final Map<SharingKey, Long> chargedBytes;

  BuildReservation(ProcessMemory memory, Plan plan, Job job, Map<SharingKey, Long> chargedBytes) {
    this.memory = memory;
    this.reservation = memory.createReservation();
    this.plan = plan;
    this.job = job;
    this.chargedBytes = chargedBytes;
  }

  /** Reserves what {@code counts} add to the copy's counts, and refuses above the limit. */
  void chargeCounts(BorderCounts counts) {
    SharingKey key = new SharingKey(plan.getTierId(), counts.getOrigin());
    long addedBytes = Math.max(0, counts.getByteSize() - chargedBytes.getOrDefault(key, 0L));
    reservation.setByteCount(addedBytes);
    if (addedBytes > 0) {
      memory.checkLimit(
          plan.size(),
          job.getWorkClass() == WorkClass.STANDBY ? Purpose.STANDBY_BUILD : Purpose.BUILD);
    }
  }

  void release() {
    reservation.setByteCount(0);
  }
}
