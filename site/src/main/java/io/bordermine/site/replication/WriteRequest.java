package io.bordermine.site.replication;

import io.bordermine.site.log.EncodedBatch;
import java.util.function.IntSupplier;

/** An operation that has no sequence yet. */
public sealed interface WriteRequest {
  String batchId();

  /**
   * The insert of a batch.
   *
   * @param epochDay returns the batch's date or throws to refuse the batch; it is called on the
   *     event loop, after the duplicate check
   * @param replace whether a receipt with other items replaces the one in the window
   */
  record Insert(String batchId, EncodedBatch batch, IntSupplier epochDay, boolean replace)
      implements WriteRequest {}

  /** The expiry of a batch. */
  record Expiry(String batchId) implements WriteRequest {}
}
