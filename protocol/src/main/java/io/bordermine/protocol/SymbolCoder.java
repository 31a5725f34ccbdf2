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

  /**
   * A long sequence is cut into lanes whose codes alternate, so that their table lookups overlap.
   */
  private static final int MAX_LANE_COUNT = 4;

  private final int laneCount;
  private final int laneLength;
  private final int contextMask;
  private final int stateBits;
  private final int stateCount;

  /** By context: the start of its table. Contexts that do not occur have none. */
  private final int[] tableOffsets;

  /**
   * By table and state: the next state's base (20 bits), the bits to add to it (4), the symbol (8).
   */
  private int[] transitions = new int[0];

  private int transitionCount;

  private SymbolCoder(int length) {
    laneCount = length < MIN_LENGTH_FOR_CONTEXTS ? 1 : MAX_LANE_COUNT;
    laneLength = Math.ceilDiv(length, laneCount);
    contextMask = length < MIN_LENGTH_FOR_CONTEXTS ? 0 : ALPHABET_SIZE - 1;
    stateBits = Math.clamp(BitStream.getBitLength(length) - 5L, 8, 11);
    stateCount = 1 << stateBits;
    tableOffsets = new int[contextMask + 1];
  }

  static void encode(byte[] symbols, BitStream.Writer output) {
    SymbolCoder coder = new SymbolCoder(symbols.length);
    coder.writeSymbols(Arrays.copyOf(symbols, coder.laneCount * coder.laneLength), output);
  }

  /** Returns {@code length} symbols, followed by the padding of the last lane. */
  static byte[] decode(int length, BitStream.Reader input) {
    return new SymbolCoder(length).readSymbols(input);
  }

  private void writeSymbols(byte[] symbols, BitStream.Writer output) {
    int alphabetSize = 1;
    for (byte symbol : symbols) {
      alphabetSize = Math.max(alphabetSize, (symbol & 0xff) + 1);
    }
    // Each element first indexes the histograms, and then holds its code.
    int[] codes = new int[symbols.length];
    int contextCount = Math.min(alphabetSize, tableOffsets.length);
    int[] histograms = new int[contextCount * alphabetSize];
    for (int lane = 0; lane < laneCount; lane++) {
      for (int step = 0, context = 0; step < laneLength; step++) {
        int symbol = symbols[lane * laneLength + step] & 0xff;
        codes[step * laneCount + lane] = context * alphabetSize + symbol;
        histograms[context * alphabetSize + symbol]++;
        context = symbol & contextMask;
      }
    }
    output.writeGolomb(contextCount);
    int[] frequencies = new int[histograms.length];
    for (int context = 0; context < contextCount; context++) {
      int start = context * alphabetSize;
      int[] levels = computeLevels(Arrays.copyOfRange(histograms, start, start + alphabetSize));
      writeLevels(levels, output);
      System.arraycopy(addTable(context, levels), 0, frequencies, start, levels.length);
    }
    for (int state : assignCodes(codes, frequencies, alphabetSize)) {
      output.writeBits(state, stateBits);
    }
    for (int code : codes) {
      output.writeBits(code >>> 8, code & 0xff);
    }
  }

  /** Follows the transitions backward, and returns the first state of each lane. */
  private int[] assignCodes(int[] codes, int[] frequencies, int alphabetSize) {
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
    int[] states = new int[laneCount];
    Arrays.fill(states, stateCount);
    for (int index = codes.length - 1; index >= 0; index--) {
      int lane = index & (laneCount - 1);
      int state = states[lane];
      int frequency = frequencies[codes[index]];
      int end = ends[codes[index]];
      int width = stateBits + 1 - BitStream.getBitLength(frequency);
      width -= (state - (frequency << width)) >>> 31;
      codes[index] = state << 8 | width;
      states[lane] = statesBySymbol[end - 2 * frequency + (state >>> width)];
    }
    return states;
  }

  private byte[] readSymbols(BitStream.Reader input) {
    for (int context = 0, contextCount = input.readGolomb(); context < contextCount; context++) {
      addTable(context, readLevels(input));
    }

    // From here on, a state includes the offset of its table.
    for (int index = 0; index < transitionCount; index++) {
      transitions[index] += tableOffsets[transitions[index] & contextMask] << 12;
    }

    byte[] symbols = new byte[laneCount * laneLength];
    if (laneCount == 1) {
      readOneLane(input, symbols);
    } else {
      readFourLanes(input, symbols);
    }
    return symbols;
  }

  private void readOneLane(BitStream.Reader input, byte[] symbols) {
    for (int index = 0, state = (int) input.readBits(stateBits); index < laneLength; index++) {
      int transition = transitions[state];
      symbols[index] = (byte) transition;
      state = computeNextState(transition, input.readBits(getWidth(transition)));
    }
  }

  /** Unrolled, so that the states stay in registers and one read supplies the bits of all lanes. */
  private void readFourLanes(BitStream.Reader input, byte[] symbols) {
    int state0 = (int) input.readBits(stateBits);
    int state1 = (int) input.readBits(stateBits);
    int state2 = (int) input.readBits(stateBits);
    int state3 = (int) input.readBits(stateBits);
    for (int index = 0; index < laneLength; index++) {
      int transition0 = transitions[state0];
      int transition1 = transitions[state1];
      int transition2 = transitions[state2];
      int transition3 = transitions[state3];
      symbols[index] = (byte) transition0;
      symbols[index + laneLength] = (byte) transition1;
      symbols[index + 2 * laneLength] = (byte) transition2;
      symbols[index + 3 * laneLength] = (byte) transition3;
      int shift1 = getWidth(transition0);
      int shift2 = shift1 + getWidth(transition1);
      int shift3 = shift2 + getWidth(transition2);
      long bits = input.readBits(shift3 + getWidth(transition3));
      state0 = computeNextState(transition0, bits);
      state1 = computeNextState(transition1, bits >>> shift1);
      state2 = computeNextState(transition2, bits >>> shift2);
      state3 = computeNextState(transition3, bits >>> shift3);
    }
  }

  private static int getWidth(int transition) {
    return (transition >>> 8) & 0xf;
  }

  private static int computeNextState(int transition, long bits) {
    return (transition >>> 12) + ((int) bits & ((1 << getWidth(transition)) - 1));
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
      transitions[index] |= ((rank << width) - stateCount) << 12 | width << 8;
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
