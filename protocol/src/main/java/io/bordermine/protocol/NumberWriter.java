package io.bordermine.protocol;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/**
 * Entropy-codes a sequence of non-negative numbers below 2^58. A number becomes a one-byte symbol
 * for its magnitude and three leading bits, which a {@link SymbolModel} codes, and its remaining
 * bits, which are close to uniform and follow the symbol's code as they are. For speed, Zstandard
 * codes the symbols instead, and the remaining bits are a stream of their own.
 */
final class NumberWriter {
  /** Marks the length of a sequence whose symbols are a Zstandard frame. */
  static final int FRAME_FLAG = 1 << 28;

  /** A shorter sequence is decoded within 0.2 ms anyway. */
  private static final int MIN_LENGTH_FOR_FRAME = 1 << 15;

  private final byte[] symbols;
  private final SymbolModel model;

  /** For each symbol: the bits of its code, above four bits for their number. */
  private final char[] codes;

  private NumberWriter(byte[] symbols, SymbolModel model) {
    this.symbols = symbols;
    this.model = model;
    codes = new char[symbols.length];
  }

  static void writeNumbers(long[] numbers, VectorCodec.Goal goal, CodedOutputStream output)
      throws IOException {
    long rawBitCount = 0;
    byte[] symbols = new byte[numbers.length];
    for (int index = 0; index < numbers.length; index++) {
      long number = numbers[index];
      int rawWidth = Math.max(0, BitStream.getBitLength(number) - 3);
      if (rawWidth > BitStream.MAX_FIELD_BITS) {
        throw new IllegalArgumentException("number " + number + " is outside [0, 2^58)");
      }
      symbols[index] = (byte) (4L * rawWidth + (number >>> rawWidth));
      rawBitCount += rawWidth;
    }
    if (goal == VectorCodec.Goal.SPEED && numbers.length >= MIN_LENGTH_FOR_FRAME) {
      output.writeUInt32NoTag(FRAME_FLAG | numbers.length);
      ByteFrames.writeBytes(
          symbols, symbols.length, /* maxRatio= */ Double.POSITIVE_INFINITY, output);
      output.writeByteArrayNoTag(packRawBits(numbers, symbols, rawBitCount));
      return;
    }
    var bits = new BitStream.Writer();
    new NumberWriter(symbols, SymbolModel.writeModel(symbols, bits)).writeCodes(numbers, bits);
    output.writeUInt32NoTag(numbers.length);
    output.writeByteArrayNoTag(bits.toByteArray());
  }

  /** The result has the padding that {@link BitStream#readWord} needs. */
  private static byte[] packRawBits(long[] numbers, byte[] symbols, long bitCount) {
    byte[] bytes = new byte[Math.toIntExact(bitCount / Byte.SIZE + Long.BYTES)];
    long pendingBits = 0;
    long bitOffset = 0;
    for (int index = 0; index < numbers.length; index++) {
      int width = getRawWidth(symbols[index] & 0xff);
      pendingBits |= (numbers[index] & ((1L << width) - 1)) << (bitOffset & 7);
      BitStream.writeWord(bytes, bitOffset, pendingBits);
      pendingBits >>>= ((bitOffset & 7) + width) & ~7;
      bitOffset += width;
    }
    return bytes;
  }

  /** Returns the number of bits that follow the code of {@code symbol}. */
  static int getRawWidth(int symbol) {
    return Math.max(0, (symbol >>> 2) - 1);
  }

  private void writeCodes(long[] numbers, BitStream.Writer output) {
    output.writeBits(assignCodes(), model.stateBits);
    for (int index = 0; index < numbers.length; index++) {
      int width = codes[index] & 0xf;
      int rawWidth = getRawWidth(symbols[index] & 0xff);
      if (width + rawWidth <= BitStream.MAX_FIELD_BITS) {
        output.writeBits(numbers[index] << width | codes[index] >>> 4, width + rawWidth);
      } else {
        output.writeBits(codes[index] >>> 4, width);
        output.writeBits(numbers[index], rawWidth);
      }
    }
  }

  /** Follows the decoder's transitions backward, and returns its first state. */
  private int assignCodes() {
    // By context and symbol: a term whose sum with a state has the code's width in its upper half,
    // and the offset of the symbol's states.
    int[] widthTerms = new int[model.getContextCount() * SymbolModel.ALPHABET_SIZE];
    int[] stateOffsets = new int[widthTerms.length];
    char[] states = new char[model.getContextCount() * model.stateCount];
    for (int context = 0; context < model.getContextCount(); context++) {
      addTable(context, widthTerms, stateOffsets, states);
    }
    byte[] contexts = model.listContexts();
    int state = model.stateCount;
    for (int index = symbols.length - 1; index >= 0; index--) {
      int context = index == 0 ? 0 : contexts[symbols[index - 1] & 0xff] & 0xff;
      int entry = context * SymbolModel.ALPHABET_SIZE + (symbols[index] & 0xff);
      int width = (state + widthTerms[entry]) >>> Character.SIZE;
      codes[index] = (char) ((state & ((1 << width) - 1)) << 4 | width);
      state = states[stateOffsets[entry] + (state >>> width)];
    }
    return state;
  }

  private void addTable(int context, int[] widthTerms, int[] stateOffsets, char[] states) {
    int[] frequencies = model.getFrequencies(context);
    int[] nextIndexes = new int[frequencies.length];
    for (int symbol = 0, start = context * model.stateCount;
        symbol < frequencies.length;
        symbol++) {
      int frequency = frequencies[symbol];
      int maxWidth = model.stateBits + 1 - BitStream.getBitLength(frequency);
      int entry = context * SymbolModel.ALPHABET_SIZE + symbol;
      widthTerms[entry] = (maxWidth << Character.SIZE) - (frequency << maxWidth);
      stateOffsets[entry] = start - frequency;
      nextIndexes[symbol] = start;
      start += frequency;
    }
    if (frequencies.length > 0) {
      byte[] spread = model.spreadSymbols(context);
      for (int state = 0; state < spread.length; state++) {
        states[nextIndexes[spread[state] & 0xff]++] = (char) (model.stateCount + state);
      }
    }
  }
}
