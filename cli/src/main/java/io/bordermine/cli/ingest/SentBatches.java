package io.bordermine.cli.ingest;

import io.bordermine.cli.follow.FileName;
import io.bordermine.cli.follow.FileOrder;
import io.bordermine.cli.follow.ReceiptHistory;
import io.bordermine.cli.sites.SiteRequests;
import io.bordermine.client.BatchEntry;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a followed file from applying a receipt twice, after a lost reply, a kill or a growth. The
 * second time would undo what another writer has corrected since.
 */
final class SentBatches {
  /** In the history, joins a site, a batch id and the size of the file's version. */
  private static final String SEPARATOR = "/";

  /** Before a site and a batch id, marks a batch whose site has completed the attempt. */
  private static final String COMPLETED_PREFIX = "=";

  /** Likewise marks the batch of a truncated line, which no longer counts. */
  private static final String WITHDRAWN_PREFIX = "-";

  /** {@code hashes} has the key and the content of each receipt in turn. */
  private record SentBatch(String id, long fileSize, LongList hashes) {}

  private final Map<String, List<SentBatch>> batchesBySite = new HashMap<>();
  private final Set<String> labels = new HashSet<>();

  /** Reads what the earlier attempts and versions of a file have sent to {@code sites}. */
  SentBatches(ReceiptHistory history, FileName name, FileOrder order, Collection<String> sites)
      throws IOException {
    history.readOwnKeys(
        name,
        order,
        label -> {
          labels.add(label);
          String[] fields = label.split(SEPARATOR, -1);
          if (fields.length < 3 || !sites.contains(fields[0])) {
            return null;
          }
          var batch = new SentBatch(fields[1], Long.parseLong(fields[2]), new LongArrayList());
          batchesBySite.computeIfAbsent(fields[0], _ -> new ArrayList<>()).add(batch);
          return (hash, _) -> batch.hashes.add(hash);
        });
  }

  /**
   * Marks each receipt that equals the file's last applied version of it. Asks the site for each
   * batch whose outcome is unknown. Sites may run concurrently. A file that {@code isMovedBack}
   * after its rejection still inserts those that the site lacks.
   */
  void markAppliedReceipts(ReceiptLoad load, boolean isMovedBack, SiteRequests requests) {
    Long2LongMap contentsByKey = new Long2LongOpenHashMap();
    for (SentBatch batch :
        batchesBySite.getOrDefault(load.site, List.of()).stream()
            .sorted(Comparator.comparingLong(SentBatch::fileSize))
            .toList()) {
      boolean isWithdrawn = labels.contains(formatWithdrawalLabel(load.site, batch.id));
      if (isWithdrawn
          || labels.contains(COMPLETED_PREFIX + load.site + SEPARATOR + batch.id)
          || findBatch(load.site, batch.id, requests) != null) {
        for (int index = 0; index < batch.hashes.size(); index += 2) {
          contentsByKey.put(
              batch.hashes.getLong(index), isWithdrawn ? 0 : batch.hashes.getLong(index + 1));
        }
      }
    }
    for (Partition partition : contentsByKey.isEmpty() ? List.<Partition>of() : load.partitions) {
      LongList hashes = hashReceipts(load, partition);
      for (int index = 0; index < hashes.size(); index += 2) {
        if (contentsByKey.get(hashes.getLong(index)) == hashes.getLong(index + 1)) {
          int basket = partition.baskets().getInt(index / 2);
          if (isMovedBack && !load.spool.voids().get(basket)) {
            load.markSuperseded(basket, false);
          } else {
            load.markApplied(basket);
          }
        }
      }
    }
  }

  /** Returns null for a batch that the site has not committed. */
  static @Nullable BatchEntry findBatch(String site, String batchId, SiteRequests requests) {
    try {
      return requests.sendRequest(client -> client.getBatch(site, batchId));
    } catch (BordermineException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return null;
    }
  }

  /** Returns the hashes of the planned batches of {@code load}, by their labels in the history. */
  static Map<String, Supplier<LongCollection>> listContentHashes(ReceiptLoad load, long fileSize) {
    Map<String, Supplier<LongCollection>> hashesByLabel = new HashMap<>();
    load.listBatches()
        .forEach((batchId, content) ->
            hashesByLabel.put(
                load.site + SEPARATOR + batchId + SEPARATOR + fileSize,
                () -> hashReceipts(load, content)));
    return hashesByLabel;
  }

  /** Returns the labels that mark the batches of {@code load} as completed. */
  static Collection<String> listCompletionLabels(ReceiptLoad load) {
    return load.listBatches().keySet().stream()
        .map(batchId -> COMPLETED_PREFIX + load.site + SEPARATOR + batchId)
        .toList();
  }

  static String formatWithdrawalLabel(String site, String batchId) {
    return WITHDRAWN_PREFIX + site + SEPARATOR + batchId;
  }

  /** Returns the key and the content of each receipt in turn. The content includes the key. */
  static LongList hashReceipts(SiteLoad load, Partition partition) {
    LongList hashes = new LongArrayList();
    for (Partition batch : load.spool.splitBatches(partition)) {
      List<String> lines = load.spool.decodeLines(batch.baskets());
      for (int index = 0; index < lines.size(); index++) {
        int basket = batch.baskets().getInt(index);
        long key = ReceiptOrder.computeKey(load, partition, basket);
        hashes.add(key);
        // The hash of the items omits the hour, which the line has.
        hashes.add(
            HashCommon.murmurHash3(key + lines.get(index).hashCode())
                + load.spool.getCell(SpooledInput.ITEM_HASH, basket));
      }
    }
    return hashes;
  }
}
