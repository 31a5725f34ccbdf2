package io.bordermine.coordinator;

import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.Membership;
import io.bordermine.core.Threshold;
import io.bordermine.runtime.Cancellable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * What the HTTP API needs from the mining protocol. Methods are thread-safe and do not block.
 * Requests fail with {@code UNAVAILABLE} while this coordinator does not lead.
 */
public interface QueryEngine {
  /** Delivers any number of approximate answers, and then one exact answer or one error. */
  Cancellable submitQuery(Query query, Listener listener);

  /**
   * Delivers an exact answer now, and another one whenever the set of frequent itemsets may have
   * changed, until it is cancelled or fails. It waits for unreachable sites.
   */
  Cancellable watchThreshold(Threshold threshold, Listener listener);

  /** Counts arbitrary itemsets exactly at a fresh cut without lagging sites. */
  CompletableFuture<ItemsetCounts> countItemsets(List<List<String>> itemsets, Duration timeout);

  CompletableFuture<EngineStatus> getStatus();

  /** Receives answers on the engine's event loop, so it must not block. */
  interface Listener {
    void onAnswer(Answer answer);

    void onError(BordermineException error);
  }

  /** Which sites an exact answer may hold at an older sequence. */
  enum AllowLag {
    NONE,
    SLOW,
    UNREACHABLE
  }

  /**
   * A request for all frequent itemsets.
   *
   * @param exactOnly whether to omit approximate answers
   */
  record Query(Threshold threshold, AllowLag allowLag, Duration timeout, boolean exactOnly) {}

  /** The count of each requested itemset, in request order, at each site. */
  record ItemsetCounts(Cut cut, Membership membership, Map<String, long[]> countsBySite) {}
}
