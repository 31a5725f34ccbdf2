package io.bordermine.workload.history;

import io.bordermine.client.QueryAnswer;
import io.bordermine.workload.oracle.Scope;
import java.util.List;
import java.util.Map;

/** One count request and its reply. Small counts must not be masked. */
public record Lookup(
    Scope scope, String allowLag, long sentNanos, long receivedNanos, Reply reply) {
  /** {@code catalogVersion} is ignored unless the scope has a level. */
  public record Reply(
      Map<String, Long> cut,
      long basketCount,
      long catalogVersion,
      List<String> laggingSites,
      List<String> unreachableSites,
      List<Count> counts) {}

  /** An exact count has equal bounds. */
  public record Count(List<String> items, long lowerBound, long upperBound) {}

  /** Returns the fields that the reply shares with the answer of a query. */
  ReceivedAnswer toAnswer() {
    return new ReceivedAnswer(
        receivedNanos,
        new QueryAnswer(
            "count",
            "sent at " + sentNanos,
            reply.cut,
            reply.basketCount,
            0,
            0,
            0,
            reply.laggingSites,
            reply.unreachableSites,
            List.of(),
            false,
            reply.catalogVersion),
        null);
  }
}
