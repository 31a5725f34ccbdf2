package io.bordermine.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.wire.Request;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** Entropy-codes sparse vectors. The empty vector takes no bytes. */
public final class VectorCodec {
  /** In the stream of key gaps, which are positive: the upper 32 bits of the key advance. */
  private static final int NEXT_ROW = 0;

  private static final int MIN_LENGTH_PER_NON_ZERO = 4;

  private VectorCodec() {}

  /** What the encoding of a long vector minimizes. */
  public enum Goal {
    SIZE,

    /** The same, and an expiry takes a seventh fewer bytes. Version 5 cannot read it. */
    SIZE_WITH_NEGATION,

    /** It takes up to 14% more bytes, and a fifth to two thirds of the time to decode. */
    SPEED,

    /**
     * The same, with the forms of long vectors also for short ones. The simulation has no others.
     */
    SPEED_AT_ANY_LENGTH;

    public boolean minimizesSize() {
      return this == SIZE || this == SIZE_WITH_NEGATION;
    }
  }

  /** A step waits for the slowest link, but the refreshes on fast links wait for the leader. */
  public static Goal selectGoal(Request request) {
    if (request.getAdvance().getAcceptsJoinCoding() && !request.getSlowLink()) {
      return Goal.SPEED;
    }
    return request.getAdvance().getAcceptsNegation() ? Goal.SIZE_WITH_NEGATION : Goal.SIZE;
  }

  public static ByteString encode(SparseVector vector) {
    return encode(vector, Goal.SIZE);
  }

  public static ByteString encode(SparseVector vector, Goal goal) {
    return goal.minimizesSize()
        ? encodeSparse(vector, goal)
        : ByteVectorCodec.tryEncode(vector, goal == Goal.SPEED_AT_ANY_LENGTH)
            .orElseGet(() -> encodeSparse(vector, Goal.SPEED));
  }

  static ByteString encodeSparse(SparseVector vector, Goal goal) {
    if (vector.size() == 0) {
      return ByteString.EMPTY;
    }
    return writeBytes(output -> {
      long usedBits = 0;
      for (long value : vector.values()) {
        usedBits |= value;
      }
      // Excesses are multiples of a power of two.
      int shift = Long.numberOfTrailingZeros(usedBits);
      SignCoding signs =
          SignCoding.selectFor(vector.values(), shift, goal == Goal.SIZE_WITH_NEGATION);
      long[] numbers = new long[vector.size()];
      for (int index = 0; index < numbers.length; index++) {
        numbers[index] = signs.toNumber(vector.values()[index] >> shift);
      }
      if (ByteGaps.isSuitedTo(vector.keys())) {
        VectorFormat.BYTE_GAPS.writePrefix(output);
        ByteGaps.writeKeys(vector.keys(), output);
      } else {
        writeKeys(vector.keys(), goal, output);
      }
      signs.writeTo(output);
      output.writeUInt32NoTag(shift);
      writeValueNumbers(numbers, goal, output);
    });
  }

  /** Nineteen in twenty changes of a refresh are 1, whose number is 0. Their runs decode faster. */
  private static void writeValueNumbers(long[] numbers, Goal goal, CodedOutputStream output)
      throws IOException {
    long nonZeroCount = 0;
    for (long number : numbers) {
      nonZeroCount += -number >>> 63;
    }
    boolean omitsZeros = nonZeroCount < numbers.length / MIN_LENGTH_PER_NON_ZERO;
    output.writeBoolNoTag(omitsZeros);
    if (!omitsZeros) {
      NumberWriter.writeNumbers(numbers, goal, output);
      return;
    }
    SparseVector nonZero = SparseVector.fromDense(numbers, 0);
    long[] indexes = nonZero.keys();
    long[] zeroRuns = new long[indexes.length];
    Arrays.setAll(zeroRuns, run -> indexes[run] - (run == 0 ? 0 : indexes[run - 1] + 1));
    NumberWriter.writeNumbers(zeroRuns, goal, output);
    NumberWriter.writeNumbers(nonZero.values(), goal, output);
  }

  /** Decodes a vector, or throws {@link IllegalArgumentException} if the bytes are malformed. */
  public static SparseVector decode(ByteString bytes) {
    return switch (VectorFormat.of(bytes)) {
      case BYTE_GAPS, ENTROPY_CODED -> decodeSparse(bytes);
      case INCREMENTS, SIGNED_BYTES -> ByteVectorCodec.decode(bytes);
      case NIBBLES -> DenseDecrements.decode(bytes).toVector();
      case BYTES -> DenseDecrements.decodeEarlierFormat(bytes);
    };
  }

  /** Returns the number of elements in an encoding by {@link #encode}, without decoding them. */
  public static int readSize(ByteString bytes) {
    return readBytes(
        bytes,
        input -> {
          VectorFormat.of(bytes).skipPrefix(input);
          return bytes.isEmpty() ? 0 : input.readUInt32() & ~NumberWriter.FRAME_FLAG;
        });
  }

  static SparseVector decodeSparse(ByteString bytes) {
    return readParts(bytes, Integer.MAX_VALUE, _ -> {});
  }

  /**
   * Passes each element once to {@code sink}. They are in order, except for the outliers of a dense
   * form, which come last. Malformed bytes may fail after some parts.
   */
  public static void decodeInParts(ByteString bytes, VectorSink sink) {
    switch (VectorFormat.of(bytes)) {
      case BYTE_GAPS, ENTROPY_CODED -> readParts(bytes, PartBuffer.PART_SIZE, sink);
      case INCREMENTS, SIGNED_BYTES ->
          readParts(ByteVectorCodec.readFrame(bytes, sink), PartBuffer.PART_SIZE, sink);
      case NIBBLES -> {
        DenseDecrements decrements = DenseDecrements.decode(bytes);
        sink.addNibbles(decrements);
        readParts(decrements.outliers(), PartBuffer.PART_SIZE, sink);
      }
      case BYTES -> sink.addPart(decode(bytes));
    }
  }

  /** Returns the last part. */
  private static SparseVector readParts(ByteString bytes, int partSize, VectorSink sink) {
    if (bytes.isEmpty()) {
      return SparseVector.EMPTY;
    }
    return readBytes(
        bytes,
        input -> {
          VectorFormat format = VectorFormat.of(bytes);
          format.skipPrefix(input);
          KeySource keys =
              format == VectorFormat.BYTE_GAPS ? new ByteGaps(input) : new KeyReader(input);
          var values = new ValueReader(input, keys.getLength());

          SparseVector part = SparseVector.EMPTY;
          for (int remaining = keys.getLength(); remaining > 0; remaining -= part.size()) {
            int size = Math.min(partSize, remaining);
            part = size == part.size() ? part : new SparseVector(new long[size], new long[size]);
            keys.readKeys(part.keys());
            values.readValues(part.values());
            sink.addPart(part);
          }
          return part;
        });
  }

  static void writeKeys(long[] keys, Goal goal, CodedOutputStream output) throws IOException {
    long[] gaps = new long[keys.length];
    LongArrayList rowGaps = new LongArrayList();
    LongArrayList firstColumns = new LongArrayList();
    long previous = -1;
    for (int index = 0; index < keys.length; previous = keys[index++]) {
      long rowGap = (keys[index] >>> 32) - (Math.max(0, previous) >>> 32);
      gaps[index] = rowGap == 0 ? keys[index] - previous : NEXT_ROW;
      if (rowGap != 0) {
        rowGaps.add(rowGap - 1);
        firstColumns.add(Integer.toUnsignedLong((int) keys[index]));
      }
    }
    NumberWriter.writeNumbers(gaps, goal, output);
    output.writeBoolNoTag(!rowGaps.isEmpty());
    if (!rowGaps.isEmpty()) {
      NumberWriter.writeNumbers(rowGaps.toLongArray(), goal, output);
      NumberWriter.writeNumbers(firstColumns.toLongArray(), goal, output);
    }
  }

  static long[] readKeys(CodedInputStream input) throws IOException {
    var reader = new KeyReader(input);
    long[] keys = new long[reader.getLength()];
    reader.readKeys(keys);
    return keys;
  }

  static ByteString writeBytes(Encoder encoder) {
    try {
      ByteString.Output bytes = ByteString.newOutput();
      CodedOutputStream output = CodedOutputStream.newInstance(bytes);
      encoder.writeTo(output);
      output.flush();
      return bytes.toByteString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static <T> T readBytes(ByteString bytes, Decoder<T> decoder) {
    try {
      CodedInputStream input = bytes.newCodedInput();
      input.enableAliasing(true);
      return decoder.readFrom(input);
    } catch (IOException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException("malformed encoding of " + bytes.size() + " bytes", e);
    }
  }

  interface Encoder {
    void writeTo(CodedOutputStream output) throws IOException;
  }

  interface Decoder<T> {
    T readFrom(CodedInputStream input) throws IOException;
  }
}
