package io.bordermine.counting;

/** Collects runs of baskets into the pages of a new segment, on one thread. */
final class SegmentWriter {
  private final PageBuffer buffer = new PageBuffer();
  private final Segment segment;
  private int entryCount;
  private int basketCount;

  SegmentWriter(long expectedEntryCount) {
    segment = new Segment(expectedEntryCount);
  }

  /** Appends the entries from {@code start} to {@code end}, which are whole baskets. */
  void addBaskets(int[] entries, int start, int end, int addedBasketCount) {
    System.arraycopy(
        entries, start, buffer.reserveEntries(entryCount + end - start), entryCount, end - start);
    entryCount += end - start;
    basketCount += addedBasketCount;
    if (entryCount >= Segment.PAGE_ENTRY_COUNT) {
      flushPage();
    }
  }

  Segment finishSegment() {
    if (entryCount > 0) {
      flushPage();
    }
    return segment;
  }

  private void flushPage() {
    segment.addPage(buffer, entryCount, basketCount);
    entryCount = 0;
    basketCount = 0;
  }
}
