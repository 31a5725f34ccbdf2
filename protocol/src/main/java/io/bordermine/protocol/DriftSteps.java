package io.bordermine.protocol;

import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.wire.DriftTask;
import java.util.Arrays;

/**
 * The units in which sites report drift: a power of two for each itemset, and one for all excesses.
 */
public final class DriftSteps {
  private final byte[] countShifts;
  private final int excessShift;
  private final int[] indexesByStep;

  /** Takes the binary logarithms of the steps; {@code countShifts} is by plan index. */
  public DriftSteps(byte[] countShifts, int excessShift) {
    this.countShifts = countShifts;
    this.excessShift = excessShift;
    this.indexesByStep = sortIndexesByStep(countShifts);
  }

  public static DriftSteps decode(DriftTask task) {
    long[] values = VectorCodec.decode(task.getCountShifts()).values();
    byte[] shifts = new byte[values.length];
    for (int index = 0; index < values.length; index++) {
      shifts[index] = (byte) (values[index] - 1);
    }
    return new DriftSteps(shifts, task.getExcessShift());
  }

  public DriftTask encode(long planVersion) {
    long[] shifts = new long[countShifts.length];
    Arrays.setAll(shifts, index -> countShifts[index] + 1L);
    return DriftTask.newBuilder()
        .setPlanVersion(planVersion)
        .setCountShifts(VectorCodec.encode(SparseVector.fromDense(shifts, 0)))
        .setExcessShift(excessShift)
        .build();
  }

  public long getCountStep(long planIndex) {
    return planIndex < countShifts.length ? 1L << countShifts[(int) planIndex] : 1;
  }

  /**
   * Returns the plan indexes by ascending step. A summary is keyed by position in this order,
   * because most of its entries have small steps and are then adjacent. The caller must not modify
   * the array.
   */
  public int[] getIndexesByStep() {
    return indexesByStep;
  }

  private static int[] sortIndexesByStep(byte[] countShifts) {
    int[] offsets = new int[Long.SIZE + 1];
    for (int index = 0; index < countShifts.length; index++) {
      offsets[countShifts[index] + 1]++;
    }
    for (int shift = 0; shift < Long.SIZE; shift++) {
      offsets[shift + 1] += offsets[shift];
    }
    int[] indexes = new int[countShifts.length];
    for (int index = 0; index < countShifts.length; index++) {
      indexes[offsets[countShifts[index]]++] = index;
    }
    return indexes;
  }

  public long getExcessStep() {
    return 1L << excessShift;
  }
}
