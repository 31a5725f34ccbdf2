package io.bordermine.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Arrays;

/**
 * An entropy-coded sequence of non-negative numbers below 2^58. A number becomes a one-byte symbol
 * for its magnitude and three leading bits, which {@link SymbolCoder} codes, and its remaining
 * bits, which are close to uniform and are stored as they are.
 */
final class NumberStream {
  private static final int MIN_CODED_SYMBOLS = 24;
  private static final int MAX_SYMBOLS = 1 << 27;

  private NumberStream() {}

  static final class Writer {
    private final BitStream.Writer rawBits = new BitStream.Writer();
    private byte[] symbols;
    private int symbolCount;

    Writer(int expectedCount) {
      symbols = new byte[expectedCount + 8];
    }

    void add(long number) {
      int rawWidth = Math.max(0, BitStream.getBitLength(number) - 3);
      if (rawWidth > BitStream.MAX_FIELD_BITS) {
        throw new IllegalArgumentException("number " + number + " is outside [0, 2^58)");
      }
      if (symbolCount == symbols.length) {
        symbols = Arrays.copyOf(symbols, 2 * symbolCount);
      }
      symbols[symbolCount++] = (byte) (4L * rawWidth + (number >>> rawWidth));
      rawBits.writeBits(number, rawWidth);
    }

    void writeTo(CodedOutputStream output) throws IOException {
      output.writeUInt32NoTag(symbolCount);
      if (symbolCount < MIN_CODED_SYMBOLS) {
        output.writeRawBytes(symbols, 0, symbolCount);
      } else {
        BitStream.Writer coded = new BitStream.Writer();
        SymbolCoder.encode(symbols, symbolCount, coded);
        output.writeByteArrayNoTag(coded.toByteArray());
      }
      output.writeByteArrayNoTag(rawBits.toByteArray());
    }
  }

  static final class Reader {
    private final byte[] symbols;
    private final BitStream.Reader rawBits;
    private int symbolOffset;

    Reader(CodedInputStream input) throws IOException {
      int symbolCount = input.readUInt32();
      if (symbolCount < 0 || symbolCount > MAX_SYMBOLS) {
        throw new IOException("symbol count " + symbolCount + " exceeds " + MAX_SYMBOLS);
      }
      symbols =
          symbolCount < MIN_CODED_SYMBOLS
              ? input.readRawBytes(symbolCount)
              : SymbolCoder.decode(symbolCount, new BitStream.Reader(input.readByteArray()));
      rawBits = new BitStream.Reader(input.readByteArray());
    }

    int size() {
      return symbols.length;
    }

    long readNumber() {
      int symbol = symbols[symbolOffset++] & 0xff;
      int rawWidth = Math.max(0, (symbol >>> 2) - 1);
      return ((symbol - 4L * rawWidth) << rawWidth) | rawBits.readBits(rawWidth);
    }
  }
}
