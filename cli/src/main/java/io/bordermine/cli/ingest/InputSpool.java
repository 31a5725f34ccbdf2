package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.BatchLimits;
import io.bordermine.counting.PackedNames;
import io.bordermine.formats.BasketChunk;
import io.bordermine.formats.EmptyReceipt;
import io.bordermine.formats.SpillFile;
import io.bordermine.formats.reader.BasketReader;
import io.bordermine.site.log.BasketHashes;
import io.bordermine.site.log.BatchCodec;
import io.bordermine.site.log.BatchContent;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/** Writes a whole input to temporary files, so that a bad row is found before anything is sent. */
final class InputSpool implements Closeable {
  private static final int MAX_BASKET_COUNT = 2_000_000_000;
  private static final byte[] ID_FIELD = "{\"id\"".getBytes(UTF_8);
  private static final byte[] ITEMS_FIELD = ",\"items\":".getBytes(UTF_8);
  private static final byte[] ARRAY_END = "]\n".getBytes(UTF_8);
  private static final byte[] OBJECT_END = "]}\n".getBytes(UTF_8);
  private static final byte BYTE_ORDER_MARK_START = (byte) 0xEF;
  private static final int BUFFER_BYTES = 1 << 18;

  private final SpillFile lines = new SpillFile();
  private final SpillFile rows = new SpillFile();
  private final boolean qualifiesIds;
  private final List<Partition> partitions = new ArrayList<>();
  private final BitSet fileStarts = new BitSet();
  private final NavigableMap<Integer, Path> filesByStart = new TreeMap<>();

  /** The running sums that form a row of {@link SpooledInput}. */
  private final long[] sums = new long[SpooledInput.COLUMN_COUNT];

  private byte[] buffer = new byte[0];
  private @Nullable Path lastFile;
  private int bufferSize;
  private int basketCount;
  private boolean hasIds;
  private boolean needsJson;

  private InputSpool(boolean qualifiesIds) throws IOException {
    this.qualifiesIds = qualifiesIds;
    rows.getOutput().write(new byte[Long.BYTES * sums.length]);
  }

  /**
   * Returns the input, which is valid until {@code arena} is closed.
   *
   * @param qualifiesIds whether an id starts with the site column, because sites will be mixed
   */
  static SpooledInput readInput(BasketReader reader, boolean qualifiesIds, Arena arena)
      throws IOException {
    try (InputSpool spool = new InputSpool(qualifiesIds)) {
      reader.readChunks(
          new io.bordermine.formats.LoadRules(_ -> io.bordermine.formats.DayRule.NONE, null, null),
          chunk -> spool.addChunk(chunk, null),
          spool::addEmptyReceipt);
      return spool.finishInput(arena, reader);
    }
  }

  private void addChunk(BasketChunk chunk, @Nullable Path file) {
    if (chunk.basketIds() == null && !Objects.equals(file, lastFile)) {
      fileStarts.set(basketCount);
      if (file != null) {
        filesByStart.put(basketCount, file);
      }
      lastFile = file;
    }
    int chunkSize = chunk.baskets().getBasketCount();
    if (chunkSize > MAX_BASKET_COUNT - basketCount) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "the input exceeds the limit of " + MAX_BASKET_COUNT + " baskets; split it");
    }
    try {
      writeBaskets(new BatchContent(chunk.baskets(), getIds(chunk)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Partition.appendPartition(
        partitions,
        new Partition(chunk.site(), chunk.date(), basketCount, basketCount + chunkSize));
    basketCount += chunkSize;
    hasIds |= chunk.basketIds() != null;
  }

  private void addEmptyReceipt(EmptyReceipt receipt) {
    String id = qualifyId(receipt.site(), receipt.id());
    BatchCodec.checkIdSize(id.getBytes(UTF_8).length);
    var partition = new Partition(receipt.site(), receipt.date(), basketCount, basketCount);
    partition.emptyIds().add(id);
    Partition.appendPartition(partitions, partition);
    hasIds = true;
  }

  private String qualifyId(@Nullable String site, String id) {
    return qualifiesIds && site != null ? site + '\u001F' + id : id;
  }

  private SpooledInput finishInput(Arena arena, BasketReader reader) throws IOException {
    return new SpooledInput(
        lines.mapContent(arena),
        rows.mapContent(arena),
        partitions,
        java.util.Map.of(),
        hasIds,
        hasIds || needsJson,
        fileStarts,
        filesByStart,
        false,
        false,
        false,
        false);
  }

  @Override
  public void close() throws IOException {
    try (lines) {
      rows.close();
    }
  }

  private @Nullable PackedNames getIds(BasketChunk chunk) {
    PackedNames ids = chunk.basketIds();
    if (ids == null || !qualifiesIds || chunk.site() == null) {
      return ids;
    }
    return PackedNames.of(
        Arrays.stream(ids.getStrings())
            .map(id -> qualifyId(chunk.site(), id))
            .toArray(String[]::new));
  }

  private void writeBaskets(BatchContent content) throws IOException {
    BasketBatch batch = content.baskets();
    BatchLimits.INGESTION.checkNewItem(findMaxLength(batch.packedNames()), 1);
    BatchCodec.checkIdSize(content.ids() == null ? 0 : findMaxLength(content.ids()));
    PackedNames names = escapeNames(batch.packedNames());
    PackedNames ids = content.ids() == null ? null : escapeNames(content.ids());
    BasketHashes hashes = BasketHashes.of(content);
    ByteBuffer newRows = ByteBuffer.allocate(Long.BYTES * sums.length * batch.getBasketCount());
    for (int basket = 0; basket < batch.getBasketCount(); basket++) {
      int lineStart = bufferSize;
      appendLine(batch, names, ids, basket);
      sums[SpooledInput.LINE_BYTES] += bufferSize - lineStart;
      sums[SpooledInput.CONTENT_HASH] += hashes.itemHashes()[basket];
      sums[SpooledInput.RECEIPT_HASH] += hashes.getReceiptHash(basket);
      sums[SpooledInput.ID_HASH] += ids == null ? 0 : hashes.idHashes()[basket];
      for (long sum : sums) {
        newRows.putLong(sum);
      }
      if (bufferSize >= BUFFER_BYTES || basket == batch.getBasketCount() - 1) {
        lines.getOutput().write(buffer, 0, bufferSize);
        bufferSize = 0;
      }
    }
    rows.getOutput().write(newRows.array());
  }

  private void appendLine(
      BasketBatch batch, PackedNames names, @Nullable PackedNames ids, int basket) {
    if (ids != null) {
      appendBytes(ID_FIELD);
      appendString(':', ids, basket);
      appendBytes(ITEMS_FIELD);
    }
    int start = batch.offsets()[basket];
    for (int index = start; index < batch.offsets()[basket + 1]; index++) {
      appendString(index == start ? '[' : ',', names, batch.items()[index]);
    }
    appendBytes(ids == null ? ARRAY_END : OBJECT_END);
  }

  private void appendString(char separator, PackedNames names, int index) {
    int start = names.getOffsets()[index];
    int length = names.getOffsets()[index + 1] - start;
    buffer = ByteArrays.grow(buffer, bufferSize + length + 3);
    buffer[bufferSize++] = (byte) separator;
    buffer[bufferSize++] = '"';
    System.arraycopy(names.getBytes(), start, buffer, bufferSize, length);
    bufferSize += length;
    buffer[bufferSize++] = '"';
  }

  private void appendBytes(byte[] bytes) {
    buffer = ByteArrays.grow(buffer, bufferSize + bytes.length);
    System.arraycopy(bytes, 0, buffer, bufferSize, bytes.length);
    bufferSize += bytes.length;
  }

  /** Returns {@code names} with JSON escapes, and notes whether plain text could hold them. */
  private PackedNames escapeNames(PackedNames names) {
    for (byte value : names.getBytes()) {
      needsJson |= value == ' ' || value == BYTE_ORDER_MARK_START;
      if (value == '"' || value == '\\' || (value >= 0 && value < ' ')) {
        needsJson = true;
        return PackedNames.of(
            Arrays.stream(names.getStrings()).map(InputSpool::escapeText).toArray(String[]::new));
      }
    }
    return names;
  }

  private static String escapeText(String text) {
    StringBuilder escaped = new StringBuilder();
    JsonStringEncoder.getInstance().quoteAsString(text, escaped);
    return escaped.toString();
  }

  private static int findMaxLength(PackedNames names) {
    int[] offsets = names.getOffsets();
    return IntStream.range(0, names.size())
        .map(index -> offsets[index + 1] - offsets[index])
        .max()
        .orElse(0);
  }
}
