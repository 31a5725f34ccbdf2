package io.bordermine.protocol;

import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.wire.DriftTask;
import java.util.Arrays;

/**
 * The units in which sites report drift: one for each itemset, and one for all excesses. A step is
 * odd, so rounding to its nearest multiple is off by at most {@code step / 2}, rounded down.
 */
public final class DriftSteps {
  private final byte[] countShifts;
  private final int excessShift;

  /**
   * A shift keeps the rounding error below {@code 2^shift}; {@code countShifts} is by plan index.
   */
  public DriftSteps(byte[] countShifts, int excessShift) {
    this.countShifts = countShifts;
    this.excessShift = excessShift;
  }

  public static DriftSteps decode(DriftTask task) {
    SparseVector vector = VectorCodec.decode(task.getCountShifts());
    long[] keys = vector.keys();
    byte[] shifts = new byte[keys.length == 0 ? 0 : Math.toIntExact(keys[keys.length - 1] + 1)];
    for (int index = 0; index < keys.length; index++) {
      shifts[(int) keys[index]] = (byte) vector.values()[index];
    }
    return new DriftSteps(shifts, task.getExcessShift());
  }

  public DriftTask encode(long planVersion) {
    long[] shifts = new long[countShifts.length];
    Arrays.setAll(shifts, index -> countShifts[index]);
    return DriftTask.newBuilder()
        .setPlanVersion(planVersion)
        .setCountShifts(VectorCodec.encode(SparseVector.fromDense(shifts, 0)))
        .setExcessShift(excessShift)
        .build();
  }

  public long getCountStep(long planIndex) {
    return planIndex < countShifts.length ? (2L << countShifts[(int) planIndex]) - 1 : 1;
  }

  public long getExcessStep() {
    return (2L << excessShift) - 1;
  }
}
