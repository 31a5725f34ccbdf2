package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.client.RequestBody;
import io.bordermine.counting.BasketBatch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Baskets in input order. Its hashes and sizes are independent of the reader's chunk boundaries.
 */
final class BasketQueue {
  private final Deque<Slice> slices = new ArrayDeque<>();
  private final RunHasher runHasher = new RunHasher();
  private int basketCount;

  void addBaskets(BasketBatch batch) {
    addSlice(new Slice(new Chunk(batch, runHasher), 0, batch.getBasketCount()));
  }

  int getBasketCount() {
    return basketCount;
  }

  /** Returns how many leading baskets reach {@code maxBytes}, but at most {@code maxCount}. */
  int countBaskets(int maxCount, long maxBytes) {
    int count = 0;
    long byteCount = 0;
    for (Slice slice : slices) {
      for (int basket = slice.from; basket < slice.to; basket++, count++) {
        if (count == maxCount || byteCount >= maxBytes) {
          return count;
        }
        byteCount += slice.chunk.basketBytes[basket];
      }
    }
    return count;
  }

  /**
   * Hashes the first {@code count} baskets, regardless of the order of items within each. Batch ids
   * contain this hash, so a change to it needs a new version of {@link BatchId}.
   */
  long computeHash(long count) {
    long hash = 0;
    long remaining = count;
    for (Slice slice : slices) {
      for (int basket = slice.from; basket < slice.to && remaining > 0; basket++, remaining--) {
        hash = mixBits(hash) + slice.chunk.basketHashes[basket];
      }
    }
    return hash;
  }

  /**
   * Returns the hashes of the runs that end at the baskets from {@code from} to before {@code to}.
   */
  LongList getRunHashes(int from, int to) {
    LongList hashes = new LongArrayList(to - from);
    int sliceStart = 0;
    for (Slice slice : slices) {
      int end = Math.min(slice.to, slice.from + to - sliceStart);
      for (int basket = slice.from + Math.max(0, from - sliceStart); basket < end; basket++) {
        if (slice.chunk.runHashes[basket] != RunHasher.NO_RUN) {
          hashes.add(slice.chunk.runHashes[basket]);
        }
      }
      sliceStart += slice.to - slice.from;
    }
    return hashes;
  }

  /** Moves the first {@code count} baskets to a new queue. */
  BasketQueue removeBaskets(int count) {
    BasketQueue removed = new BasketQueue();
    while (removed.basketCount < count) {
      Slice slice = slices.removeFirst();
      int end = Math.min(slice.to, slice.from + count - removed.basketCount);
      removed.addSlice(new Slice(slice.chunk, slice.from, end));
      if (end < slice.to) {
        slices.addFirst(new Slice(slice.chunk, end, slice.to));
      }
    }
    basketCount -= count;
    return removed;
  }

  /** Encodes all baskets: as text, which sites parse faster, unless an item needs quotes. */
  RequestBody encodeBody() {
    boolean json = slices.stream().anyMatch(slice -> slice.chunk.needsQuotes);
    long size = 0;
    for (Slice slice : slices) {
      size += Arrays.stream(slice.chunk.basketBytes, slice.from, slice.to).asLongStream().sum();
    }
    byte[] body = new byte[Math.toIntExact(size)];
    int length = 0;
    for (Slice slice : slices) {
      for (int basket = slice.from; basket < slice.to; basket++) {
        length = slice.chunk.writeBasket(basket, json, body, length);
      }
    }
    byte[] content = Arrays.copyOf(body, length);
    return json ? RequestBody.ofNdjson(content) : RequestBody.ofText(content);
  }

  private void addSlice(Slice slice) {
    slices.add(slice);
    basketCount += slice.to - slice.from;
  }

  /** The output function of SplitMix64. */
  private static long mixBits(long value) {
    long bits = value + 0x9E3779B97F4A7C15L;
    bits = (bits ^ bits >>> 30) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ bits >>> 27) * 0x94D049BB133111EBL;
    return bits ^ bits >>> 31;
  }

  private record Slice(Chunk chunk, int from, int to) {}

  private static final class Chunk {
    final BasketBatch batch;

    /** Each item as a JSON string in UTF-8, with its quotes. */
    final byte[][] quotedNames;

    final long[] basketHashes;
    final long[] runHashes;

    /** The length of each basket as a JSON line. */
    final int[] basketBytes;

    boolean needsQuotes;

    Chunk(BasketBatch batch, RunHasher runHasher) {
      this.batch = batch;
      String[] names = batch.itemNames();
      quotedNames = new byte[names.length][];
      long[] nameHashes = new long[names.length];
      for (int code = 0; code < names.length; code++) {
        String name = names[code];
        StringBuilder quoted = new StringBuilder("\"");
        JsonStringEncoder.getInstance().quoteAsString(name, quoted);
        needsQuotes |=
            quoted.length() > name.length() + 1 || name.contains(" ") || name.startsWith("\uFEFF");
        quotedNames[code] = quoted.append('"').toString().getBytes(UTF_8);
        for (byte value : quotedNames[code]) {
          nameHashes[code] = mixBits(nameHashes[code] + value);
        }
      }
      basketHashes = new long[batch.getBasketCount()];
      runHashes = new long[batch.getBasketCount()];
      basketBytes = new int[batch.getBasketCount()];
      for (int basket = 0; basket < basketHashes.length; basket++) {
        measureBasket(basket, nameHashes);
        runHashes[basket] = runHasher.addBasket(basketHashes[basket]);
      }
    }

    int writeBasket(int basket, boolean json, byte[] body, int offset) {
      int position = offset;
      int omittedBytes = json ? 0 : 1;
      if (json) {
        body[position++] = '[';
      }
      for (int index = batch.offsets()[basket]; index < batch.offsets()[basket + 1]; index++) {
        byte[] name = quotedNames[batch.items()[index]];
        System.arraycopy(name, omittedBytes, body, position, name.length - 2 * omittedBytes);
        position += name.length - 2 * omittedBytes;
        body[position++] = (byte) (json ? ',' : ' ');
      }
      if (json) {
        body[position++ - 1] = ']';
      }
      body[position - 1] = '\n';
      return position;
    }

    private void measureBasket(int basket, long[] nameHashes) {
      long hash = 0;
      int byteCount = 2;
      for (int index = batch.offsets()[basket]; index < batch.offsets()[basket + 1]; index++) {
        hash += nameHashes[batch.items()[index]];
        byteCount += quotedNames[batch.items()[index]].length + 1;
      }
      basketHashes[basket] = hash;
      basketBytes[basket] = byteCount;
    }
  }
}
