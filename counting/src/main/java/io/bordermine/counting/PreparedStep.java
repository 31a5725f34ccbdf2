package io.bordermine.counting;

import io.bordermine.core.plan.Plan;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What an incremental scan derives from its plans alone. That can take longer than counting a small
 * window, so the copies in one process share it. Thread-safe.
 */
final class PreparedStep {
  private final BitSet expansions;
  private final Plan plan;
  private final int[] codes;
  private final int[] trackedIndexes;
  private final long[] candidateKeys;
  private boolean smallStepCreated;
  private @Nullable SmallStep smallStep;
  private @Nullable IncrementalScope scope;

  PreparedStep(
      BitSet expansions, Plan plan, int[] codes, int[] trackedIndexes, long[] candidateKeys) {
    this.expansions = expansions;
    this.plan = plan;
    this.codes = codes;
    this.trackedIndexes = trackedIndexes.clone();
    this.candidateKeys = candidateKeys;
  }

  boolean hasArguments(BitSet otherExpansions, int[] otherIndexes) {
    return expansions.equals(otherExpansions) && Arrays.equals(trackedIndexes, otherIndexes);
  }

  /** Returns null if the step is too large. */
  synchronized @Nullable SmallStep getSmallStep() {
    if (!smallStepCreated) {
      smallStep = SmallStep.create(expansions, plan, codes, trackedIndexes, candidateKeys);
      smallStepCreated = true;
    }
    return smallStep;
  }

  synchronized ScanScope getScope() {
    if (scope == null) {
      scope = new IncrementalScope(expansions, plan, trackedIndexes, candidateKeys);
    }
    return scope;
  }
}
