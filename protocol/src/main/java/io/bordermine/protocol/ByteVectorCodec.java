package io.bordermine.protocol;

import com.google.protobuf.ByteString;
import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Codes a long vector by plan index as {@link UnitIncrements} or {@link DenseBytes}, which a sum
 * adds without expanding them. An encoding has the number of elements, a Zstandard frame, and the
 * vector of the values that the frame cannot hold. See journal/decisions/count-codec.md.
 */
final class ByteVectorCodec {
  private static final int MAX_OUTLIER_DIVISOR = 32;

  /** An expiry of weeks has this many counts beyond a byte, and is still smaller in this form. */
  private static final int MAX_DENSE_OUTLIER_DIVISOR = 4;

  /** With a higher mean value or a lower density, the encoding would be over 10% larger. */
  private static final double MAX_MEAN_INCREMENT = 1.8;

  private static final double MIN_DENSITY = 0.5;

  /** The expiry of a small tier has this many changes, and thousands of sites send one at once. */
  private static final int MIN_DENSE_SIZE = 1 << 13;

  private ByteVectorCodec() {}

  /** Returns nothing if neither form suits {@code vector}. */
  static Optional<ByteString> tryEncode(SparseVector vector, boolean acceptsShortVector) {
    if (vector.size() == 0) {
      return Optional.empty();
    }
    long lastKey = vector.keys()[vector.size() - 1];
    boolean suitsGaps =
        ByteGaps.isSuitedTo(vector.keys()) || (acceptsShortVector && lastKey < MIN_DENSE_SIZE);
    boolean isDense =
        (acceptsShortVector || vector.size() >= MIN_DENSE_SIZE)
            && vector.size() >= MIN_DENSITY * lastKey;
    if (!suitsGaps && !isDense) {
      return Optional.empty();
    }
    long incrementSum = 0;
    int incrementCount = 0;
    int byteCount = 0;
    for (long value : vector.values()) {
      incrementSum += UnitIncrements.canHold(value) ? value : 0;
      incrementCount += UnitIncrements.canHold(value) ? 1 : 0;
      byteCount += DenseBytes.canHold(value) ? 1 : 0;
    }
    if (suitsGaps
        && incrementCount >= vector.size() - vector.size() / MAX_OUTLIER_DIVISOR
        && incrementSum <= MAX_MEAN_INCREMENT * incrementCount) {
      byte[] gaps = UnitIncrements.of(vector).gaps();
      return Optional.of(
          encodeFrame(VectorFormat.INCREMENTS, gaps, vector, UnitIncrements::canHold));
    }
    if (isDense && byteCount >= vector.size() - vector.size() / MAX_DENSE_OUTLIER_DIVISOR) {
      byte[] values = DenseBytes.of(vector).values();
      return Optional.of(
          encodeFrame(VectorFormat.SIGNED_BYTES, values, vector, DenseBytes::canHold));
    }
    return Optional.empty();
  }

  private static ByteString encodeFrame(
      VectorFormat format, byte[] bytes, SparseVector vector, LongPredicate isHeld) {
    LongArrayList keys = new LongArrayList();
    LongArrayList values = new LongArrayList();
    for (int offset = 0; offset < vector.size(); offset++) {
      if (!isHeld.test(vector.values()[offset])) {
        keys.add(vector.keys()[offset]);
        values.add(vector.values()[offset]);
      }
    }
    var outliers = new SparseVector(keys.toLongArray(), values.toLongArray());
    return VectorCodec.writeBytes(output -> {
      format.writePrefix(output);
      output.writeUInt32NoTag(vector.size());
      ByteFrames.writeBytes(bytes, bytes.length, /* maxRatio= */ Double.POSITIVE_INFINITY, output);
      output.writeBytesNoTag(VectorCodec.encodeSparse(outliers, VectorCodec.Goal.SPEED));
    });
  }

  /** Passes the frame of {@code encoded} to {@code sink}, and returns the encoded outliers. */
  static ByteString readFrame(ByteString encoded, VectorSink sink) {
    VectorFormat format = VectorFormat.of(encoded);
    return VectorCodec.readBytes(
        encoded,
        input -> {
          format.skipPrefix(input);
          var _ = input.readUInt32();
          byte[] bytes = ByteFrames.decompressBytes(input.readUInt32(), input);
          if (format == VectorFormat.INCREMENTS) {
            sink.addIncrements(new UnitIncrements(bytes));
          } else {
            sink.addBytes(new DenseBytes(bytes));
          }
          return input.readBytes();
        });
  }

  static SparseVector decode(ByteString encoded) {
    LongArrayList keys = new LongArrayList();
    LongArrayList values = new LongArrayList();
    ByteString outliers =
        readFrame(
            encoded,
            part -> {
              keys.addElements(keys.size(), part.keys());
              values.addElements(values.size(), part.values());
            });
    return new SparseVector(keys.toLongArray(), values.toLongArray())
        .add(VectorCodec.decodeSparse(outliers));
  }
}
