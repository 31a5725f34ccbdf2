package io.bordermine.core.plan;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;

/** What a successor needs to {@linkplain Plan#restorePredecessor restore} one plan version. */
public record PlanOutline(
    long version,
    int size,
    int itemCount,
    double quotaSupport,
    int minQuota,
    long tierId,
    BitSet expanded) {

  public void writeTo(DataOutput output) throws IOException {
    output.writeLong(version);
    output.writeInt(size);
    output.writeInt(itemCount);
    output.writeDouble(quotaSupport);
    output.writeInt(minQuota);
    output.writeLong(tierId);
    byte[] bytes = expanded.toByteArray();
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  public static PlanOutline readFrom(DataInput input) throws IOException {
    return new PlanOutline(
        input.readLong(),
        input.readInt(),
        input.readInt(),
        input.readDouble(),
        input.readInt(),
        input.readLong(),
        readBits(input));
  }

  private static BitSet readBits(DataInput input) throws IOException {
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    return BitSet.valueOf(bytes);
  }
}
