package io.bordermine.cli.ingest;

import io.bordermine.counting.PackedNames;
import io.bordermine.site.log.BasketHashes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Divides the baskets that are not yet present into batches. Without ids, a batch has consecutive
 * baskets of one file, so that its hash finds it in a later input.
 */
record BatchPlanner(SpooledInput input, List<String> sites, BitSet present) {
  private static final int MAX_BATCH_BYTES = 8 << 20;
  private static final int MAX_BATCH_EMPTY_IDS = 10_000;

  /** The baskets of one request, by their indexes in the input. */
  record Batch(String site, @Nullable LocalDate date, IntList baskets, List<String> emptyIds) {}

  List<Batch> planBatches(Partition partition) {
    List<Batch> batches = new ArrayList<>();
    int siteCount = partition.site() == null ? sites.size() : 1;
    int blockSize = partition.getBlockSize(siteCount);
    // Concurrent runs must send a new receipt to the same site, wherever it is in the input.
    boolean routesById = siteCount > 1 && input.hasIds();
    IntList[] open = new IntList[siteCount];
    long[] openBytes = new long[siteCount];
    for (int basket = partition.start(); basket < partition.end(); basket++) {
      if (present.get(basket)) {
        continue;
      }
      int offset = basket - partition.start();
      int siteIndex =
          routesById
              ? selectSite(input.getCell(SpooledInput.ID_HASH, basket))
              : offset / blockSize % siteCount;
      if (open[siteIndex] == null
          || isFull(open[siteIndex], openBytes[siteIndex])
          || (!routesById
              && (offset % blockSize == 0
                  || present.get(basket - 1)
                  || input.fileStarts().get(basket)))) {
        open[siteIndex] = new IntArrayList();
        openBytes[siteIndex] = 0;
        String site = partition.site() == null ? sites.get(siteIndex) : partition.site();
        batches.add(new Batch(site, partition.date(), open[siteIndex], new ArrayList<>()));
      }
      open[siteIndex].add(basket);
      openBytes[siteIndex] += input.getCell(SpooledInput.LINE_BYTES, basket);
    }
    addEmptyReceipts(partition, batches);
    return batches;
  }

  /** Divides receipts that have one site and date into batches within the limits. */
  List<Batch> splitBatch(Batch whole) {
    List<Batch> batches = new ArrayList<>();
    long openBytes = 0;
    for (int index = 0; index < whole.baskets.size(); index++) {
      if (batches.isEmpty() || isFull(batches.getLast().baskets, openBytes)) {
        batches.add(new Batch(whole.site, whole.date, new IntArrayList(), new ArrayList<>()));
        openBytes = 0;
      }
      batches.getLast().baskets.add(whole.baskets.getInt(index));
      openBytes += input.getCell(SpooledInput.LINE_BYTES, whole.baskets.getInt(index));
    }
    addEmptyReceipts(new Partition(whole.site, whole.date, 0, 0, whole.emptyIds), batches);
    return batches;
  }

  private static boolean isFull(IntList baskets, long byteCount) {
    return baskets.size() == Partition.MAX_BATCH_BASKETS || byteCount >= MAX_BATCH_BYTES;
  }

  private int selectSite(long idHash) {
    return Math.floorMod(idHash >> Integer.SIZE, sites.size());
  }

  private void addEmptyReceipts(Partition partition, List<Batch> batches) {
    Map<String, Batch> lastBatches = new HashMap<>();
    batches.forEach(batch -> lastBatches.put(batch.site, batch));
    long[] idHashes =
        BasketHashes.hashIds(PackedNames.of(partition.emptyIds().toArray(String[]::new)));
    for (int index = 0; index < idHashes.length; index++) {
      String site =
          partition.site() == null ? sites.get(selectSite(idHashes[index])) : partition.site();
      Batch batch = lastBatches.get(site);
      if (batch == null || batch.emptyIds.size() == MAX_BATCH_EMPTY_IDS) {
        batch = new Batch(site, partition.date(), IntList.of(), new ArrayList<>());
        batches.add(batch);
        lastBatches.put(site, batch);
      }
      batch.emptyIds.add(partition.emptyIds().get(index));
    }
  }
}
