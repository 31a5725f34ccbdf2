package io.bordermine.site.ingestion;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.partitions.ErasurePlan;
import io.bordermine.site.partitions.Fence;
import io.bordermine.site.replication.ReplicatedLog;
import io.bordermine.site.replication.WriteRequest;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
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

  /** Without {@code allowsSeveralDates}, an id that several dates have is refused. */
  public record Request(
      String receiptId,
      DayRange range,
      boolean allowsSeveralDates,
      boolean dryRun,
      @Nullable Fence fence) {}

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

  /** Erases the receipt on every date of {@code range}, without a fence. */
  public CompletableFuture<Reply> eraseReceipt(String receiptId, DayRange range, boolean dryRun) {
    return eraseReceipt(new Request(receiptId, range, true, dryRun, null));
  }

  /** Reads every header on the calling thread. */
  public CompletableFuture<Reply> eraseReceipt(Request request) {
    CompletableFuture<Reply> reply = running.computeIfAbsent(request, this::startRequest);
    return reply.whenComplete((_, _) -> running.remove(request, reply));
  }

  /** Searches all dates before it changes one, so that a refusal erases nothing. */
  private CompletableFuture<Reply> startRequest(Request request) {
    List<ErasurePlan> plans =
        ErasurePlan.createPlans(log.getIndex(), request.receiptId, request.range);
    CompletableFuture<Map<ErasurePlan, ErasurePlan.Result>> search =
        applyPlans(plans, true, request.fence);
    if (request.dryRun) {
      return search.thenApply(results -> createReply(request, results, List.of()));
    }
    return search
        .thenCompose(found -> {
          checkSingleDate(request, listDates(found));
          // An erasure drops the expired payloads, in which the id has yet to be found again.
          return applyPlans(
              found.entrySet().stream()
                  .sorted(Comparator.comparing(entry -> !entry.getValue().found()))
                  .map(Map.Entry::getKey)
                  .toList(),
              false,
              request.fence);
        })
        .thenCompose(results ->
            log.confirmErasures()
                .thenApply(offlineNodes -> createReply(request, results, offlineNodes)));
  }

  /**
   * Runs one command for each date, so that other writes run in between. Returns the results that
   * have the id or a similar one, or may have it at another node.
   */
  private CompletableFuture<Map<ErasurePlan, ErasurePlan.Result>> applyPlans(
      List<ErasurePlan> plans, boolean dryRun, @Nullable Fence fence) {
    Map<ErasurePlan, ErasurePlan.Result> results = new LinkedHashMap<>();
    // A former primary must not report that the receipt is absent.
    CompletableFuture<?> previous = log.submitWrite(new WriteRequest.ReadBarrier());
    for (ErasurePlan plan : plans) {
      previous =
          previous.thenCompose(_ ->
              log.submitCommand(() -> {}, planner -> planner.eraseReceipt(plan, dryRun, fence))
                  .thenAccept(result -> {
                    if (result.found()
                        || !result.similarIds().isEmpty()
                        || result.hasUnsearchedBatch()) {
                      results.put(plan, result);
                    }
                  }));
    }
    return previous.thenApply(_ -> results);
  }

  private static List<@Nullable LocalDate> listDates(Map<ErasurePlan, ErasurePlan.Result> results) {
    List<@Nullable LocalDate> dates = new ArrayList<>();
    results.forEach((plan, result) -> {
      if (result.found()) {
        dates.add(DayRange.toDate(plan.getEpochDay()));
      }
    });
    return dates;
  }

  /** Tills reuse receipt numbers, so the same id on another date may be another customer's. */
  private void checkSingleDate(Request request, List<@Nullable LocalDate> dates) {
    if (dates.size() > 1 && !request.allowsSeveralDates) {
      throw new BordermineException(
          ErrorCode.BATCH_CONFLICT,
          ("site %s has a receipt '%.100s' on each of %d dates %s, and has erased none; name the date with --date"
                  + " (fromDate and toDate), or pass --all-dates (allDates=true) to erase them all")
              .formatted(site, request.receiptId, dates.size(), formatDates(dates)));
    }
  }

  private static List<String> formatDates(List<@Nullable LocalDate> dates) {
    return dates.stream().map(date -> Objects.toString(date, "no date")).toList();
  }

  private Reply createReply(
      Request request, Map<ErasurePlan, ErasurePlan.Result> results, List<String> offlineNodes) {
    List<@Nullable LocalDate> dates = listDates(results);
    checkOutcome(
        request,
        dates,
        results.values().stream().flatMap(result -> result.similarIds().stream()).toList());
    return new Reply(
        results.values().stream().mapToInt(ErasurePlan.Result::removedCount).sum(),
        dates,
        offlineNodes);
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
                  formatDates(dates),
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
