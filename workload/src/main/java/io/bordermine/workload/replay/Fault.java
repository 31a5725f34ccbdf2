package io.bordermine.workload.replay;

import java.io.IOException;
import java.time.Duration;

/** A failure that the {@code faults} workload causes at peak load; it has a phase of its own. */
public record Fault(String name, Injection injection) {
  /** Causes the failure, and returns after about {@code duration}, once it is repaired. */
  public interface Injection {
    void injectFor(Duration duration) throws IOException, InterruptedException;
  }
}
