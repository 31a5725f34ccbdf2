package io.bordermine.counting;

/** Reads a projection in batches of whole baskets, any number of times, on one thread. */
final class ProjectionReader {
  /** Entries that pass through all steps together, within the L1 cache. */
  private static final int MIN_BATCH_SIZE = 4096;

  final Projection batch = new Projection();

  private final ProjectionStore[] stores;

  /** The selected bucket, or 0 if {@link #batch} is the whole projection. */
  private int rank;

  private int storeIndex;
  private int chunk;
  private int overflowIndex;
  private boolean exhausted;
  private boolean severalBatches;

  ProjectionReader(ProjectionStore[] stores) {
    this.stores = stores;
  }

  /** Selects the projection of a single item. */
  void selectBucket(int bucketRank) {
    rank = bucketRank;
    severalBatches = false;
    openStore(0);
  }

  /** Selects the projection that the caller writes to the returned buffer. */
  Projection selectBuffer() {
    rank = 0;
    return batch;
  }

  /** Fills {@link #batch}. After the last batch, returns false and rewinds. */
  boolean readBatch() {
    if (exhausted) {
      exhausted = false;
      return false;
    }
    exhausted = rank == 0 || !fillBatch();
    if (exhausted && !severalBatches) {
      rank = 0; // The next pass finds it decoded.
    }
    severalBatches = true;
    return true;
  }

  /** Returns false at the end of the last store's bucket. */
  private boolean fillBatch() {
    batch.size = 0;
    // A projection that is shorter than its row is one batch, which then lists the counted ranks.
    while (batch.size < Math.max(MIN_BATCH_SIZE, rank)) {
      if (chunk != ChunkLists.NO_CHUNK) {
        chunk = stores[storeIndex].readChunk(rank, chunk, batch);
      } else if (!stores[storeIndex].readOverflow(rank, overflowIndex++, batch)) {
        openStore(storeIndex + 1 < stores.length ? storeIndex + 1 : 0);
        if (storeIndex == 0) {
          return false;
        }
      }
    }
    return true;
  }

  private void openStore(int index) {
    storeIndex = index;
    chunk = stores[index].getFirstChunk(rank);
    overflowIndex = 0;
  }
}
