package io.bordermine.site.ingestion;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.partitions.ErasurePlan;
import io.bordermine.site.replication.ReplicatedLog;
import io.bordermine.site.replication.WriteRequest;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Erases receipts at one site. Thread-safe. */
public final class ErasureRequests {
  private static final int MAX_LISTED_IDS = 10;

  private final String site;
  private final ReplicatedLog log;

  /** The search of a large window may outlast a client's timeout, so a repeat joins it. */
  private final Map<Request, CompletableFuture<Reply>> running = new ConcurrentHashMap<>();

  private record Request(String receiptId, DayRange range, boolean dryRun) {}

  /**
   * The outcome of an erasure.
   *
   * @param basketCount the baskets that have left the window
   * @param dates those that have the receipt; null stands for the undated partition
   * @param offlineNodes those that will remove it when they return
   */
  public record Reply(
      int basketCount, List<@Nullable LocalDate> dates, List<String> offlineNodes) {}

  ErasureRequests(String site, ReplicatedLog log) {
    this.site = site;
    this.log = log;
  }

  /** Reads every header on the calling thread. */
  public CompletableFuture<Reply> eraseReceipt(String receiptId, DayRange range, boolean dryRun) {
    var request = new Request(receiptId, range, dryRun);
    CompletableFuture<Reply> reply = running.computeIfAbsent(request, this::startRequest);
    return reply.whenComplete((_, _) -> running.remove(request, reply));
  }

  /** One command for each date, so that other writes run in between. */
  private CompletableFuture<Reply> startRequest(Request request) {
    List<@Nullable LocalDate> dates = new ArrayList<>();
    List<String> similarIds = new ArrayList<>();
    // A former primary must not report that the receipt is absent.
    CompletableFuture<Integer> removedCount =
        log.submitWrite(new WriteRequest.ReadBarrier()).thenApply(_ -> 0);
    for (ErasurePlan plan :
        ErasurePlan.createPlans(log.getIndex(), request.receiptId, request.range, request.dryRun)) {
      removedCount =
          removedCount.thenCompose(count ->
              log.submitCommand(() -> {}, planner -> planner.eraseReceipt(plan))
                  .thenApply(result -> {
                    if (result.found()) {
                      dates.add(DayRange.toDate(plan.getEpochDay()));
                    }
                    similarIds.addAll(result.similarIds());
                    return count + result.removedCount();
                  }));
    }
    return removedCount.thenCompose(count ->
        (request.dryRun
                ? CompletableFuture.completedFuture(List.<String>of())
                : log.confirmErasures())
            .thenApply(offlineNodes -> {
              checkOutcome(request, dates, similarIds);
              return new Reply(count, dates, offlineNodes);
            }));
  }

  private void checkOutcome(
      Request request, List<@Nullable LocalDate> dates, List<String> similarIds) {
    if (!similarIds.isEmpty()) {
      throw new BordermineException(
          ErrorCode.PRECONDITION_FAILED,
          ("site %s %s '%.100s' on %d dates %s, but keeps %d ids that differ from it only in field names"
                  + " or padding; erase those that are the same receipt, each as written and with its date: %s")
              .formatted(
                  site,
                  request.dryRun ? "would erase" : "has erased",
                  request.receiptId,
                  dates.size(),
                  dates.stream().map(date -> Objects.toString(date, "no date")).toList(),
                  similarIds.size(),
                  String.join(", ", similarIds.stream().limit(MAX_LISTED_IDS).toList())));
    }
    if (dates.isEmpty()) {
      throw new BordermineException(
          ErrorCode.NOT_FOUND,
          "site %s has no receipt '%.100s'%s; write an id of several fields as NAME=VALUE,NAME=VALUE"
              .formatted(
                  site,
                  request.receiptId,
                  request.range.equals(DayRange.ALL) ? "" : " on those dates"));
    }
  }
}
