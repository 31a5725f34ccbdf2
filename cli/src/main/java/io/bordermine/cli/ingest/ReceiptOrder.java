package io.bordermine.cli.ingest;

import io.bordermine.cli.follow.ReceiptHistory;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Keeps a followed file from replacing the receipts of a newer one, in whatever order they reach a
 * site.
 *
 * @param orderTime that of the file
 */
record ReceiptOrder(ReceiptHistory history, Instant orderTime, Map<String, ReceiptLoad> loads) {
  /** Spreads consecutive dates over all bits. */
  private static final long DATE_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Takes those of {@code loads} that can replace receipts. */
  static ReceiptOrder of(
      ReceiptHistory history, Instant orderTime, Map<String, SiteLoad> loads, boolean replaces) {
    Map<String, ReceiptLoad> upserts = new HashMap<>();
    loads.forEach((site, load) -> {
      if (replaces && load instanceof ReceiptLoad upsert) {
        upserts.put(site, upsert);
      }
    });
    return new ReceiptOrder(history, orderTime, upserts);
  }

  /** Returns whether the history is too short for the file, which may then replace nothing. */
  boolean isTooOld() {
    return !loads.isEmpty() && !history.isCompleteAfter(orderTime);
  }

  void markSupersededReceipts() throws IOException {
    if (isTooOld()) {
      loads.values().forEach(ReceiptLoad::refuseReplacements);
    }
    if (!loads.isEmpty() && history.hasNewerFile(orderTime)) {
      Map<String, LongConsumer> consumers = new HashMap<>();
      loads.forEach((site, load) -> {
        Long2IntMap baskets = indexBaskets(load);
        consumers.put(
            site,
            key -> {
              if (baskets.containsKey(key)) {
                load.markSuperseded(baskets.get(key));
              }
            });
      });
      history.readNewerKeys(orderTime, consumers);
    }
  }

  /** Call it before the file's progress names {@code sites}. */
  void recordLoads(Collection<String> sites) throws IOException {
    Map<String, ReceiptLoad> loaded = new HashMap<>(loads);
    loaded.keySet().retainAll(sites);
    if (!loaded.isEmpty()) {
      history.addKeys(orderTime, loaded, load -> indexBaskets(load).keySet());
    }
  }

  private static Long2IntMap indexBaskets(ReceiptLoad load) {
    Long2IntMap baskets = new Long2IntOpenHashMap();
    for (Partition partition : load.partitions) {
      LocalDate date = partition.date();
      long dateHash = DATE_MULTIPLIER * (date == null ? Long.MIN_VALUE : date.toEpochDay());
      partition
          .baskets()
          .forEach((int basket) ->
              baskets.put(load.spool.getCell(SpooledInput.ID_HASH, basket) + dateHash, basket));
    }
    return baskets;
  }
}
