package io.bordermine.cli.ingest;

import io.bordermine.cli.follow.RejectedFile;
import io.bordermine.cli.follow.RejectedText;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Finds the receipts of a followed file that may have been copied from one rejected file. */
final class RejectedCopies {
  /** Bounds the memory. The rejected text is read once for each so many words. */
  private static final int MAX_PENDING_WORD_COUNT = 1 << 20;

  private final RejectedFile rejected;
  private final Map<String, BitSet> basketsBySite = new HashMap<>();
  private final List<RejectedText.Receipt> pendingReceipts = new ArrayList<>();
  private final List<Map.Entry<String, Integer>> pendingBaskets = new ArrayList<>();
  private long pendingWordCount;

  private RejectedCopies(RejectedFile rejected) {
    this.rejected = rejected;
  }

  /** Returns those baskets by site. */
  static Map<String, BitSet> findBaskets(RejectedFile rejected, Collection<ReceiptLoad> loads)
      throws IOException {
    var copies = new RejectedCopies(rejected);
    for (ReceiptLoad load : loads) {
      for (Partition partition : load.partitions) {
        LocalDate date = partition.date();
        if (date == null || !date.isAfter(rejected.getLastDate())) {
          copies.addPartition(load, partition);
        }
      }
    }
    copies.searchPendingReceipts();
    return copies.basketsBySite;
  }

  private void addPartition(ReceiptLoad load, Partition partition) throws IOException {
    for (Partition batch : load.spool.splitBatches(partition)) {
      List<String> lines = load.spool.decodeLines(batch.baskets());
      for (int index = 0; index < lines.size(); index++) {
        JsonNode line = JsonMapper.shared().readTree(lines.get(index));
        var receipt =
            RejectedText.Receipt.of(line.path("id").asString(), line.path("items").toString());
        pendingReceipts.add(receipt);
        pendingBaskets.add(Map.entry(load.site, batch.baskets().getInt(index)));
        pendingWordCount += receipt.idWords().length + receipt.itemWords().length;
      }
      if (pendingWordCount >= MAX_PENDING_WORD_COUNT) {
        searchPendingReceipts();
      }
    }
  }

  private void searchPendingReceipts() throws IOException {
    if (!pendingReceipts.isEmpty()) {
      rejected.text().findReceipts(pendingReceipts).stream()
          .mapToObj(pendingBaskets::get)
          .forEach(basket ->
              basketsBySite
                  .computeIfAbsent(basket.getKey(), _ -> new BitSet())
                  .set(basket.getValue()));
    }
    pendingReceipts.clear();
    pendingBaskets.clear();
    pendingWordCount = 0;
  }
}
