package io.bordermine.node;

import io.bordermine.coordinator.aggregation.Aggregator;
import io.bordermine.runtime.NodeRuntime;
import java.io.IOException;

/** Starts an aggregator, which stores nothing and so has nothing to catch up on. */
public final class AggregatorServices {
  private AggregatorServices() {}

  public static void start(NodeContext context) throws IOException {
    NodeRuntime runtime = context.platform().createRuntime("aggregator");
    new Aggregator(
            runtime, context.getCoordinatorParents(), context.createClockJumpDetector(runtime))
        .start();
  }
}
