package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.engine.context.EngineTuning;
import java.util.HashMap;
import java.util.Map;

/**
 * The heap for approximate answers that copy their plan and intervals, and that their requests keep
 * for the next answer. Beyond it, a waiting query keeps its previous answer.
 */
public final class ApproximationBudget {
  /** Three columns, and the union with the previous answer's plan. */
  private static final int BYTES_PER_ITEMSET = 48;

  private final long maxBytes;
  private final Map<ClientRequest, Long> bytesByRequest = new HashMap<>();

  public ApproximationBudget(EngineTuning tuning) {
    maxBytes = tuning.memoryBytes() / 4;
  }

  /** Raises the reservation of {@code request}, which lasts until it ends. One always fits. */
  boolean tryReserve(ClientRequest request, int planSize) {
    long byteCount = (long) BYTES_PER_ITEMSET * planSize;
    long otherBytes =
        bytesByRequest.values().stream().mapToLong(Long::longValue).sum()
            - bytesByRequest.getOrDefault(request, 0L);
    if (otherBytes > 0 && otherBytes + byteCount > maxBytes) {
      return false;
    }
    bytesByRequest.merge(request, byteCount, Math::max);
    return true;
  }

  void release(ClientRequest request) {
    bytesByRequest.remove(request);
  }
}
