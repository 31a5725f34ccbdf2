package io.bordermine.site.border.resources;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class ProcessMemoryTest {
  @Test
  void largeReportsWaitForEachOtherInAProcessWithFewCopies() {
    ProcessMemory memory = new ProcessMemory(384 << 20);
    memory.observeCopyCount(9);
    ProcessMemory.ReportPermit first = memory.createReportPermit();
    assertTrue(first.acquire(3_000_000).isDone());
    var secondGrant = memory.createReportPermit().acquire(3_000_000);
    assertFalse(secondGrant.isDone());
    first.release();
    assertTrue(secondGrant.isDone());
  }
}
