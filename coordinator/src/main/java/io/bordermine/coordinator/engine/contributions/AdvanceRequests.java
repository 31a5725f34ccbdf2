package io.bordermine.coordinator.engine.contributions;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.counts.CountSums;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.sites.Call;
import io.bordermine.protocol.wire.AdvanceTask;
import java.time.Duration;
import java.util.Map;

/** Builds the tasks of a tier's refreshes and steps, and decides how they are routed. */
record AdvanceRequests(
    EngineContext context, TierCounts counts, Map<String, String> preferredNodes) {
  private static final Duration RETRY_DELAY = Duration.ofMillis(700);
  private static final Duration LARGE_PLAN_RETRY_DELAY = Duration.ofSeconds(3);
  private static final Duration SMALL_PLAN_SCAN_RETRY_DELAY = Duration.ofSeconds(5);
  private static final Duration SCAN_RETRY_DELAY = Duration.ofSeconds(10);

  /** The reply log stores a reply as it is, so all coordinators must read that form. */
  private static final int NEGATION_VERSION = 6;

  boolean isLarge(PlanVersion version) {
    return version.size() > context.tuning().largePlanSize();
  }

  Call.Routing getScanRouting() {
    return new Call.Routing(preferredNodes, SCAN_RETRY_DELAY, false);
  }

  Call.Routing getStepRouting(PlanVersion target) {
    return isLarge(target)
        ? getScanRouting()
        : new Call.Routing(preferredNodes, SMALL_PLAN_SCAN_RETRY_DELAY, false);
  }

  /** The other copy would take as long for a long refresh, and send it over the same uplink. */
  Call.Routing getRefreshRouting(RefreshSize size) {
    boolean isLarge = isLarge(counts.getSettled());
    return size == RefreshSize.BULK && isLarge
        ? getScanRouting()
        : new Call.Routing(
            preferredNodes,
            isLarge ? LARGE_PLAN_RETRY_DELAY : RETRY_DELAY,
            size == RefreshSize.SHORT);
  }

  AdvanceTask.Builder createRefreshTask(PlanVersion version, boolean awaitsCommit) {
    return createTask(version, version).setAcceptsJoinCoding(true).setAwaitsCommit(awaitsCommit);
  }

  /** {@code isPrepared} says that the sites have received the last delta of {@code target}. */
  AdvanceTask.Builder createStepTask(PlanVersion base, PlanVersion target, boolean isPrepared) {
    AdvanceTask.Builder task =
        createTask(base, target)
            .setMaxNamedItemCount(CountSums.computeMaxNamedItemCount(context.settings()));
    if (!isPrepared && base.equals(counts.getSettled())) {
      // A predicted step has no preparation that would check this limit.
      task.setMaxExcessCount(Math.max(context.settings().maxReportedCandidates(), target.size()));
    }
    if (!isPrepared || base.isEmpty() || base.ordinal() + 1 < target.ordinal()) {
      task.addAllDeltas(counts.getPlan().getDeltasAfter(base));
    }
    return task;
  }

  private AdvanceTask.Builder createTask(PlanVersion base, PlanVersion target) {
    return AdvanceTask.newBuilder()
        .setBaseVersion(base.id())
        .setPlanVersion(target.id())
        .setAcceptsNegation(context.runtime().network().getClusterVersion() >= NEGATION_VERSION);
  }
}
