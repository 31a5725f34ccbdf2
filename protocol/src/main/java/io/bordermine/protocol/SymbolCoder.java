package io.bordermine.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.util.Arrays;
import java.util.Objects;

/**
 * Codes bytes with tabled asymmetric numeral systems (tANS). Adjacent itemsets have similar counts,
 * so the previous symbol selects the table. journal/count-codec.md compares the alternatives.
 */
final class SymbolCoder {
  private static final int ALPHABET_SIZE = 256;

  /** A shorter sequence does not repay the histograms of more than one context. */
  private static final int MIN_LENGTH_FOR_CONTEXTS = 4096;

  private final int contextMask;
  private final int stateBits;
  private final int stateCount;

  /** By context: the start of its table. Contexts that do not occur have none. */
  private final int[] tableOffsets;

  /**
   * By table and state: the next state's base (16 bits), the bits to add to it (8), the symbol (8).
   */
  private int[] transitions = new int[0];

  private int transitionCount;

  private SymbolCoder(int length) {
    contextMask = length < MIN_LENGTH_FOR_CONTEXTS ? 0 : ALPHABET_SIZE - 1;
    stateBits = Math.clamp(BitStream.getBitLength(length) - 5L, 8, 11);
    stateCount = 1 << stateBits;
    tableOffsets = new int[contextMask + 1];
  }

  static void encode(byte[] symbols, int length, BitStream.Writer output) {
    new SymbolCoder(length).writeSymbols(symbols, length, output);
  }

  static byte[] decode(int length, BitStream.Reader input) {
    return new SymbolCoder(length).readSymbols(length, input);
  }

  private void writeSymbols(byte[] symbols, int length, BitStream.Writer output) {
    int alphabetSize = 1;
    for (int index = 0; index < length; index++) {
      alphabetSize = Math.max(alphabetSize, (symbols[index] & 0xff) + 1);
    }
    // Each element first indexes the histograms, and then holds its code.
    int[] codes = new int[length];
    int contextCount = Math.min(alphabetSize, tableOffsets.length);
    int[] histograms = new int[contextCount * alphabetSize];
    for (int index = 0, context = 0; index < length; index++) {
      int symbol = symbols[index] & 0xff;
      codes[index] = context * alphabetSize + symbol;
      histograms[codes[index]]++;
      context = symbol & contextMask;
    }
    output.writeGolomb(contextCount);
    int[] frequencies = new int[histograms.length];
    for (int context = 0; context < contextCount; context++) {
      int start = context * alphabetSize;
      int[] levels = computeLevels(Arrays.copyOfRange(histograms, start, start + alphabetSize));
      writeLevels(levels, output);
      System.arraycopy(addTable(context, levels), 0, frequencies, start, levels.length);
    }
    output.writeBits(assignCodes(codes, frequencies, alphabetSize), stateBits);
    for (int code : codes) {
      output.writeBits(code >>> 8, code & 0xff);
    }
  }

  /** Follows the transitions backward, and returns the decoder's first state. */
  private int assignCodes(int[] codes, int[] frequencies, int alphabetSize) {
    int[] ends = new int[frequencies.length];
    for (int index = 1; index < ends.length; index++) {
      ends[index] = ends[index - 1] + frequencies[index - 1];
    }
    char[] statesBySymbol = new char[transitionCount];
    for (int start = ends.length - alphabetSize, next = transitionCount;
        start >= 0;
        start -= alphabetSize) {
      int offset = ends[start];
      for (int state = 0; state < next - offset; state++) {
        statesBySymbol[ends[start + (transitions[offset + state] & 0xff)]++] =
            (char) (stateCount + state);
      }
      next = offset;
    }
    int state = stateCount;
    for (int index = codes.length - 1; index >= 0; index--) {
      int frequency = frequencies[codes[index]];
      int end = ends[codes[index]];
      int width = stateBits + 1 - BitStream.getBitLength(frequency);
      width -= (state - (frequency << width)) >>> 31;
      codes[index] = state << 8 | width;
      state = statesBySymbol[end - 2 * frequency + (state >>> width)];
    }
    return state - stateCount;
  }

  private byte[] readSymbols(int length, BitStream.Reader input) {
    for (int context = 0, contextCount = input.readGolomb(); context < contextCount; context++) {
      addTable(context, readLevels(input));
    }
    byte[] symbols = new byte[length];
    int state = (int) input.readBits(stateBits);
    for (int index = 0, context = 0; index < length; index++) {
      int transition = transitions[tableOffsets[context] + state];
      int symbol = transition & 0xff;
      symbols[index] = (byte) symbol;
      state = (transition >>> 16) + (int) input.readBits((transition >>> 8) & 0xff);
      context = symbol & contextMask;
    }
    return symbols;
  }

  /** Returns the histogram without its trailing zeros, on a scale of two levels an octave. */
  private static int[] computeLevels(int[] histogram) {
    int length = histogram.length;
    while (length > 0 && histogram[length - 1] == 0) {
      length--;
    }
    int[] levels = new int[length];
    Arrays.setAll(
        levels, symbol -> BitStream.getBitLength((long) histogram[symbol] * histogram[symbol]));
    return levels;
  }

  private static void writeLevels(int[] levels, BitStream.Writer output) {
    output.writeGolomb(levels.length);
    int previous = 0;
    for (int level : levels) {
      output.writeGolomb(CodedOutputStream.encodeZigZag32(level - previous));
      previous = level;
    }
  }

  private static int[] readLevels(BitStream.Reader input) {
    int[] levels = new int[Objects.checkIndex(input.readGolomb(), ALPHABET_SIZE + 1)];
    for (int symbol = 0, level = 0; symbol < levels.length; symbol++) {
      level += CodedInputStream.decodeZigZag32(input.readGolomb());
      levels[symbol] = Objects.checkIndex(level, Long.SIZE);
    }
    return levels;
  }

  /** Builds the table of {@code context}, and returns each symbol's number of states. */
  private int[] addTable(int context, int[] levels) {
    if (levels.length == 0) {
      return levels;
    }
    int offset = transitionCount;
    tableOffsets[context] = offset;
    transitionCount += stateCount;
    if (transitionCount > transitions.length) {
      transitions = Arrays.copyOf(transitions, 2 * transitionCount);
    }
    int[] frequencies = distributeStates(levels);
    // The stride is odd, so it visits every state and scatters those of each symbol.
    int stride = stateCount * 5 / 8 + 3;
    for (int symbol = 0, state = 0; symbol < levels.length; symbol++) {
      for (int remaining = frequencies[symbol]; remaining > 0; remaining--) {
        transitions[offset + state] = symbol;
        state = (state + stride) & (stateCount - 1);
      }
    }
    int[] ranks = frequencies.clone();
    for (int index = offset; index < transitionCount; index++) {
      int rank = ranks[transitions[index]]++;
      int width = stateBits + 1 - BitStream.getBitLength(rank);
      transitions[index] |= ((rank << width) - stateCount) << 16 | width << 8;
    }
    return frequencies;
  }

  /** Divides the states in proportion to the histogram. A symbol that occurs gets at least one. */
  private int[] distributeStates(int[] levels) {
    long remainingWeight = 0;
    int remainingSymbols = 0;
    for (int level : levels) {
      remainingWeight += getWeight(level);
      remainingSymbols += Integer.signum(level);
    }
    int[] frequencies = new int[levels.length];
    // The rare, high symbols come first, so that the frequent ones absorb the rounding.
    for (int symbol = levels.length - 1, remainingStates = stateCount; symbol >= 0; symbol--) {
      long weight = getWeight(levels[symbol]);
      if (weight > 0) {
        long share = (weight * remainingStates + remainingWeight / 2) / remainingWeight;
        frequencies[symbol] = Math.clamp(share, 1, remainingStates - --remainingSymbols);
        remainingStates -= frequencies[symbol];
        remainingWeight -= weight;
      }
    }
    return frequencies;
  }

  /** Returns a multiple of {@code sqrt(2)^level} in integers, which all machines compute alike. */
  private static long getWeight(int level) {
    return level == 0 ? 0 : (level % 2 == 0 ? 5L : 7L) << (level / 2);
  }
}
