package io.bordermine.workload.history;

import io.bordermine.client.WriteReply;
import org.jspecify.annotations.Nullable;

/**
 * One insert or expiry request, which may span retries.
 *
 * @param basketCount the number of baskets in an inserted batch; ignored for an expiry
 * @param reply null if the outcome is unknown
 */
public record Write(
    String site,
    String batchId,
    boolean insert,
    long basketCount,
    long sentNanos,
    long completedNanos,
    @Nullable WriteReply reply) {}
