package io.bordermine.counting;

import io.bordermine.core.plan.Plan;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What an incremental scan derives from its plans alone. That can take longer than counting a small
 * window, so the copies in one process share it. Thread-safe.
 */
final class PreparedStep {
  private final Plan base;
  private final Plan plan;
  private final int[] codes;
  private final int[] trackedIndexes;
  private final long[] candidateKeys;
  private boolean smallStepCreated;
  private @Nullable SmallStep smallStep;
  private @Nullable IncrementalScope scope;

  PreparedStep(Plan base, Plan plan, int[] codes, int[] trackedIndexes, long[] candidateKeys) {
    this.base = base;
    this.plan = plan;
    this.codes = codes;
    this.trackedIndexes = trackedIndexes.clone();
    this.candidateKeys = candidateKeys;
  }

  boolean hasArguments(Plan otherBase, int[] otherIndexes) {
    return base.getVersion() == otherBase.getVersion()
        && Arrays.equals(trackedIndexes, otherIndexes);
  }

  /** Returns null if the step is too large. */
  synchronized @Nullable SmallStep getSmallStep() {
    if (!smallStepCreated) {
      smallStep = SmallStep.create(base, plan, codes, trackedIndexes, candidateKeys);
      smallStepCreated = true;
    }
    return smallStep;
  }

  synchronized ScanScope getScope() {
    if (scope == null) {
      scope = new IncrementalScope(base, plan, trackedIndexes, candidateKeys);
    }
    return scope;
  }
}
