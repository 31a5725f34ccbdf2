package io.bordermine.site.batch;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.BasketTags;
import io.bordermine.counting.PackedNames;
import io.bordermine.site.log.wire.StoredTags;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The payload of an insert: basket lengths, name lengths, names, item symbols, and any tags,
 * amounts and receipt ids. Integers are split into byte planes, and each plane is its own Zstandard
 * frame with its own entropy table.
 *
 * <p>Names are stored in order of first occurrence. Symbol 0 therefore means "the next name", and
 * symbol {@code n} repeats name {@code n - 1}. In a small batch nearly half the symbols are 0.
 */
public final class BatchCodec {
  private static final int MAX_ID_BYTES = 255;

  private static final int COUNTS_SIZE = 4 * Integer.BYTES;
  private static final int COMPRESSION_LEVEL = 1;

  /** Starts a payload with tagged fields, whose basket count follows them. */
  private static final int TAGS_MARKER = -1;

  /** The level's value for large inputs. Shorter matches in codes cost both time and space. */
  private static final int MIN_MATCH_BYTES = 7;

  private static final ContextPool<ZstdCompressCtx> COMPRESSORS =
      new ContextPool<>(
          () -> new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL).setMinMatch(MIN_MATCH_BYTES));
  private static final ContextPool<ZstdDecompressCtx> DECOMPRESSORS =
      new ContextPool<>(ZstdDecompressCtx::new);

  private BatchCodec() {}

  /** Throws {@code LIMIT_EXCEEDED} unless a receipt id of {@code byteCount} bytes can be stored. */
  public static void checkIdSize(int byteCount) {
    if (byteCount > MAX_ID_BYTES) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "a basket id has %d bytes, but the limit is %d".formatted(byteCount, MAX_ID_BYTES));
    }
  }

  public static byte[] encodeBatch(BatchContent content) {
    BasketBatch batch = content.baskets();
    int[] offsets = batch.offsets();
    int[] basketLengths = computeLengths(offsets);
    int[] symbols = Arrays.copyOfRange(batch.items(), offsets[0], offsets[basketLengths.length]);
    PackedNames names = replaceCodesBySymbols(symbols, batch.packedNames());

    List<byte[]> parts = new ArrayList<>();
    ByteBuffer counts = ByteBuffer.allocate(COUNTS_SIZE);
    counts.putInt(basketLengths.length).putInt(names.size());
    parts.add(counts.putInt(names.getBytes().length).putInt(symbols.length).array());
    AmountCodes amounts =
        batch.amounts() == null
            ? null
            : AmountCodes.encodeAmounts(
                Arrays.copyOfRange(batch.amounts(), offsets[0], offsets[basketLengths.length]));
    ZstdCompressCtx compressor = COMPRESSORS.acquireContext();
    try {
      if (!batch.tags().isEmpty() || amounts != null) {
        parts.addAll(0, encodeFields(batch.tags(), amounts, compressor));
      }
      addIntegers(basketLengths, compressor, parts);
      addIntegers(computeLengths(names.getOffsets()), compressor, parts);
      addFrame(names.getBytes(), compressor, parts);
      addIntegers(symbols, compressor, parts);
      if (amounts != null) {
        addIntegers(amounts.lowerHalves(), compressor, parts);
        if (amounts.upperHalves().length > 0) {
          addIntegers(amounts.upperHalves(), compressor, parts);
        }
      }
      if (content.ids() != null) {
        addIds(content.ids(), compressor, parts);
      }
      if (content.absentIds().size() > 0) {
        parts.add(ByteBuffer.allocate(Integer.BYTES).putInt(content.absentIds().size()).array());
        addIds(content.absentIds(), compressor, parts);
      }
    } finally {
      COMPRESSORS.releaseContext(compressor);
    }
    ByteBuffer payload = ByteBuffer.allocate(parts.stream().mapToInt(part -> part.length).sum());
    parts.forEach(payload::put);
    return payload.array();
  }

  private static int[] computeLengths(int[] offsets) {
    int[] lengths = new int[offsets.length - 1];
    for (int index = 0; index < lengths.length; index++) {
      lengths[index] = offsets[index + 1] - offsets[index];
    }
    return lengths;
  }

  private static int[] computeOffsets(int[] lengths, int minLength, int total) throws IOException {
    int[] offsets = new int[lengths.length + 1];
    for (int index = 0; index < lengths.length; index++) {
      checkFormat(
          lengths[index] >= minLength && lengths[index] <= total - offsets[index], "length");
      offsets[index + 1] = offsets[index] + lengths[index];
    }
    return offsets;
  }

  /** Returns the names that {@code items} use, in order of first occurrence. */
  private static PackedNames replaceCodesBySymbols(int[] items, PackedNames names) {
    int[] symbolByCode = new int[names.size()];
    int[] usedCodes = new int[names.size() + 1];
    int usedCount = 0;
    int renumberedBits = 0;
    for (int index = 0; index < items.length; index++) {
      int code = items[index];
      int symbol = symbolByCode[code];
      // Branch-free, because first occurrences are unpredictable.
      int firstOccurrenceMask = (symbol - 1) >> 31;
      items[index] = symbol;
      usedCodes[usedCount] = code;
      renumberedBits |= (code ^ usedCount) & firstOccurrenceMask;
      usedCount -= firstOccurrenceMask;
      symbolByCode[code] = symbol | (usedCount & firstOccurrenceMask);
    }
    // The parsers already number names in this order.
    return renumberedBits == 0 && usedCount == names.size()
        ? names
        : names.selectNames(Arrays.copyOf(usedCodes, usedCount));
  }

  /** Decodes a payload, or throws if it is malformed. */
  public static BatchContent decodeBatch(byte[] payload) throws IOException {
    return decodeBatch(payload, true);
  }

  /** Counting needs no ids. */
  public static BatchContent decodeBatch(byte[] payload, boolean withIds) throws IOException {
    ZstdDecompressCtx decompressor = DECOMPRESSORS.acquireContext();
    try {
      ByteBuffer input = ByteBuffer.wrap(payload);
      Prefix prefix = readPrefix(input, decompressor);
      StoredTags fields = prefix.fields;
      PackedNames names = prefix.names;
      int basketCount = prefix.basketLengths.length;
      int itemCount = prefix.itemCount;
      BasketTags tags = fields.getColumnsCount() == 0 ? BasketTags.NONE : decodeTags(fields);
      checkFormat(
          tags.columns().stream().allMatch(column -> column.codes().length == basketCount),
          "tag count");
      int[] items = readIntegers(input, itemCount, decompressor);

      int[] offsets = computeOffsets(prefix.basketLengths, 1, itemCount);
      int nextCode = 0;
      for (int index = 0; index < itemCount; index++) {
        int symbol = items[index];
        checkFormat(symbol >= 0 && symbol <= nextCode, "item symbol");
        int firstOccurrenceMask = (symbol - 1) >> 31;
        nextCode -= firstOccurrenceMask;
        items[index] = symbol - 1 + (nextCode & firstOccurrenceMask);
      }
      checkFormat(nextCode == names.size(), "name count");
      long[] amounts =
          fields.getAmountUnit() == 0
              ? null
              : new AmountCodes(
                      fields.getAmountUnit(),
                      readIntegers(input, itemCount, decompressor),
                      fields.getHasWideAmounts()
                          ? readIntegers(input, itemCount, decompressor)
                          : new int[0])
                  .decodeAmounts();
      var baskets = new BasketBatch(names, offsets, items, tags, amounts);
      PackedNames ids =
          withIds && input.hasRemaining() ? readIds(input, basketCount, decompressor) : null;
      return withIds && input.hasRemaining()
          ? new BatchContent(baskets, ids, readIds(input, input.getInt(), decompressor))
          : new BatchContent(baskets, ids);
    } catch (ZstdException | BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new IOException("malformed batch payload of " + payload.length + " bytes", e);
    } finally {
      DECOMPRESSORS.releaseContext(decompressor);
    }
  }

  /** Decodes only as far as the distinct items' names. */
  public static PackedNames decodeItemNames(byte[] payload) throws IOException {
    ZstdDecompressCtx decompressor = DECOMPRESSORS.acquireContext();
    try {
      return readPrefix(ByteBuffer.wrap(payload), decompressor).names;
    } catch (ZstdException | BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new IOException("malformed batch payload of " + payload.length + " bytes", e);
    } finally {
      DECOMPRESSORS.releaseContext(decompressor);
    }
  }

  /** The sections of a payload that precede its item occurrences. */
  private record Prefix(StoredTags fields, int[] basketLengths, PackedNames names, int itemCount) {}

  private static Prefix readPrefix(ByteBuffer input, ZstdDecompressCtx decompressor)
      throws IOException {
    StoredTags fields =
        input.getInt(0) == TAGS_MARKER
            ? readFields(input, decompressor)
            : StoredTags.getDefaultInstance();
    int basketCount = input.getInt();
    int nameCount = input.getInt();
    int nameByteCount = input.getInt();
    int itemCount = input.getInt();
    int[] basketLengths = readIntegers(input, basketCount, decompressor);
    int[] nameLengths = readIntegers(input, nameCount, decompressor);
    byte[] nameBytes = readFrame(input, nameByteCount, decompressor);
    var names = new PackedNames(nameBytes, computeOffsets(nameLengths, 0, nameByteCount));
    return new Prefix(fields, basketLengths, names, itemCount);
  }

  private static List<byte[]> encodeFields(
      BasketTags tags, @Nullable AmountCodes amounts, ZstdCompressCtx compressor) {
    StoredTags.Builder stored = StoredTags.newBuilder();
    if (amounts != null) {
      stored.setAmountUnit(amounts.unit()).setHasWideAmounts(amounts.upperHalves().length > 0);
    }
    tags.columns()
        .forEach(column ->
            stored
                .addColumnsBuilder()
                .setName(column.name())
                .addAllValues(column.values())
                .setCodes(UnsafeByteOperations.unsafeWrap(column.codes())));
    byte[] message = stored.build().toByteArray();
    List<byte[]> parts = new ArrayList<>();
    parts.add(
        ByteBuffer.allocate(2 * Integer.BYTES).putInt(TAGS_MARKER).putInt(message.length).array());
    addFrame(message, compressor, parts);
    return parts;
  }

  private static StoredTags readFields(ByteBuffer input, ZstdDecompressCtx decompressor)
      throws IOException {
    int size = input.position(Integer.BYTES).getInt();
    // The codes take a byte for each tag and basket, so they are not copied.
    CodedInputStream message =
        UnsafeByteOperations.unsafeWrap(readFrame(input, size, decompressor)).newCodedInput();
    message.enableAliasing(true);
    return StoredTags.parseFrom(message);
  }

  private static BasketTags decodeTags(StoredTags fields) {
    // The names and values repeat in every cached batch.
    return new BasketTags(
        fields.getColumnsList().stream()
            .map(column ->
                new BasketTags.Column(
                    column.getName().intern(),
                    column.getValuesList().stream().map(String::intern).toList(),
                    column.getCodes().toByteArray()))
            .toList());
  }

  /** Front coding: an id shares most of its bytes with the previous one. */
  private static void addIds(PackedNames ids, ZstdCompressCtx compressor, List<byte[]> parts) {
    byte[] bytes = ids.getBytes();
    int[] offsets = ids.getOffsets();
    byte[] lengths = new byte[2 * ids.size()];
    ByteBuffer suffixes = ByteBuffer.allocate(offsets[ids.size()]);
    for (int basket = 0, previous = 0; basket < ids.size(); previous = offsets[basket++]) {
      int start = offsets[basket];
      int length = offsets[basket + 1] - start;
      checkIdSize(length);
      int mismatch = Arrays.mismatch(bytes, previous, start, bytes, start, start + length);
      int prefixLength = mismatch < 0 ? length : mismatch;
      lengths[2 * basket] = (byte) prefixLength;
      lengths[2 * basket + 1] = (byte) (length - prefixLength);
      suffixes.put(bytes, start + prefixLength, length - prefixLength);
    }
    addFrame(lengths, compressor, parts);
    addFrame(Arrays.copyOf(suffixes.array(), suffixes.position()), compressor, parts);
  }

  private static PackedNames readIds(ByteBuffer input, int count, ZstdDecompressCtx decompressor)
      throws IOException {
    byte[] lengths = readFrame(input, 2 * count, decompressor);
    int[] offsets = new int[count + 1];
    int suffixByteCount = 0;
    for (int basket = 0; basket < count; basket++) {
      int suffixLength = lengths[2 * basket + 1] & 0xFF;
      offsets[basket + 1] = offsets[basket] + (lengths[2 * basket] & 0xFF) + suffixLength;
      suffixByteCount += suffixLength;
    }
    ByteBuffer suffixes = ByteBuffer.wrap(readFrame(input, suffixByteCount, decompressor));
    byte[] bytes = new byte[offsets[count]];
    for (int basket = 0, previous = 0; basket < count; previous = offsets[basket++]) {
      int prefixLength = lengths[2 * basket] & 0xFF;
      System.arraycopy(bytes, previous, bytes, offsets[basket], prefixLength);
      suffixes.get(bytes, offsets[basket] + prefixLength, lengths[2 * basket + 1] & 0xFF);
    }
    return new PackedNames(bytes, offsets);
  }

  private static void addIntegers(int[] values, ZstdCompressCtx compressor, List<byte[]> parts) {
    int usedBits = 1;
    for (int value : values) {
      usedBits |= value;
    }
    int planeCount = Integer.BYTES - Integer.numberOfLeadingZeros(usedBits) / Byte.SIZE;
    parts.add(new byte[] {(byte) planeCount});
    byte[] plane = new byte[values.length];
    for (int shift = 0; shift < planeCount * Byte.SIZE; shift += Byte.SIZE) {
      for (int index = 0; index < values.length; index++) {
        plane[index] = (byte) (values[index] >>> shift);
      }
      addFrame(plane, compressor, parts);
    }
  }

  private static int[] readIntegers(ByteBuffer input, int count, ZstdDecompressCtx decompressor)
      throws IOException {
    int planeCount = input.get();
    checkFormat(planeCount >= 1 && planeCount <= Integer.BYTES, "plane count");
    List<byte[]> planes = new ArrayList<>();
    while (planes.size() < planeCount) {
      planes.add(readFrame(input, count, decompressor));
    }
    int[] values = new int[count];
    for (byte[] plane : planes.reversed()) {
      for (int index = 0; index < count; index++) {
        values[index] = (values[index] << Byte.SIZE) | (plane[index] & 0xFF);
      }
    }
    return values;
  }

  private static void addFrame(byte[] content, ZstdCompressCtx compressor, List<byte[]> parts) {
    byte[] frame = compressor.compress(content);
    parts.add(ByteBuffer.allocate(Integer.BYTES).putInt(frame.length).array());
    parts.add(frame);
  }

  private static byte[] readFrame(ByteBuffer input, int contentSize, ZstdDecompressCtx decompressor)
      throws IOException {
    int frameSize = input.getInt();
    checkFormat(frameSize > 0 && frameSize <= input.remaining(), "frame size");
    byte[] frame = new byte[frameSize];
    input.get(frame);
    checkFormat(contentSize >= 0 && Zstd.getFrameContentSize(frame) == contentSize, "content size");
    return decompressor.decompress(frame, contentSize);
  }

  private static void checkFormat(boolean valid, String field) throws IOException {
    if (!valid) {
      throw new IOException("malformed batch payload: invalid " + field);
    }
  }
}
