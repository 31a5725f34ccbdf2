package io.bordermine.client;

import java.util.List;

/** The batches that share more baskets with a request than independent sales would. */
public record BatchOverlaps(List<Overlap> overlaps) {
  /** A batch that has {@code distinctCount} different baskets of the request. */
  public record Overlap(String batchId, int distinctCount) {}
}
