package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.engine.context.EngineTuning;
import io.bordermine.core.result.ItemsetListing;
import io.bordermine.runtime.MemoryAccount;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap for approximate answers: the copies of plans and intervals that are being computed, and
 * the content that a request retains to refine its next answer. Confined to the event loop.
 */
public final class ApproximationBudget {
  /** Three columns, and the union with the previous answer's plan. */
  private static final int BYTES_PER_ITEMSET = 48;

  private final MemoryAccount.Budget copyMemory;
  private final MemoryAccount.Budget contentMemory;
  private final Map<ClientRequest, Long> copyBytesByRequest = new HashMap<>();
  private final Map<ClientRequest, List<MemoryAccount.Reservation>> contentsByRequest =
      new HashMap<>();

  /** The requests whose content may be evicted while they are idle, oldest first. */
  private final Map<ClientRequest, BooleanSupplier> idleChecksByRequest = new LinkedHashMap<>();

  public ApproximationBudget(EngineTuning tuning, MemoryAccount account) {
    copyMemory = account.createBudget(tuning.memoryBytes() / 4);
    contentMemory = account.createBudget(tuning.memoryBytes() / 4);
  }

  /** Reserves a copy for {@code request}, in place of its previous one. One always fits. */
  boolean tryReserve(ClientRequest request, int planSize) {
    release(request);
    long byteCount = (long) BYTES_PER_ITEMSET * planSize;
    if (!copyMemory.tryAddBytes(byteCount)) {
      return false;
    }
    copyBytesByRequest.put(request, byteCount);
    return true;
  }

  /** Releases the copy of {@code request}. */
  void release(ClientRequest request) {
    Long byteCount = copyBytesByRequest.remove(request);
    if (byteCount != null) {
      copyMemory.tryAddBytes(-byteCount);
    }
  }

  /** Makes {@code sent} the last approximation of {@code request}, if its content fits. */
  boolean tryRetainContent(ClientRequest request, SentApproximation sent) {
    SentApproximation previous = request.lastApproximation;
    releaseContent(request);
    try (var probe =
        contentMemory.tryReserveBytes(sent.getListing().snapshot(), sent.contentBytes())) {
      retainContent(request, probe == null ? previous : sent);
      return probe != null;
    }
  }

  /** Makes {@code sent} the last approximation of {@code request}, even beyond the limit. */
  void retainContent(ClientRequest request, @Nullable SentApproximation sent) {
    releaseContent(request);
    request.lastApproximation = sent;
    if (sent != null && sent.content() != null) {
      ItemsetListing listing = sent.getListing();
      contentsByRequest.put(
          request,
          List.of(
              contentMemory.reserveBytes(listing.snapshot(), sent.contentBytes()),
              contentMemory.reserveBytes(
                  request, (long) Integer.BYTES * listing.extraIndexes().length)));
    }
  }

  /** Makes the current content of {@code request} evictable whenever {@code isIdle} holds. */
  void allowEviction(ClientRequest request, BooleanSupplier isIdle) {
    idleChecksByRequest.put(request, isIdle);
  }

  /** Drops the oldest evictable content, and returns whether there was any. */
  boolean evictOldestContent() {
    Optional<ClientRequest> oldest =
        idleChecksByRequest.entrySet().stream()
            .filter(entry -> entry.getValue().getAsBoolean())
            .map(Map.Entry::getKey)
            .findFirst();
    oldest.ifPresent(request -> {
      SentApproximation last = request.lastApproximation;
      retainContent(request, last == null ? null : last.withoutContent());
    });
    return oldest.isPresent();
  }

  /** Ends the charge for the content of {@code request}, which a later execution may renew. */
  void releaseContent(ClientRequest request) {
    contentsByRequest.getOrDefault(request, List.of()).forEach(MemoryAccount.Reservation::close);
    contentsByRequest.remove(request);
    idleChecksByRequest.remove(request);
  }
}
