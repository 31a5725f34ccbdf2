package io.bordermine.counting;

import static io.bordermine.counting.ItemDictionary.SEPARATOR;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.lang.ref.Cleaner;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Baskets, usually those of one batch, as immutable off-heap dictionary codes.
 *
 * <p>A new segment has one reference, and releasing the last reference frees its memory, or passes
 * that of a small one to the next segment. A scan of a released segment fails with {@link
 * IllegalStateException}.
 */
public final class Segment {
  /** The largest number of items in one basket. */
  public static final int MAX_BASKET_LENGTH = 1 << 20;

  static final int PAGE_ENTRY_COUNT = 1 << 13;

  /** Adjacent baskets are correlated, so a sample skips pages only if about this many remain. */
  private static final int MIN_SAMPLED_PAGES = 2048;

  /**
   * Closing a shared arena waits for a handshake with every thread, which low-priority scans delay
   * by up to 300 ms. Smaller batches expire too often for that; see
   * journal/measurements/scaling.md.
   */
  private static final int MIN_SHARED_ARENA_ITEMS = 1 << 15;

  private static final int PAGE_SAMPLE_INTERVAL = 61;

  private static final Cleaner CLEANER = Cleaner.create();

  private static final BlockPool SMALL_BLOCKS = new BlockPool();

  private final LongFunction<MemorySegment> allocator;
  private final Cleaner.Cleanable deallocation;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final List<Page> pages = new ArrayList<>(1);
  private int basketCount;
  private List<StoredTag> tags = List.of();

  /** The dictionary in which this segment holds references to its codes. */
  private @Nullable ItemDictionary codeOwner;

  /** A {@link BasketTags.Column} with its codes outside the heap. */
  private record StoredTag(String name, List<String> values, MemorySegment codes) {}

  @SuppressWarnings("MustBeClosedChecker") // The last release or the cleaner closes the arena.
  Segment(long maxItemCount) {
    if (maxItemCount < MIN_SHARED_ARENA_ITEMS) {
      List<MemorySegment> blocks = new ArrayList<>(1);
      allocator =
          byteCount -> {
            blocks.add(SMALL_BLOCKS.acquireBlock(byteCount));
            return blocks.getLast().asSlice(0, byteCount);
          };
      deallocation = () -> blocks.forEach(SMALL_BLOCKS::releaseBlock);
    } else {
      Arena arena = Arena.ofShared();
      allocator = byteCount -> arena.allocate(byteCount, Short.BYTES);
      deallocation = CLEANER.register(this, arena::close);
    }
  }

  /** Encodes {@code batch} and adds its new items to {@code dictionary}. */
  public static Segment encode(BasketBatch batch, ItemDictionary dictionary) {
    int[] codes = dictionary.encodeNames(batch.packedNames());
    Segment segment = encode(batch, codes).retainCodes(dictionary);
    dictionary.addReferences(codes, -1);
    return segment;
  }

  /** Encodes {@code batch}, whose names have the dictionary {@code codes}. */
  public static Segment encode(BasketBatch batch, int[] codes) {
    int[] offsets = batch.offsets();
    Segment segment = new Segment(offsets[batch.getBasketCount()]);
    segment.storeTags(batch.tags());
    PageBuffer buffer = new PageBuffer();
    for (int first = 0, end = 0; first < batch.getBasketCount(); first = end) {
      int entryCount = 0;
      for (; end < batch.getBasketCount() && entryCount < PAGE_ENTRY_COUNT; end++) {
        BatchLimits.NONE.checkBasket(offsets[end + 1] - offsets[end]);
        entryCount += 1 + offsets[end + 1] - offsets[end];
      }
      encodeBaskets(batch, first, end, codes, buffer.reserveEntries(entryCount));
      segment.addPage(buffer, entryCount, end - first);
    }
    return segment;
  }

  /** Marks the separators first, so that no loop depends on a basket's length. */
  private static void encodeBaskets(
      BasketBatch batch, int first, int end, int[] codes, int[] entries) {
    int[] offsets = batch.offsets();
    int[] items = batch.items();
    int entryCount = offsets[end] - offsets[first] + end - first;
    Arrays.fill(entries, 0, entryCount, -1);
    for (int basket = first; basket < end; basket++) {
      entries[offsets[basket] - offsets[first] + basket - first] = SEPARATOR;
    }
    for (int index = 0, source = offsets[first]; index < entryCount; index++) {
      int itemMask = entries[index];
      entries[index] = codes[items[source]] & itemMask;
      source -= itemMask;
    }
  }

  /** Returns a new segment of evenly spaced baskets: about {@code maxBaskets}, or all. */
  public static Segment sample(List<Segment> segments, int maxBaskets) {
    long totalCount = countBaskets(segments);
    Segment sample = new Segment(Long.MAX_VALUE);
    PageBuffer input = new PageBuffer();
    PageBuffer output = new PageBuffer();
    int entryCount = 0;
    int basketCount = 0;
    long remainder = 0;
    List<Page> pages = listPages(segments);
    int pageStride =
        Math.clamp(totalCount / Math.max(1, maxBaskets), 1, 1 + pages.size() / MIN_SAMPLED_PAGES);
    for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
      // A fixed stride could select only the short last page of each batch.
      if (HashCommon.murmurHash3(pageIndex) % pageStride != 0) {
        continue;
      }
      Page page = pages.get(pageIndex);
      int[] source = input.readPage(page);
      int[] target = output.reserveEntries(entryCount + page.entryCount());
      boolean selected = false;
      for (int index = 0; index < page.entryCount(); index++) {
        if (source[index] == SEPARATOR) {
          remainder += (long) pageStride * maxBaskets;
          selected = remainder >= totalCount;
          remainder -= selected ? totalCount : 0;
          basketCount += selected ? 1 : 0;
        }
        target[entryCount] = source[index];
        entryCount += selected ? 1 : 0;
      }
      if (entryCount >= PAGE_ENTRY_COUNT) {
        sample.addPage(output, entryCount, basketCount);
        entryCount = 0;
        basketCount = 0;
      }
    }
    sample.addPage(output, entryCount, basketCount);
    return sample;
  }

  /**
   * Returns a new segment with the baskets of {@code segments}, in their order, or null if a tag
   * has more values than a segment can hold.
   */
  public static @Nullable Segment merge(List<Segment> segments, ItemDictionary dictionary) {
    BasketTags tags = BasketTags.concatenate(segments);
    if (tags == null) {
      return null;
    }
    List<Page> pages = listPages(segments);
    SegmentWriter writer = new SegmentWriter(countEntries(pages));
    PageBuffer input = new PageBuffer();
    pages.forEach(
        page -> writer.addBaskets(input.readPage(page), 0, page.entryCount(), page.basketCount()));
    Segment merged = writer.finishSegment();
    merged.storeTags(tags);
    return merged.retainCodes(dictionary);
  }

  /** Returns a new segment of the baskets with {@code indexes}. */
  public Segment copyBaskets(BitSet indexes, ItemDictionary dictionary) {
    SegmentWriter writer = new SegmentWriter(indexes.cardinality());
    new BasketCopier().copyBaskets(this, indexes, _ -> writer);
    Segment copy = writer.finishSegment();
    if (!tags.isEmpty()) {
      copy.storeTags(readTags(_ -> true).selectBaskets(indexes.stream().toArray()));
    }
    return copy.retainCodes(dictionary);
  }

  /** Returns a segment of {@code basketCount} baskets without items. */
  static Segment createEmptyBaskets(int basketCount) {
    Segment segment = new Segment(0);
    segment.basketCount = basketCount;
    return segment;
  }

  private Segment retainCodes(ItemDictionary dictionary) {
    codeOwner = dictionary;
    addCodeReferences(1);
    return this;
  }

  private void addCodeReferences(int difference) {
    for (Page page : pages) {
      if (codeOwner != null && page.memory().byteSize() > (long) Short.BYTES * page.entryCount()) {
        codeOwner.addReferences(PageBuffer.readWideCodes(page), difference);
      }
    }
  }

  void addPage(PageBuffer buffer, int entryCount, int pageBasketCount) {
    pages.add(
        new Page(this, buffer.writeEntries(entryCount, allocator), entryCount, pageBasketCount));
    basketCount += pageBasketCount;
  }

  static long countEntries(List<Page> pages) {
    long entryCount = 0;
    for (Page page : pages) {
      entryCount += page.entryCount();
    }
    return entryCount;
  }

  /** Returns the total number of baskets in {@code segments}. */
  public static long countBaskets(List<Segment> segments) {
    return segments.stream().mapToLong(Segment::getBasketCount).sum();
  }

  static List<Page> listPages(List<Segment> segments) {
    List<Page> pages = new ArrayList<>();
    for (Segment segment : segments) {
      segment.checkRetained();
      pages.addAll(segment.pages);
    }
    return pages;
  }

  /** Returns one in {@link #PAGE_SAMPLE_INTERVAL} pages, and at least one of several. */
  static List<Page> samplePages(List<Page> pages) {
    List<Page> sample = new ArrayList<>();
    for (int index = Math.min(PAGE_SAMPLE_INTERVAL, pages.size() + 1) / 2;
        index < pages.size();
        index += PAGE_SAMPLE_INTERVAL) {
      sample.add(pages.get(index));
    }
    return sample;
  }

  public int getBasketCount() {
    return basketCount;
  }

  private void storeTags(BasketTags batchTags) {
    if (batchTags.isEmpty()) {
      return;
    }
    MemorySegment memory = allocator.apply(batchTags.getByteSize());
    List<StoredTag> stored = new ArrayList<>();
    long offset = 0;
    for (BasketTags.Column column : batchTags.columns()) {
      MemorySegment codes = memory.asSlice(offset, column.codes().length);
      codes.copyFrom(MemorySegment.ofArray(column.codes()));
      stored.add(new StoredTag(column.name(), column.values(), codes));
      offset += codes.byteSize();
    }
    tags = List.copyOf(stored);
  }

  /**
   * Copies the tags whose names {@code isSelected} to the heap. A sample has none, nor has a
   * segment that a filter derives.
   */
  public BasketTags readTags(Predicate<String> isSelected) {
    List<BasketTags.Column> columns =
        tags.stream()
            .filter(tag -> isSelected.test(tag.name))
            .map(tag ->
                new BasketTags.Column(
                    tag.name, tag.values, tag.codes.toArray(ValueLayout.JAVA_BYTE)))
            .toList();
    checkRetained();
    return new BasketTags(columns);
  }

  /** Returns the size of the off-heap memory. */
  public long getByteSize() {
    return tags.stream().mapToLong(tag -> tag.codes.byteSize()).sum()
        + pages.stream().mapToLong(page -> page.memory().byteSize()).sum();
  }

  /** Adds a reference, which a call of {@link #release} must remove. */
  public void retain() {
    addReferences(1);
  }

  /** Removes a reference, and frees the memory if it was the last. */
  public void release() {
    if (addReferences(-1) == 0) {
      addCodeReferences(-1);
      deallocation.clean();
    }
  }

  /** Throws if this segment is released, so that what was just read may be another's memory. */
  void checkRetained() {
    VarHandle.loadLoadFence();
    requireReference(referenceCount.get());
  }

  private int addReferences(int difference) {
    return referenceCount.updateAndGet(count -> requireReference(count) + difference);
  }

  private static int requireReference(int count) {
    if (count == 0) {
      throw new IllegalStateException("the segment's last reference has been released");
    }
    return count;
  }

  /**
   * Whole baskets in the format of {@link PageBuffer}, few enough to decode within the L1 cache.
   *
   * @param owner keeps the cleaner from freeing {@code memory} during a scan
   * @param entryCount the number of items and separators
   */
  record Page(Segment owner, MemorySegment memory, int entryCount, int basketCount) {}
}
