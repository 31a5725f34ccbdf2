package io.bordermine.client;

import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * The last operation of one batch. Only an unexpired batch has a request count and hashes.
 *
 * @param date null in the undated partition
 * @param basketCount the baskets that were neither skipped nor replaced later
 * @param requestCount the baskets of the request, which the hashes cover
 * @param receiptHash null unless the request had receipt ids
 * @param staged whether the batch waits for a replacement of its date to activate it
 * @param outdated whether an unexpired replacement of its date has taken it out of the window
 */
public record BatchEntry(
    long sequence,
    String type,
    String batchId,
    @Nullable LocalDate date,
    int basketCount,
    int requestCount,
    @Nullable String contentHash,
    @Nullable String receiptHash,
    boolean staged,
    boolean outdated) {
  public boolean isExpired() {
    return type.equals("expire");
  }
}
