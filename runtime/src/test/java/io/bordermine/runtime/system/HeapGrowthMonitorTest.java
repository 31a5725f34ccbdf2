package io.bordermine.runtime.system;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class HeapGrowthMonitorTest {
  @Test
  void collectsOnceForGrowthThatSurvivesAPause() {
    var monitor = new HeapGrowthMonitor();
    assertFalse(monitor.recordSample(100 << 20, 1));
    assertFalse(monitor.recordSample(300 << 20, 2));
    assertFalse(monitor.recordSample(300 << 20, 2));
    assertTrue(monitor.recordSample(300 << 20, 3));
    assertFalse(monitor.recordSample(310 << 20, 4));

    assertFalse(monitor.recordSample(100 << 20, 5));
    assertFalse(monitor.recordSample(200 << 20, 5));
    assertTrue(monitor.recordSample(200 << 20, 6));
  }
}
