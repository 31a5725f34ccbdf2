package io.bordermine.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.util.Arrays;
import java.util.Objects;

/**
 * The probabilities of one-byte symbols, as tables of asymmetric numeral systems (tANS). Adjacent
 * itemsets have similar counts, so the previous symbol selects the table. A short sequence has
 * fewer and smaller tables, because building them must cost less than decoding it.
 * journal/decisions/count-codec.md compares the alternatives.
 */
final class SymbolModel {
  static final int ALPHABET_SIZE = 256;

  /** A shorter sequence does not repay a histogram, and takes a byte for each symbol. */
  private static final int MIN_LENGTH_FOR_HISTOGRAM = 24;

  private static final int MIN_LENGTH_FOR_CONTEXTS = 4096;
  private static final int MIN_LENGTH_FOR_ALL_CONTEXTS = 1 << 19;

  /** In a sequence of medium length, higher symbols share a context with three others. */
  private static final int FIRST_GROUPED_SYMBOL = 8;

  final int stateBits;
  final int stateCount;
  private final int length;

  /** By context and symbol: the number of states. A context that does not occur has no symbols. */
  private int[][] frequencies = {};

  private SymbolModel(int length) {
    this.length = length;
    stateBits = Math.clamp(BitStream.getBitLength(length) - 7L, 8, 11);
    stateCount = 1 << stateBits;
    if (length < MIN_LENGTH_FOR_HISTOGRAM) {
      frequencies = new int[1][ALPHABET_SIZE];
      Arrays.fill(frequencies[0], 1);
    }
  }

  /** Fits a model to {@code symbols}, and writes it. */
  static SymbolModel writeModel(byte[] symbols, BitStream.Writer output) {
    var model = new SymbolModel(symbols.length);
    if (model.frequencies.length == 0) {
      int[][] histograms = model.countSymbols(symbols);
      output.writeGolomb(histograms.length);
      model.frequencies = new int[histograms.length][];
      for (int context = 0; context < histograms.length; context++) {
        int[] levels = computeLevels(histograms[context]);
        writeLevels(levels, output);
        model.frequencies[context] = model.distributeStates(levels);
      }
    }
    return model;
  }

  /** Reads the model of {@code length} symbols. */
  static SymbolModel readModel(int length, BitStream.Reader input) {
    var model = new SymbolModel(length);
    if (model.frequencies.length == 0) {
      model.frequencies = new int[Objects.checkIndex(input.readGolomb(), ALPHABET_SIZE + 1)][];
      Arrays.setAll(model.frequencies, _ -> model.distributeStates(readLevels(input)));
    }
    return model;
  }

  private int[][] countSymbols(byte[] symbols) {
    int highestSymbol = 0;
    for (byte symbol : symbols) {
      highestSymbol = Math.max(highestSymbol, symbol & 0xff);
    }
    int[][] histograms = new int[getContext(highestSymbol) + 1][highestSymbol + 1];
    byte[] contexts = listContexts();
    int previous = 0;
    for (byte symbol : symbols) {
      histograms[contexts[previous] & 0xff][symbol & 0xff]++;
      previous = symbol & 0xff;
    }
    return histograms;
  }

  /** Returns the context of the symbol that follows {@code symbol}. That of the first is 0. */
  int getContext(int symbol) {
    if (length < MIN_LENGTH_FOR_CONTEXTS) {
      return 0;
    }
    return length >= MIN_LENGTH_FOR_ALL_CONTEXTS || symbol < FIRST_GROUPED_SYMBOL
        ? symbol
        : FIRST_GROUPED_SYMBOL + (symbol - FIRST_GROUPED_SYMBOL) / 4;
  }

  /** Returns {@link #getContext} of each symbol, for loops in which a branch is unpredictable. */
  byte[] listContexts() {
    byte[] contexts = new byte[ALPHABET_SIZE];
    for (int symbol = 0; symbol < ALPHABET_SIZE; symbol++) {
      contexts[symbol] = (byte) getContext(symbol);
    }
    return contexts;
  }

  int getContextCount() {
    return frequencies.length;
  }

  int[] getFrequencies(int context) {
    return frequencies[context];
  }

  /** Returns the symbol of each state of {@code context}, which must occur. */
  byte[] spreadSymbols(int context) {
    byte[] symbols = new byte[stateCount];
    // The stride is odd, so it visits every state and scatters those of each symbol.
    int stride = stateCount * 5 / 8 + 3;
    for (int symbol = 0, state = 0; symbol < frequencies[context].length; symbol++) {
      for (int remaining = frequencies[context][symbol]; remaining > 0; remaining--) {
        symbols[state] = (byte) symbol;
        state = (state + stride) & (stateCount - 1);
      }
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
