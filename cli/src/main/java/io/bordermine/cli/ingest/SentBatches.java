package io.bordermine.cli.ingest;

import io.bordermine.cli.follow.FileName;
import io.bordermine.cli.follow.FileOrder;
import io.bordermine.cli.follow.ReceiptHistory;
import io.bordermine.cli.sites.SiteRequests;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Keeps a followed file from applying a receipt twice, after a lost reply, a kill or a growth. The
 * second time would undo what another writer has corrected since.
 */
final class SentBatches {
  /** In the history, joins a site and a batch id. */
  private static final String SEPARATOR = "/";

  /** Before those, marks a batch whose site has completed the attempt. */
  private static final String COMPLETED_PREFIX = "=";

  private final ReceiptHistory history;
  private final FileName name;
  private final FileOrder order;
  private final Map<String, ReceiptLoad> loads;

  /** By site and batch id, the baskets that an earlier attempt had with equal content. */
  private final Map<String, Map<String, IntList>> earlierBatches = new HashMap<>();

  private final Set<String> earlierLabels = new HashSet<>();

  SentBatches(
      ReceiptHistory history, FileName name, FileOrder order, Map<String, ReceiptLoad> loads) {
    this.history = history;
    this.name = name;
    this.order = order;
    this.loads = loads;
  }

  void readEarlierBatches(Collection<String> sites) throws IOException {
    Map<String, Long2IntMap> basketsBySite = new HashMap<>();
    history.readOwnKeys(
        name,
        order,
        label -> {
          earlierLabels.add(label);
          String[] fields = label.split(SEPARATOR, 2);
          ReceiptLoad load = loads.get(fields[0]);
          if (load == null || fields.length == 1 || !sites.contains(load.site)) {
            return null;
          }
          Long2IntMap baskets = basketsBySite.computeIfAbsent(load.site, _ -> indexContents(load));
          IntList sent = new IntArrayList();
          earlierBatches.computeIfAbsent(load.site, _ -> new HashMap<>()).put(fields[1], sent);
          return (hash, _) -> {
            if (baskets.containsKey(hash)) {
              sent.add(baskets.get(hash));
            }
          };
        });
  }

  /** Asks {@code site} for each batch whose outcome is unknown. Sites may run concurrently. */
  void markAppliedReceipts(String site, SiteRequests requests) {
    ReceiptLoad load = loads.get(site);
    earlierBatches
        .getOrDefault(site, Map.of())
        .forEach((batchId, baskets) -> {
          if (load != null
              && (earlierLabels.contains(COMPLETED_PREFIX + site + SEPARATOR + batchId)
                  || isCommitted(site, batchId, requests))) {
            baskets.forEach(load::markApplied);
          }
        });
  }

  private static boolean isCommitted(String site, String batchId, SiteRequests requests) {
    try {
      requests.sendRequest(client -> client.getBatch(site, batchId));
      return true;
    } catch (BordermineException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  /** Returns the hashes of the planned batches of {@code load}, by their labels in the history. */
  static Map<String, Supplier<LongSet>> listContentHashes(ReceiptLoad load) {
    Map<String, Supplier<LongSet>> hashesByLabel = new HashMap<>();
    load.listLastingBatches()
        .forEach((batchId, content) ->
            hashesByLabel.put(
                load.site + SEPARATOR + batchId,
                () ->
                    LongOpenHashSet.toSet(
                        content
                            .baskets()
                            .intStream()
                            .mapToLong(basket -> hashContent(load, content, basket)))));
    return hashesByLabel;
  }

  /** Returns the labels that mark the batches of {@code load} as completed. */
  static Collection<String> listCompletionLabels(ReceiptLoad load) {
    return load.listLastingBatches().keySet().stream()
        .map(batchId -> COMPLETED_PREFIX + load.site + SEPARATOR + batchId)
        .toList();
  }

  private static Long2IntMap indexContents(ReceiptLoad load) {
    Long2IntMap baskets = new Long2IntOpenHashMap();
    for (Partition partition : load.partitions) {
      partition
          .baskets()
          .forEach((int basket) -> baskets.put(hashContent(load, partition, basket), basket));
    }
    return baskets;
  }

  private static long hashContent(ReceiptLoad load, Partition partition, int basket) {
    return HashCommon.murmurHash3(ReceiptOrder.computeKey(load, partition, basket))
        + load.spool.getCell(SpooledInput.ITEM_HASH, basket);
  }
}
