package io.bordermine.site.border.resources;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.Simulation;
import org.junit.jupiter.api.Test;

class ProcessMemoryTest {
  private final ProcessMemory memory = new ProcessMemory(384 << 20);
  private final SharedResources shared = new SharedResources(BorderTuning.DEFAULT, memory);
  private final NodeRuntime runtime = new Simulation(1).addNode("site").start();

  @Test
  void largeReportsWaitForEachOtherInAProcessWithFewCopies() {
    memory.observeCopyCount(9);
    ProcessMemory.ReportPermit first = createPermit(WorkClass.WARM);
    assertTrue(first.acquire(3_000_000).isDone());
    var secondGrant = createPermit(WorkClass.WARM).acquire(3_000_000);
    assertFalse(secondGrant.isDone());
    first.release();
    assertTrue(secondGrant.isDone());
  }

  @Test
  void reportWaitsForNoMuchLargerOne() {
    assertTrue(createPermit(WorkClass.WARM).acquire(11_000_000).isDone());
    assertFalse(createPermit(WorkClass.WARM).acquire(11_000_000).isDone());
    assertTrue(createPermit(WorkClass.WARM).acquire(1_600_000).isDone());
    assertFalse(createPermit(WorkClass.WARM).acquire(1_600_000).isDone());
  }

  @Test
  void promotedReportStopsWaitingForABackgroundOne() {
    assertTrue(createPermit(WorkClass.BACKGROUND).acquire(3_000_000).isDone());
    Job job = shared.createJob(runtime, "site", WorkClass.BACKGROUND);
    var grant = memory.createReportPermit(job).acquire(3_000_000);
    assertFalse(grant.isDone());
    job.promoteTo(WorkClass.WARM);
    assertTrue(grant.isDone());
  }

  private ProcessMemory.ReportPermit createPermit(WorkClass workClass) {
    return memory.createReportPermit(shared.createJob(runtime, "site", workClass));
  }
}
