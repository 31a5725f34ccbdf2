package io.bordermine.site.replication;

import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.partitions.Fence;
import io.bordermine.site.partitions.InsertOptions;
import io.bordermine.site.partitions.WriteConditions;
import io.bordermine.site.partitions.WritePlanner;
import java.time.LocalDate;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** An operation that has no sequence yet. */
public sealed interface WriteRequest {
  String batchId();

  /**
   * The insert of a batch.
   *
   * @param epochDay returns the batch's date or throws to refuse the batch; it is called on the
   *     event loop, after the duplicate check
   * @param statedDate the request's own date, which a load has unless its partition is undated
   */
  record Insert(
      String batchId,
      EncodedBatch batch,
      IntSupplier epochDay,
      @Nullable LocalDate statedDate,
      InsertOptions options,
      WriteConditions conditions)
      implements WriteRequest {}

  /**
   * The expiry of a batch.
   *
   * @param force whether it may remove receipts that other unexpired batches have also brought
   * @param ignoredBatchIds those of them that the client is expiring too
   * @param ignoredPrefixes the starts of the ids of further such batches
   * @param mayPurge whether the client may delete a retained batch
   */
  record Expiry(
      String batchId,
      boolean force,
      Set<String> ignoredBatchIds,
      Set<String> ignoredPrefixes,
      @Nullable Fence fence,
      boolean mayPurge)
      implements WriteRequest {
    public Expiry(String batchId, boolean force, Set<String> ignoredBatchIds) {
      this(batchId, force, ignoredBatchIds, Set.of(), null, true);
    }

    public boolean ignoresBatch(String otherId) {
      return ignoredBatchIds.contains(otherId)
          || ignoredPrefixes.stream().anyMatch(otherId::startsWith);
    }
  }

  /**
   * An operation on whole partitions, alone in its group.
   *
   * @param precondition throws to refuse it; it is called on the event loop
   */
  record PartitionCommand(Runnable precondition, WritePlanner.Command<?> command)
      implements WriteRequest {
    @Override
    public String batchId() {
      return "";
    }
  }

  /** The move of an unexpired batch from {@code insertSequence} to the end of the log. */
  record Relocation(long insertSequence) implements WriteRequest {
    /** Names no batch, so that it repeats no record. */
    @Override
    public String batchId() {
      return "";
    }
  }

  /**
   * Writes nothing. It succeeds once a later exchange shows that this primary has not been
   * replaced, so that its committed log has every write that was acknowledged before.
   */
  record ReadBarrier() implements WriteRequest {
    @Override
    public String batchId() {
      return "";
    }
  }
}
