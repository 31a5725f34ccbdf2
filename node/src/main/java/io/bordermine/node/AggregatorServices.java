package io.bordermine.node;

import io.bordermine.coordinator.aggregation.Aggregator;
import java.io.IOException;

/** Starts an aggregator, which stores nothing and so has nothing to catch up on. */
public final class AggregatorServices {
  private AggregatorServices() {}

  public static void start(NodeContext context) throws IOException {
    new Aggregator(context.platform().createRuntime("aggregator"), context.getCoordinatorParents())
        .start();
  }
}
