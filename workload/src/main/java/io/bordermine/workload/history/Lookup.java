package io.bordermine.workload.history;

import io.bordermine.client.QueryAnswer;
import io.bordermine.core.analysis.ItemsetValues;
import io.bordermine.core.analysis.SizeProfiles;
import io.bordermine.workload.oracle.Scope;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One count request and its reply. Small counts must not be masked.
 *
 * @param values any sums of amounts at the reply's cut
 * @param sizes any counts by basket size at that cut
 */
public record Lookup(
    Scope scope,
    String allowLag,
    long sentNanos,
    long receivedNanos,
    Reply reply,
    @Nullable ItemsetValues values,
    @Nullable SizeProfiles sizes) {
  /** The {@code basketCount} of a reply that has only values or sizes. */
  public static final long NO_BASKET_COUNT = Long.MIN_VALUE;

  public Lookup(Scope scope, String allowLag, long sentNanos, long receivedNanos, Reply reply) {
    this(scope, allowLag, sentNanos, receivedNanos, reply, null, null);
  }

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
