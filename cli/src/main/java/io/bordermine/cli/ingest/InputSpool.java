package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.bordermine.core.Amounts;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.BasketTags;
import io.bordermine.counting.BatchLimits;
import io.bordermine.counting.PackedNames;
import io.bordermine.counting.TagDictionary;
import io.bordermine.formats.BasketChunk;
import io.bordermine.formats.SpillFile;
import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.batch.BatchCodec;
import io.bordermine.site.batch.BatchContent;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.batch.ReceiptKeys;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/** Writes a whole input to temporary files, so that a bad row is found before anything is sent. */
final class InputSpool implements Closeable {
  private static final int MAX_BASKET_COUNT = 2_000_000_000;
  private static final byte[] ID_FIELD = "{\"id\"".getBytes(UTF_8);
  private static final byte[] ITEMS_FIELD = ",\"items\":".getBytes(UTF_8);
  private static final byte[] FIRST_ITEMS_FIELD = "{\"items\":".getBytes(UTF_8);
  private static final byte[] TAGS_FIELD = "],\"tags\":".getBytes(UTF_8);
  private static final byte[] VALUES_FIELD = "],\"values\":".getBytes(UTF_8);
  private static final byte[] TAGS_END = "}}\n".getBytes(UTF_8);
  private static final byte[] ARRAY_END = "]\n".getBytes(UTF_8);
  private static final byte[] OBJECT_END = "]}\n".getBytes(UTF_8);
  private static final byte[] VOID_END = "[]}\n".getBytes(UTF_8);
  private static final byte BYTE_ORDER_MARK_START = (byte) 0xEF;
  private static final int BUFFER_BYTES = 1 << 18;

  private final Arena arena = Arena.ofShared();
  private final SpillFile lines = new SpillFile();
  private final SpillFile rows = new SpillFile();
  private final ByteBuffer rowBuffer =
      ByteBuffer.allocate(4096 * SpooledInput.COLUMN_COUNT * Long.BYTES);
  private final BitSet voids = new BitSet();
  private final BitSet exchanges = new BitSet();
  private final TagDictionary tagLimits = new TagDictionary();
  private final boolean writesIds;

  private byte[] buffer = new byte[0];
  private int bufferSize;
  private long flushedBytes;
  private long itemHashSum;
  private long idHashSum;
  private boolean hasIds;
  private int basketCount;
  private int firstJsonBasket;

  /**
   * @param writesIds false if ids are only hashed, and no site gets them
   * @param singleEncoding true if the whole input becomes one request
   */
  InputSpool(boolean writesIds, boolean singleEncoding) throws IOException {
    this.writesIds = writesIds;
    firstJsonBasket = singleEncoding ? 0 : Integer.MAX_VALUE;
  }

  /** Returns the index of the next basket. */
  int getBasketCount() {
    return basketCount;
  }

  void addChunk(BasketChunk chunk) {
    BasketBatch batch = chunk.baskets();
    BatchLimits.INGESTION.checkNewItem(findMaxLength(batch.packedNames()), 1);
    BasketHashes hashes = BasketHashes.of(new BatchContent(batch, chunk.basketIds()));
    PackedNames ids = writesIds && chunk.basketIds() != null ? escapeIds(chunk.basketIds()) : null;
    List<byte[][]> tagFields = batch.tags().columns().stream().map(this::encodeTagFields).toList();
    if (ids != null
        || !tagFields.isEmpty()
        || batch.amounts() != null
        || !isPlainText(batch.packedNames())) {
      firstJsonBasket = Math.min(firstJsonBasket, basketCount);
    }
    boolean json = basketCount >= firstJsonBasket;
    PackedNames names = json ? escapeNames(batch.packedNames()) : batch.packedNames();
    chunk.basketsWithReturns().stream().forEach(basket -> exchanges.set(basketCount + basket));
    for (int basket = 0; basket < batch.getBasketCount(); basket++) {
      if (json) {
        appendJsonLine(batch, names, ids, tagFields, basket);
      } else {
        appendTextLine(batch, basket);
      }
      endBasket(
          hashes.itemHashes()[basket],
          chunk.basketIds() == null ? BasketHashes.NO_ID : hashes.keys().keys()[basket]);
    }
  }

  void addVoid(String id) {
    PackedNames ids = PackedNames.of(new String[] {id});
    firstJsonBasket = Math.min(firstJsonBasket, basketCount);
    appendId(escapeIds(ids), 0);
    appendBytes(VOID_END);
    voids.set(basketCount);
    endBasket(0, hashId(id));
  }

  /** Returns the {@link SpooledInput#ID_HASH} of a receipt. */
  static long hashId(String id) {
    return ReceiptKeys.of(PackedNames.of(new String[] {id}), IdFields.UNSTATED).keys()[0];
  }

  /** Returns the input, which is valid until this spool is closed. */
  SpooledInput finishInput() throws IOException {
    flushBuffers();
    return new SpooledInput(
        lines, rows.mapContent(arena), firstJsonBasket, hasIds, voids, exchanges);
  }

  @Override
  public void close() throws IOException {
    try (arena;
        lines) {
      rows.close();
    }
  }

  private void endBasket(long itemHash, long idHash) {
    if (++basketCount > MAX_BASKET_COUNT) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "the input exceeds the limit of " + MAX_BASKET_COUNT + " baskets; split it");
    }
    itemHashSum += itemHash;
    idHashSum += idHash;
    hasIds |= idHash != BasketHashes.NO_ID;
    rowBuffer.putLong(flushedBytes + bufferSize).putLong(itemHashSum).putLong(idHashSum);
    if (bufferSize >= BUFFER_BYTES || !rowBuffer.hasRemaining()) {
      flushBuffers();
    }
  }

  private void flushBuffers() {
    try {
      lines.getOutput().write(buffer, 0, bufferSize);
      rows.getOutput().write(rowBuffer.array(), 0, rowBuffer.position());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    flushedBytes += bufferSize;
    bufferSize = 0;
    rowBuffer.clear();
  }

  private void appendTextLine(BasketBatch batch, int basket) {
    int end = batch.offsets()[basket + 1];
    for (int index = batch.offsets()[basket]; index < end; index++) {
      appendName(batch.packedNames(), batch.items()[index], index == end - 1 ? '\n' : ' ');
    }
  }

  private void appendJsonLine(
      BasketBatch batch,
      PackedNames names,
      @Nullable PackedNames ids,
      List<byte[][]> tagFields,
      int basket) {
    List<BasketTags.Column> tags = batch.tags().columns();
    boolean hasTags = false;
    for (BasketTags.Column column : tags) {
      hasTags |= column.getCode(basket) != 0;
    }
    if (ids != null) {
      appendId(ids, basket);
    } else if (hasTags || batch.hasAmounts(basket)) {
      appendBytes(FIRST_ITEMS_FIELD);
    }
    int start = batch.offsets()[basket];
    for (int index = start; index < batch.offsets()[basket + 1]; index++) {
      appendString(index == start ? '[' : ',', names, batch.items()[index]);
    }
    if (batch.hasAmounts(basket)) {
      appendBytes(VALUES_FIELD);
      for (int index = start; index < batch.offsets()[basket + 1]; index++) {
        appendBytes(
            ((index == start ? "[" : ",")
                    + Amounts.formatAmount(requireNonNull(batch.amounts())[index]))
                .getBytes(UTF_8));
      }
    }
    if (!hasTags) {
      appendBytes(ids == null && !batch.hasAmounts(basket) ? ARRAY_END : OBJECT_END);
      return;
    }
    appendBytes(TAGS_FIELD);
    int objectStart = bufferSize;
    for (int tag = 0; tag < tags.size(); tag++) {
      appendBytes(tagFields.get(tag)[tags.get(tag).getCode(basket)]);
    }
    buffer[objectStart] = '{';
    appendBytes(TAGS_END);
  }

  /**
   * Returns the JSON field of each code after a comma, and checks the limits of the whole input.
   */
  private byte[][] encodeTagFields(BasketTags.Column column) {
    byte[][] fields = new byte[column.values().size() + 1][0];
    for (int code = 1; code < fields.length; code++) {
      tagLimits.encodeValue(column.name(), column.getValue(code));
      fields[code] =
          ",\"%s\":\"%s\""
              .formatted(column.name(), escapeText(column.getValue(code)))
              .getBytes(UTF_8);
    }
    return fields;
  }

  private void appendId(PackedNames ids, int index) {
    appendBytes(ID_FIELD);
    appendString(':', ids, index);
    appendBytes(ITEMS_FIELD);
  }

  private void appendString(char separator, PackedNames names, int index) {
    buffer = ByteArrays.grow(buffer, bufferSize + 2);
    buffer[bufferSize++] = (byte) separator;
    buffer[bufferSize++] = '"';
    appendName(names, index, '"');
  }

  private void appendName(PackedNames names, int index, char terminator) {
    int start = names.getOffsets()[index];
    int length = names.getOffsets()[index + 1] - start;
    buffer = ByteArrays.grow(buffer, bufferSize + length + 1);
    System.arraycopy(names.getBytes(), start, buffer, bufferSize, length);
    bufferSize += length;
    buffer[bufferSize++] = (byte) terminator;
  }

  private void appendBytes(byte[] bytes) {
    buffer = ByteArrays.grow(buffer, bufferSize + bytes.length);
    System.arraycopy(bytes, 0, buffer, bufferSize, bytes.length);
    bufferSize += bytes.length;
  }

  private static boolean isPlainText(PackedNames names) {
    for (byte value : names.getBytes()) {
      if ((value >= 0 && value <= ' ') || value == BYTE_ORDER_MARK_START) {
        return false;
      }
    }
    return true;
  }

  private static PackedNames escapeIds(PackedNames ids) {
    BatchCodec.checkIdSize(findMaxLength(ids));
    return escapeNames(ids);
  }

  /** Returns {@code names} with JSON escapes. */
  private static PackedNames escapeNames(PackedNames names) {
    for (byte value : names.getBytes()) {
      if (value == '"' || value == '\\' || (value >= 0 && value < ' ')) {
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
