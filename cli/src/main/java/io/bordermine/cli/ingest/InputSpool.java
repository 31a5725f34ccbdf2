package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.BatchLimits;
import io.bordermine.counting.PackedNames;
import io.bordermine.formats.BasketChunk;
import io.bordermine.formats.BasketReader;
import io.bordermine.formats.SpillFile;
import io.bordermine.site.log.BasketHashes;
import io.bordermine.site.log.BatchCodec;
import io.bordermine.site.log.BatchContent;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/** Writes a whole input to temporary files, so that a bad row is found before anything is sent. */
final class InputSpool implements Closeable {
  private static final int MAX_BASKET_COUNT = 2_000_000_000;
  private static final byte[] ID_FIELD = "{\"id\":".getBytes(UTF_8);
  private static final byte[] ITEMS_FIELD = ",\"items\":".getBytes(UTF_8);

  private final SpillFile lines = new SpillFile();
  private final SpillFile rows = new SpillFile();
  private final boolean qualifiesIds;
  private final List<Partition> partitions = new ArrayList<>();

  /** The running sums that form a row of {@link SpooledInput}. */
  private final long[] sums = new long[SpooledInput.COLUMN_COUNT];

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
      reader.readChunks(spool::addChunk);
      return spool.finishInput(arena);
    }
  }

  private void addChunk(BasketChunk chunk) {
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

  private SpooledInput finishInput(Arena arena) throws IOException {
    return new SpooledInput(
        lines.mapContent(arena), rows.mapContent(arena), partitions, hasIds, hasIds || needsJson);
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
            .map(id -> chunk.site() + '\u001F' + id)
            .toArray(String[]::new));
  }

  private void writeBaskets(BatchContent content) throws IOException {
    BasketBatch batch = content.baskets();
    byte[][] names = Arrays.stream(batch.itemNames()).map(this::quoteText).toArray(byte[][]::new);
    for (String name : batch.itemNames()) {
      BatchLimits.INGESTION.checkNewItem(name.getBytes(UTF_8).length, 1);
    }
    BasketHashes hashes = BasketHashes.of(content);
    ByteBuffer newRows = ByteBuffer.allocate(Long.BYTES * sums.length * batch.getBasketCount());
    var line = new FastByteArrayOutputStream();
    for (int basket = 0; basket < batch.getBasketCount(); basket++) {
      line.reset();
      writeLine(content, names, basket, line);
      lines.getOutput().write(line.array, 0, line.length);
      sums[SpooledInput.LINE_BYTES] += line.length;
      sums[SpooledInput.CONTENT_HASH] += hashes.itemHashes()[basket];
      sums[SpooledInput.RECEIPT_HASH] += hashes.getReceiptHash(basket);
      sums[SpooledInput.ID_HASH] += content.ids() == null ? 0 : hashes.idHashes()[basket];
      for (long sum : sums) {
        newRows.putLong(sum);
      }
    }
    rows.getOutput().write(newRows.array());
  }

  private void writeLine(BatchContent content, byte[][] names, int basket, OutputStream line)
      throws IOException {
    PackedNames ids = content.ids();
    if (ids != null) {
      BatchCodec.checkIdSize(ids.getOffsets()[basket + 1] - ids.getOffsets()[basket]);
      line.write(ID_FIELD);
      line.write(quoteText(ids.getStrings()[basket]));
      line.write(ITEMS_FIELD);
    }
    int[] offsets = content.baskets().offsets();
    for (int index = offsets[basket]; index < offsets[basket + 1]; index++) {
      line.write(index == offsets[basket] ? '[' : ',');
      line.write(names[content.baskets().items()[index]]);
    }
    line.write(']');
    if (ids != null) {
      line.write('}');
    }
    line.write('\n');
  }

  private byte[] quoteText(String text) {
    StringBuilder quoted = new StringBuilder("\"");
    JsonStringEncoder.getInstance().quoteAsString(text, quoted);
    needsJson |=
        quoted.length() > text.length() + 1 || text.contains(" ") || text.startsWith("\uFEFF");
    return quoted.append('"').toString().getBytes(UTF_8);
  }
}
