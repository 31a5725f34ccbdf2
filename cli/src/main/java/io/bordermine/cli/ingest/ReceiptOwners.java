package io.bordermine.cli.ingest;

import io.bordermine.client.BatchOverlaps;
import io.bordermine.client.BordermineClient;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The batches of one site and date that may hold the receipts that a lookup has found. A lookup
 * names no batch, and a refusal must not advise expiring an unrelated one.
 */
record ReceiptOwners(List<StoredBatch> batches) {
  private static final int MAX_NAME_COUNT = 5;

  /** Of the batches of the request's date, returns those that share a run with it, or else all. */
  static ReceiptOwners findOwners(
      BordermineClient client,
      SpooledInput input,
      BatchPlanner.Batch request,
      List<StoredBatch> listing) {
    var candidates =
        new ReceiptOwners(
            listing.stream()
                .filter(batch -> batch.hasIds() && batch.entry().date().equals(request.date()))
                .filter(batch -> !batch.entry().staged() && batch.entry().basketCount() > 0)
                .toList());
    if (candidates.listNames().size() < 2
        || candidates.batches.size() > OverlapCheck.MAX_REQUEST_BATCHES) {
      return candidates;
    }
    long[] hashes =
        request
            .baskets()
            .intStream()
            .mapToLong(basket -> input.getCell(SpooledInput.CONTENT_HASH, basket))
            .toArray();
    Set<String> candidateIds =
        candidates.batches.stream()
            .map(batch -> batch.entry().batchId())
            .collect(Collectors.toSet());
    Set<String> ownerIds =
        client.findOverlaps(request.site(), hashes, candidateIds).overlaps().stream()
            .map(BatchOverlaps.Overlap::batchId)
            .collect(Collectors.toSet());
    return ownerIds.isEmpty()
        ? candidates
        : new ReceiptOwners(
            candidates.batches.stream()
                .filter(batch -> ownerIds.contains(batch.entry().batchId()))
                .toList());
  }

  String formatNames() {
    List<String> names = listNames();
    return names.stream().limit(MAX_NAME_COUNT).collect(Collectors.joining(" or "))
        + (names.size() > MAX_NAME_COUNT ? " or another of that date" : "");
  }

  String formatExpiryCommand() {
    if (listNames().size() != 1) {
      return "bordermine expire --source SOURCE --date DATE, or --site SITE BATCH_ID, only for the load of these receipts";
    }
    StoredBatch batch = batches.getFirst();
    return batch.hasSource()
        ? "bordermine expire --source %s --date %s".formatted(batch.source(), batch.entry().date())
        : "bordermine expire --site %s %s".formatted(batch.site(), batch.entry().batchId());
  }

  private List<String> listNames() {
    return batches.stream()
        .map(batch ->
            batch.hasSource() ? "source " + batch.source() : "batch " + batch.entry().batchId())
        .distinct()
        .sorted()
        .toList();
  }
}
