package io.bordermine.cli.ingest;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.InsertCondition;
import io.bordermine.client.WriteReply;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Sends the writes of a plan that later batches can refuse, but not change. After a refused
 * condition, only those batches are compared, because frequent loads would outdate each comparison
 * of the whole input. Thread-safe.
 */
final class ConditionalWriter {
  private static final int MAX_ATTEMPT_COUNT = 100;

  private final String site;
  private final List<StoredBatch> plannedListing;
  private volatile Additions additions;

  /** The active batches that the plan has not seen, and the condition that there are no others. */
  private record Additions(List<StoredBatch> batches, InsertCondition condition) {}

  ConditionalWriter(String site, List<StoredBatch> plannedListing, InsertCondition condition) {
    this.site = site;
    this.plannedListing = plannedListing;
    additions = new Additions(List.of(), condition);
  }

  /**
   * Returns an idempotent request, for one thread at a time.
   *
   * @param check throws if some added batches forbid the write
   */
  Function<BordermineClient, WriteReply> createRequest(
      BiConsumer<BordermineClient, List<StoredBatch>> check,
      BiFunction<BordermineClient, InsertCondition, WriteReply> write) {
    // It outlives a failed call, so that a passed check cannot refuse a write that has taken
    // effect.
    Set<String> checkedIds = new HashSet<>();
    return client -> {
      for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
        Additions known = additions;
        List<StoredBatch> unchecked = selectActiveBatches(known.batches, checkedIds);
        if (!unchecked.isEmpty()) {
          check.accept(client, unchecked);
          checkedIds.addAll(collectActiveIds(unchecked));
        }
        try {
          return write.apply(client, known.condition);
        } catch (BordermineException e) {
          if (e.getCode() != ErrorCode.PRECONDITION_FAILED) {
            throw e;
          }
        }
        additions = listAdditions(client, known.condition);
      }
      throw new BordermineException(
          ErrorCode.PRECONDITION_FAILED,
          "other loads have changed the site during each of %d comparisons; repeat the command"
              .formatted(MAX_ATTEMPT_COUNT));
    };
  }

  private Additions listAdditions(BordermineClient client, InsertCondition refused) {
    List<StoredBatch> listing = StoredBatch.listPrefixedBatches(client, site);
    long listedSequence =
        listing.stream().mapToLong(batch -> batch.entry().sequence()).max().orElse(0);
    return new Additions(
        selectActiveBatches(listing, collectActiveIds(plannedListing)),
        new InsertCondition(
            listedSequence, refused.prefixes(), refused.ownIdPart(), refused.patterns()));
  }

  private static List<StoredBatch> selectActiveBatches(
      List<StoredBatch> batches, Set<String> excludedIds) {
    return batches.stream()
        .filter(batch -> !batch.entry().staged() && !excludedIds.contains(batch.entry().batchId()))
        .toList();
  }

  private static Set<String> collectActiveIds(List<StoredBatch> batches) {
    return batches.stream()
        .filter(batch -> !batch.entry().staged())
        .map(batch -> batch.entry().batchId())
        .collect(Collectors.toSet());
  }
}
