package io.bordermine.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * An entropy-coded sequence of non-negative numbers below 2^58. A number becomes a one-byte symbol
 * for its magnitude and three leading bits, which Zstandard codes, and its remaining bits, which
 * are close to uniform and are stored as they are.
 */
final class NumberStream {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MAX_RAW_BITS = 55;
  private static final int MIN_COMPRESSED_SYMBOLS = 48;
  private static final int MAX_SYMBOLS = 1 << 27;

  private NumberStream() {}

  static final class Writer {
    private byte[] symbols;
    private byte[] rawBytes = new byte[64];
    private int symbolCount;
    private long bitCount;
    private long pendingBits;

    Writer(int expectedCount) {
      symbols = new byte[expectedCount + 8];
    }

    void add(long number) {
      int rawBits = Math.max(0, 61 - Long.numberOfLeadingZeros(number));
      if (rawBits > MAX_RAW_BITS) {
        throw new IllegalArgumentException("number " + number + " is outside [0, 2^58)");
      }
      int byteOffset = (int) (bitCount >>> 3);
      if (symbolCount == symbols.length) {
        symbols = Arrays.copyOf(symbols, 2 * symbolCount);
      }
      if (byteOffset + Long.BYTES > rawBytes.length) {
        rawBytes = Arrays.copyOf(rawBytes, 2 * rawBytes.length);
      }
      symbols[symbolCount++] = (byte) (4L * rawBits + (number >>> rawBits));
      pendingBits |= (number & ((1L << rawBits) - 1)) << (bitCount & 7);
      WORDS.set(rawBytes, byteOffset, pendingBits);
      pendingBits >>>= ((bitCount & 7) + rawBits) & ~7;
      bitCount += rawBits;
    }

    void writeTo(CodedOutputStream output) throws IOException {
      byte[] coded = Arrays.copyOf(symbols, symbolCount);
      if (symbolCount >= MIN_COMPRESSED_SYMBOLS) {
        try (ZstdCompressCtx context = new ZstdCompressCtx()) {
          // Short matches among independent symbols are accidental and cost more than literals.
          coded = context.setLevel(1).setMinMatch(7).setHashLog(6).compress(coded);
        }
      }
      output.writeUInt32NoTag(symbolCount);
      output.writeByteArrayNoTag(coded);
      output.writeByteArrayNoTag(Arrays.copyOf(rawBytes, (int) ((bitCount + 7) >>> 3)));
    }
  }

  static final class Reader {
    private final byte[] symbols;
    private final byte[] rawBytes;
    private int symbolOffset;
    private long bitOffset;

    Reader(CodedInputStream input) throws IOException {
      int symbolCount = input.readUInt32();
      if (symbolCount < 0 || symbolCount > MAX_SYMBOLS) {
        throw new IOException("symbol count " + symbolCount + " exceeds " + MAX_SYMBOLS);
      }
      byte[] coded = input.readByteArray();
      symbols = symbolCount >= MIN_COMPRESSED_SYMBOLS ? Zstd.decompress(coded, symbolCount) : coded;
      byte[] unpadded = input.readByteArray();
      rawBytes = Arrays.copyOf(unpadded, unpadded.length + Long.BYTES);
    }

    int size() {
      return symbols.length;
    }

    long readNumber() {
      int symbol = symbols[symbolOffset++] & 0xff;
      int rawBits = Math.max(0, (symbol >>> 2) - 1);
      long word = (long) WORDS.get(rawBytes, (int) (bitOffset >>> 3)) >>> (bitOffset & 7);
      bitOffset += rawBits;
      return ((symbol - 4L * rawBits) << rawBits) | (word & ((1L << rawBits) - 1));
    }
  }
}
