package io.bordermine.site.border.counters;

import io.bordermine.core.plan.SparseVector;
import io.bordermine.counting.CountList;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An unbounded array of counters. Each page is absent or as narrow as its values allow. */
public final class PagedCounters {
  private static final int PAGE_BITS = 11;
  private static final int PAGE_SIZE = 1 << PAGE_BITS;

  private static final PackedInts ZERO_PAGE = new PackedInts(PAGE_SIZE, 0);

  private @Nullable PackedInts[] pages = new PackedInts[0];

  /** Each refresh asks for it several times, which must not cost a pass over the pages. */
  private long byteSize;

  /** Returns the counter at {@code index}. */
  int get(int index) {
    PackedInts page = index >> PAGE_BITS < pages.length ? pages[index >> PAGE_BITS] : null;
    return page == null ? 0 : page.get(index & (PAGE_SIZE - 1));
  }

  /** Adds {@code difference} to the counter at {@code index}, and returns the previous value. */
  int add(int index, int difference) {
    int pageIndex = index >> PAGE_BITS;
    if (pageIndex >= pages.length) {
      pages = Arrays.copyOf(pages, pageIndex + 1 + pageIndex / 4);
    }
    PackedInts page = pages[pageIndex];
    if (page == null) {
      page = new PackedInts(PAGE_SIZE, difference);
      pages[pageIndex] = page;
      byteSize += page.getByteSize();
    }
    int previous = page.get(index & (PAGE_SIZE - 1));
    long pageBytes = page.getByteSize();
    page.set(index & (PAGE_SIZE - 1), previous + difference);
    byteSize += page.getByteSize() - pageBytes;
    return previous;
  }

  public void addAll(CountList counts) {
    for (int index = 0; index < counts.size(); index++) {
      add((int) counts.getKey(index), (int) counts.getCount(index));
    }
  }

  /** Counts the elements first, so that the vector is the only large allocation. */
  public SparseVector toVector() {
    int[] size = {0};
    visitCountsAbove(0, 0, (_, _) -> size[0]++);
    SparseVector vector = new SparseVector(new long[size[0]], new long[size[0]]);
    int[] next = {0};
    visitCountsAbove(
        0,
        0,
        (key, count) -> {
          vector.keys()[next[0]] = key;
          vector.values()[next[0]++] = count;
        });
    return vector;
  }

  boolean isEmpty() {
    return pages.length == 0;
  }

  /** Returns these counters minus {@code base}. */
  SparseVector subtract(PagedCounters base) {
    VectorBuilder differences = new VectorBuilder();
    for (int pageIndex = 0; pageIndex < Math.max(pages.length, base.pages.length); pageIndex++) {
      PackedInts page = getPage(pageIndex);
      PackedInts basePage = base.getPage(pageIndex);
      if (!page.hasSameBytes(basePage)) {
        for (int offset = 0; offset < PAGE_SIZE; offset++) {
          differences.add(
              (long) pageIndex * PAGE_SIZE + offset, page.get(offset) - basePage.get(offset));
        }
      }
    }
    return differences.build();
  }

  private PackedInts getPage(int pageIndex) {
    return Objects.requireNonNullElse(
        pageIndex < pages.length ? pages[pageIndex] : null, ZERO_PAGE);
  }

  /** Starts at the page of {@code firstIndex}. */
  void visitCountsAbove(int firstIndex, long threshold, CountVisitor visitor) {
    for (int pageIndex = firstIndex >> PAGE_BITS; pageIndex < pages.length; pageIndex++) {
      PackedInts page = pages[pageIndex];
      for (int offset = 0; page != null && offset < PAGE_SIZE; offset++) {
        if (page.get(offset) > threshold) {
          visitor.visitCount((long) pageIndex * PAGE_SIZE + offset, page.get(offset));
        }
      }
    }
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeInt(pages.length);
    for (PackedInts page : pages) {
      output.writeBoolean(page != null);
      if (page != null) {
        page.writeTo(output);
      }
    }
  }

  static PagedCounters readFrom(DataInput input) throws IOException {
    PagedCounters counters = new PagedCounters();
    counters.pages = new PackedInts[input.readInt()];
    for (int pageIndex = 0; pageIndex < counters.pages.length; pageIndex++) {
      if (input.readBoolean()) {
        PackedInts page = PackedInts.readFrom(input);
        counters.pages[pageIndex] = page;
        counters.byteSize += page.getByteSize();
      }
    }
    return counters;
  }

  PagedCounters copy() {
    PagedCounters copy = new PagedCounters();
    copy.pages =
        Arrays.stream(pages)
            .map(page -> page == null ? null : page.copy())
            .toArray(PackedInts[]::new);
    copy.byteSize = byteSize;
    return copy;
  }

  public long getByteSize() {
    return byteSize;
  }
}
