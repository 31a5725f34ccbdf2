package io.bordermine.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/**
 * An entropy-coded sequence of non-negative numbers below 2^58. A number becomes a one-byte symbol
 * for its magnitude and three leading bits, which {@link SymbolCoder} codes, and its remaining
 * bits, which are close to uniform and are stored as they are.
 */
final class NumberStream {
  private static final int MIN_CODED_SYMBOLS = 24;
  private static final int MAX_SYMBOLS = 1 << 27;

  private NumberStream() {}

  static void writeNumbers(long[] numbers, CodedOutputStream output) throws IOException {
    byte[] symbols = new byte[numbers.length];
    BitStream.Writer rawBits = new BitStream.Writer();
    for (int index = 0; index < numbers.length; index++) {
      long number = numbers[index];
      int rawWidth = Math.max(0, BitStream.getBitLength(number) - 3);
      if (rawWidth > BitStream.MAX_FIELD_BITS) {
        throw new IllegalArgumentException("number " + number + " is outside [0, 2^58)");
      }
      symbols[index] = (byte) (4L * rawWidth + (number >>> rawWidth));
      rawBits.writeBits(number, rawWidth);
    }
    output.writeUInt32NoTag(symbols.length);
    if (symbols.length < MIN_CODED_SYMBOLS) {
      output.writeRawBytes(symbols);
    } else {
      BitStream.Writer coded = new BitStream.Writer();
      SymbolCoder.encode(symbols, coded);
      output.writeByteArrayNoTag(coded.toByteArray());
    }
    output.writeByteArrayNoTag(rawBits.toByteArray());
  }

  static long[] readNumbers(CodedInputStream input) throws IOException {
    int symbolCount = input.readUInt32();
    if (symbolCount < 0 || symbolCount > MAX_SYMBOLS) {
      throw new IOException("symbol count " + symbolCount + " exceeds " + MAX_SYMBOLS);
    }
    byte[] symbols =
        symbolCount < MIN_CODED_SYMBOLS
            ? input.readRawBytes(symbolCount)
            : SymbolCoder.decode(symbolCount, new BitStream.Reader(input.readByteArray()));
    BitStream.Reader rawBits = new BitStream.Reader(input.readByteArray());
    long[] numbers = new long[symbolCount];
    for (int index = 0; index < numbers.length; index++) {
      int symbol = symbols[index] & 0xff;
      int rawWidth = Math.max(0, (symbol >>> 2) - 1);
      numbers[index] = ((symbol - 4L * rawWidth) << rawWidth) | rawBits.readBits(rawWidth);
    }
    return numbers;
  }
}
