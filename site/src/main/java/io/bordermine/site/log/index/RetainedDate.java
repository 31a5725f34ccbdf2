package io.bordermine.site.log.index;

/**
 * The retained batches of one date.
 *
 * @param byteCount the stored size of their payloads
 * @param version the chain hash of the last record that retained one of them
 */
public record RetainedDate(
    int epochDay, int batchCount, long basketCount, long byteCount, long version) {}
