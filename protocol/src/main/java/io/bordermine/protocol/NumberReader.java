package io.bordermine.protocol;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.stream.IntStream;

/** Reads a sequence of {@link NumberWriter} in order, without storing it. */
final class NumberReader {
  private static final int MAX_LENGTH = 1 << 27;
  private static final int RAW_WIDTH_SHIFT = 4;
  private static final int LEADING_BITS_SHIFT = 10;
  private static final int NEXT_STATE_SHIFT = 13;

  private static final int[] RAW_WIDTHS =
      IntStream.range(0, SymbolModel.ALPHABET_SIZE).map(NumberWriter::getRawWidth).toArray();
  private static final long[] RAW_MASKS =
      IntStream.of(RAW_WIDTHS).mapToLong(width -> (1L << width) - 1).toArray();
  private static final long[] LEADING_VALUES =
      IntStream.range(0, SymbolModel.ALPHABET_SIZE)
          .mapToLong(symbol -> (symbol - 4L * RAW_WIDTHS[symbol]) << RAW_WIDTHS[symbol])
          .toArray();

  final int length;
  private final byte[] bytes;

  /**
   * By state, which includes its context. From the lowest bit: the code's width, the number's raw
   * width and leading bits, and the next state before the code is added.
   */
  private final int[] transitions;

  /** Empty unless Zstandard has coded them. {@link #state} is then the index of the next. */
  private final byte[] symbols;

  private int state;
  private long bitOffset;

  NumberReader(CodedInputStream input) throws IOException {
    int flaggedLength = input.readUInt32();
    length = flaggedLength & ~NumberWriter.FRAME_FLAG;
    if (length < 0 || length > MAX_LENGTH) {
      throw new IOException("length " + length + " is outside [0, " + MAX_LENGTH + "]");
    }
    if (length != flaggedLength) {
      symbols = ByteFrames.decompressBytes(input.readUInt32(), input);
      bytes = input.readByteArray();
      transitions = new int[0];
      return;
    }
    symbols = new byte[0];
    var header = new BitStream.Reader(input.readBytes());
    SymbolModel model = SymbolModel.readModel(length, header);
    transitions = createTransitions(model);
    state = (int) header.readBits(model.stateBits);
    bytes = header.bytes;
    bitOffset = header.bitOffset;
  }

  private static int[] createTransitions(SymbolModel model) {
    int[] offsets = new int[SymbolModel.ALPHABET_SIZE];
    int size = 0;
    for (int context = 0; context < model.getContextCount(); context++) {
      offsets[context] = size;
      size += model.getFrequencies(context).length == 0 ? 0 : model.stateCount;
    }
    int[] transitions = new int[size];
    for (int context = 0; context < model.getContextCount(); context++) {
      int[] ranks = model.getFrequencies(context).clone();
      int[] fields = new int[ranks.length];
      for (int symbol = 0; symbol < fields.length; symbol++) {
        int rawWidth = NumberWriter.getRawWidth(symbol);
        fields[symbol] =
            (offsets[model.getContext(symbol)] - model.stateCount) << NEXT_STATE_SHIFT
                | (symbol - 4 * rawWidth) << LEADING_BITS_SHIFT
                | rawWidth << RAW_WIDTH_SHIFT;
      }
      byte[] symbols = ranks.length == 0 ? new byte[0] : model.spreadSymbols(context);
      for (int state = 0, offset = offsets[context]; state < symbols.length; state++) {
        int symbol = symbols[state] & 0xff;
        int rank = ranks[symbol]++;
        int width = Integer.numberOfLeadingZeros(rank) - (Integer.SIZE - 1 - model.stateBits);
        transitions[offset + state] = fields[symbol] + (rank << width << NEXT_STATE_SHIFT) + width;
      }
    }
    return transitions;
  }

  /** Beyond {@link #length}, it returns arbitrary numbers or throws. */
  void readNumbers(long[] numbers, int count) {
    if (symbols.length == 0) {
      readCodedNumbers(numbers, count);
    } else {
      readFramedNumbers(numbers, count);
    }
  }

  /** The state is in local variables, because each number waits for the previous one's. */
  private void readCodedNumbers(long[] numbers, int count) {
    int current = state;
    long offset = bitOffset;
    for (int index = 0; index < count; index++) {
      int transition = transitions[current];
      int width = transition & 0xf;
      int rawWidth = (transition >>> RAW_WIDTH_SHIFT) & 0x3f;
      long bits = BitStream.readWord(bytes, offset);
      current = (transition >>> NEXT_STATE_SHIFT) + ((int) bits & ((1 << width) - 1));
      long raw =
          width + rawWidth <= BitStream.MAX_FIELD_BITS
              ? bits >>> width
              : BitStream.readWord(bytes, offset + width);
      offset += width + rawWidth;
      numbers[index] =
          (long) ((transition >>> LEADING_BITS_SHIFT) & 7) << rawWidth
              | (raw & ((1L << rawWidth) - 1));
    }
    state = current;
    bitOffset = offset;
  }

  private void readFramedNumbers(long[] numbers, int count) {
    long offset = bitOffset;
    for (int index = 0, start = state; index < count; index++) {
      int symbol = symbols[start + index] & 0xff;
      numbers[index] =
          LEADING_VALUES[symbol] | (BitStream.readWord(bytes, offset) & RAW_MASKS[symbol]);
      offset += RAW_WIDTHS[symbol];
    }
    state += count;
    bitOffset = offset;
  }
}
