package io.bordermine.protocol;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/**
 * Entropy-codes a sequence of non-negative numbers below 2^58. A number becomes a one-byte symbol
 * for its magnitude and three leading bits, which a {@link SymbolModel} codes, and its remaining
 * bits, which are close to uniform and follow the symbol's code as they are.
 */
final class NumberWriter {
  private final byte[] symbols;
  private final SymbolModel model;

  /** For each symbol: the bits of its code, above four bits for their number. */
  private final char[] codes;

  private NumberWriter(byte[] symbols, SymbolModel model) {
    this.symbols = symbols;
    this.model = model;
    codes = new char[symbols.length];
  }

  static void writeNumbers(long[] numbers, CodedOutputStream output) throws IOException {
    byte[] symbols = new byte[numbers.length];
    for (int index = 0; index < numbers.length; index++) {
      long number = numbers[index];
      int rawWidth = Math.max(0, BitStream.getBitLength(number) - 3);
      if (rawWidth > BitStream.MAX_FIELD_BITS) {
        throw new IllegalArgumentException("number " + number + " is outside [0, 2^58)");
      }
      symbols[index] = (byte) (4L * rawWidth + (number >>> rawWidth));
    }
    var bits = new BitStream.Writer();
    new NumberWriter(symbols, SymbolModel.writeModel(symbols, bits)).writeCodes(numbers, bits);
    output.writeUInt32NoTag(numbers.length);
    output.writeByteArrayNoTag(bits.toByteArray());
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
