package io.bordermine.site.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.bordermine.counting.BasketBatch;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The payload of an insert: basket lengths, name lengths, names and item symbols. Integers are
 * split into byte planes, and each plane is its own Zstandard frame with its own entropy table.
 *
 * <p>Names are stored in order of first occurrence. Symbol 0 therefore means "the next name", and
 * symbol {@code n} repeats name {@code n - 1}. In a small batch nearly half the symbols are 0.
 */
public final class BatchCodec {
  private static final int COUNTS_SIZE = 4 * Integer.BYTES;
  private static final int COMPRESSION_LEVEL = 1;

  private BatchCodec() {}

  static byte[] encodeBatch(BasketBatch batch) {
    int[] offsets = batch.offsets();
    int[] basketLengths = new int[batch.getBasketCount()];
    Arrays.setAll(basketLengths, basket -> offsets[basket + 1] - offsets[basket]);

    int[] items = batch.items();
    int[] symbols = new int[offsets[basketLengths.length] - offsets[0]];
    int[] symbolByCode = new int[batch.itemNames().length];
    byte[][] names = new byte[symbolByCode.length][];
    int nameCount = 0;
    for (int index = 0; index < symbols.length; index++) {
      int code = items[offsets[0] + index];
      symbols[index] = symbolByCode[code];
      if (symbols[index] == 0) {
        names[nameCount++] = batch.itemNames()[code].getBytes(UTF_8);
        symbolByCode[code] = nameCount;
      }
    }
    int[] nameLengths = new int[nameCount];
    Arrays.setAll(nameLengths, index -> names[index].length);
    ByteBuffer nameBytes = ByteBuffer.allocate(Arrays.stream(nameLengths).sum());
    for (int index = 0; index < nameCount; index++) {
      nameBytes.put(names[index]);
    }

    List<byte[]> parts = new ArrayList<>();
    ByteBuffer counts = ByteBuffer.allocate(COUNTS_SIZE);
    counts.putInt(basketLengths.length).putInt(nameCount);
    parts.add(counts.putInt(nameBytes.capacity()).putInt(symbols.length).array());
    try (ZstdCompressCtx compressor = new ZstdCompressCtx()) {
      compressor.setLevel(COMPRESSION_LEVEL);
      addIntegers(basketLengths, compressor, parts);
      addIntegers(nameLengths, compressor, parts);
      addFrame(nameBytes.array(), compressor, parts);
      addIntegers(symbols, compressor, parts);
    }
    ByteBuffer payload = ByteBuffer.allocate(parts.stream().mapToInt(part -> part.length).sum());
    parts.forEach(payload::put);
    return payload.array();
  }

  /** Decodes a payload, or throws if it is malformed. */
  public static BasketBatch decodeBatch(byte[] payload) throws IOException {
    try (ZstdDecompressCtx decompressor = new ZstdDecompressCtx()) {
      ByteBuffer input = ByteBuffer.wrap(payload);
      int basketCount = input.getInt();
      int nameCount = input.getInt();
      int nameByteCount = input.getInt();
      int itemCount = input.getInt();
      int[] basketLengths = readIntegers(input, basketCount, decompressor);
      int[] nameLengths = readIntegers(input, nameCount, decompressor);
      byte[] nameBytes = readFrame(input, nameByteCount, decompressor);
      int[] items = readIntegers(input, itemCount, decompressor);

      int[] offsets = new int[basketCount + 1];
      for (int basket = 0; basket < basketCount; basket++) {
        int length = basketLengths[basket];
        checkFormat(length > 0 && length <= itemCount - offsets[basket], "basket length");
        offsets[basket + 1] = offsets[basket] + length;
      }
      String[] names = new String[nameCount];
      for (int code = 0, offset = 0; code < nameCount; offset += nameLengths[code++]) {
        names[code] = new String(nameBytes, offset, nameLengths[code], UTF_8);
      }
      int nextCode = 0;
      for (int index = 0; index < itemCount; index++) {
        int symbol = items[index];
        checkFormat(symbol >= 0 && symbol <= nextCode, "item symbol");
        // Branch-free, because first occurrences are unpredictable.
        int firstOccurrenceMask = (symbol - 1) >> 31;
        nextCode -= firstOccurrenceMask;
        items[index] = symbol - 1 + (nextCode & firstOccurrenceMask);
      }
      checkFormat(nextCode == nameCount, "name count");
      return new BasketBatch(names, offsets, items);
    } catch (ZstdException | BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new IOException("malformed batch payload of " + payload.length + " bytes", e);
    }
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
