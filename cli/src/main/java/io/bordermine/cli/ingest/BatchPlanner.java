package io.bordermine.cli.ingest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides the baskets that are not yet present into batches. Boundaries depend only on the input,
 * so concurrent runs choose the same batches.
 */
record BatchPlanner(SpooledInput input, List<String> sites, BitSet present) {
  private static final int MAX_BATCH_BYTES = 8 << 20;

  /** The baskets of one request, by their indexes in the input. */
  record Batch(String site, @Nullable LocalDate date, IntList baskets) {}

  List<Batch> planBatches(Partition partition) {
    List<Batch> batches = new ArrayList<>();
    int siteCount = partition.site() == null ? sites.size() : 1;
    int blockSize = partition.getBlockSize(siteCount);
    // A receipt must reach the same site in every run, wherever it is in the input.
    boolean routesById = siteCount > 1 && input.hasIds();
    IntList[] open = new IntList[siteCount];
    long[] openBytes = new long[siteCount];
    for (int basket = partition.start(); basket < partition.end(); basket++) {
      if (present.get(basket)) {
        continue;
      }
      int offset = basket - partition.start();
      int siteIndex =
          Math.floorMod(
              routesById
                  ? input.getCell(SpooledInput.ID_HASH, basket) >> Integer.SIZE
                  : offset / blockSize,
              siteCount);
      if (open[siteIndex] == null
          || open[siteIndex].size() == Partition.MAX_BATCH_BASKETS
          || openBytes[siteIndex] >= MAX_BATCH_BYTES
          || (!routesById && (offset % blockSize == 0 || present.get(basket - 1)))) {
        open[siteIndex] = new IntArrayList();
        openBytes[siteIndex] = 0;
        String site = partition.site() == null ? sites.get(siteIndex) : partition.site();
        batches.add(new Batch(site, partition.date(), open[siteIndex]));
      }
      open[siteIndex].add(basket);
      openBytes[siteIndex] += input.getCell(SpooledInput.LINE_BYTES, basket);
    }
    return batches;
  }
}
