package io.bordermine.cli.ingest;

import static java.util.Objects.requireNonNull;

import io.bordermine.cli.ingest.LoadCounts.Outcome;
import io.bordermine.cli.sites.SiteRequests;
import io.bordermine.client.BatchEntry;
import io.bordermine.client.Load;
import io.bordermine.client.PartitionInput;
import io.bordermine.client.RequestBody;
import io.bordermine.client.WriteReply;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends the whole input under the id of {@code --batch-id}. */
final class SingleBatchLoad extends SiteLoad {
  private static final int MAX_BODY_BYTES = 64 << 20;

  private final String batchId;
  private final Partition partition;
  private final RequestBody body;
  private @Nullable Load checkedLoad;
  private @Nullable WriteReply preview;

  SingleBatchLoad(SiteInput input, String batchId) {
    super(input);
    this.batchId = batchId;
    Validation.checkArgument(
        partitions.size() == 1, "a batch has one date, but the input has several; omit --batch-id");
    partition = partitions.getFirst();
    if (spool.countBytes(partition.baskets()) > MAX_BODY_BYTES) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED, "the input exceeds the 64 MiB of one batch; omit --batch-id");
    }
    body = spool.encodeBody(partition.baskets());
  }

  @Override
  public void checkWrites(SiteRequests requests) {
    Load load = loadFactory.apply(requests).withNamedBatches();
    Validation.checkArgument(
        load.getOperation() != Load.Operation.UPSERT || spool.exchanges().isEmpty(),
        "a receipt has an item whose lines sum below zero, so it must replace none; omit --batch-id");
    preview =
        requests.sendRequest(
            client -> client.getLoader(site).previewBatch(load, batchId, partition.date(), body));
    if (load.getOperation() == Load.Operation.OVERWRITE && !preview.duplicate()) {
      // The dry run of a site of release 0.5.0 accepts emptied dates.
      var input = new PartitionInput(partition.date(), spool.countBaskets(partition.baskets()));
      requests.sendRequest(client -> client.getLoader(site).checkLoad(load, List.of(input)));
    }
    checkedLoad = load;
  }

  @Override
  void previewWrites(SiteRequests requests) {
    WriteReply reply = requireNonNull(preview);
    if (reply.duplicate()) {
      // A repeat sends no write.
      sendWrites(requests);
    } else {
      counts.addWrite(partition.date(), reply);
    }
  }

  @Override
  public void sendWrites(SiteRequests requests) {
    Load load = requireNonNull(checkedLoad);
    WriteReply reply = requireNonNull(preview);
    if (!reply.duplicate()) {
      counts.addWrite(
          partition.date(),
          requests.sendRequest(
              client -> client.getLoader(site).writeBatch(load, batchId, partition.date(), body)));
    } else if (reply.basketCount() == 0) {
      counts.addSkipped(partition.date(), reply);
    } else {
      countRepeat(reply, requests.sendRequest(client -> client.getBatch(site, batchId)));
    }
  }

  /** A repeat gets the first reply, whose baskets may have left the window since. */
  private void countRepeat(WriteReply reply, BatchEntry batch) {
    if (batch.isExpired()) {
      counts.addCount(
          partition.date(), Outcome.EXPIRED, reply.basketCount() + reply.skippedCount());
      return;
    }
    counts.addSkipped(partition.date(), reply);
    counts.addCount(partition.date(), Outcome.PRESENT, batch.basketCount());
    counts.addCount(
        partition.date(), Outcome.SUPERSEDED, reply.basketCount() - batch.basketCount());
  }
}
