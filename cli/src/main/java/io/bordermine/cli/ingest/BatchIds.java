package io.bordermine.cli.ingest;

import io.bordermine.client.InsertCondition;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Names the batches of one command, as {@link StoredBatch} describes. With a new id, a site checks
 * each batch against its window instead of repeating an old outcome. Thread-safe.
 */
final class BatchIds {
  private final boolean spread;
  private final String runSuffix = "-" + HexFormat.of().toHexDigits(new SecureRandom().nextLong());
  private final AtomicInteger batchNumber = new AtomicInteger();

  BatchIds(boolean spread) {
    this.spread = spread;
  }

  String createId(String source) {
    return createId(source, false);
  }

  String createId(String source, boolean undated) {
    return (spread ? "spread." : "ingest.")
        + source
        + "."
        + HexFormat.of()
            .toHexDigits(batchNumber.getAndIncrement() | (undated ? StoredBatch.UNDATED_FLAG : 0))
        + runSuffix;
  }

  /** Returns the condition that no other command has added a batch to a site's {@code listing}. */
  InsertCondition createCondition(List<StoredBatch> listing) {
    long listedSequence =
        listing.stream()
            .filter(StoredBatch::hasIngestPrefix)
            .mapToLong(batch -> batch.entry().sequence())
            .max()
            .orElse(0);
    return new InsertCondition(listedSequence, StoredBatch.ID_PREFIXES, runSuffix);
  }
}
