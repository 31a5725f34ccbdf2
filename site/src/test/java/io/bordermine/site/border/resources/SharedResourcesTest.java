package io.bordermine.site.border.resources;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.counting.ScanContext;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.Simulation;
import io.bordermine.site.border.TestCoordinator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedResourcesTest {
  private final Simulation simulation = new Simulation(1);
  private final NodeRuntime runtime = simulation.addNode("site").start();
  private final SharedResources shared = new SharedResources();
  private final List<String> events = new ArrayList<>();

  @Test
  void scanThreadsFollowWindowSize() {
    shared.budgetShares.updateShare("small", 1);
    shared.budgetShares.updateShare("large", 99);
    NodeRuntime parallel =
        new NodeRuntime(
            runtime.loop(),
            runtime.network(),
            runtime.disk(),
            runtime.workers(),
            runtime.workers(),
            runtime.backgroundWorkers(),
            8,
            runtime.random());
    assertEquals(
        List.of(1, 8),
        Stream.of("small", "large")
            .map(site ->
                simulation.waitFor(
                    shared
                        .createJob(parallel, site, WorkClass.WARM)
                        .submitScan(0, ScanContext::parallelism),
                    TestCoordinator.TIMEOUT))
            .toList());
  }

  @Test
  void foregroundAndPromotedScansRunFirst() {
    Job promoted = shared.createJob(runtime, "site", WorkClass.BACKGROUND);
    Job cancelled = shared.createJob(runtime, "site", WorkClass.WARM);
    List<CompletableFuture<Boolean>> results =
        List.of(
            submitEvent(shared.createJob(runtime, "site", WorkClass.BACKGROUND), "background"),
            submitEvent(cancelled, "cancelled"),
            submitEvent(promoted, "promoted"),
            submitEvent(shared.createJob(runtime, "site", WorkClass.WARM), "foreground"));
    promoted.promoteTo(WorkClass.WARM);
    cancelled.cancel();
    assertTrue(results.get(1).isCancelled());
    simulation.waitFor(results.getFirst(), TestCoordinator.TIMEOUT);
    assertEquals(List.of("promoted", "foreground", "background"), events);
  }

  @Test
  void copiesShareOneFetchAndOnePlanUntilTheLastRelease() {
    Plan plan = Plan.EMPTY.extend(new PlanDelta(0.1, List.of("a"), new long[0], new int[0]));
    PlanCache.Reference first = shared.plans.acquireReference(plan.getVersion());
    PlanCache.Reference second = shared.plans.acquireReference(plan.getVersion());
    assertTrue(first.claimFetch(0));
    assertFalse(second.claimFetch(1));
    PreparedPlan decoded =
        simulation.waitFor(
            first.decodePlan(() -> plan, runtime.workers()), TestCoordinator.TIMEOUT);
    shared.plans.releaseReference(first);
    assertSame(decoded, second.getPlan().getNow(null));
    shared.plans.releaseReference(second);
    assertFalse(shared.plans.acquireReference(plan.getVersion()).getPlan().isDone());
  }

  private CompletableFuture<Boolean> submitEvent(Job job, String event) {
    return job.submitScan(0, _ -> events.add(event));
  }
}
