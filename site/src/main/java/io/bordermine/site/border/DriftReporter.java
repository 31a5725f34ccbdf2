package io.bordermine.site.border;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.DriftSteps;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.DriftTask;
import io.bordermine.protocol.wire.SiteRange;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Answers a {@link DriftTask} from two refreshes that start at the tier's counted position. */
record DriftReporter(PlanRegistry registry, Executor workers) {
  /** The counts usually stand at {@code from}, so only the batches after it are counted. */
  CompletableFuture<Report> reportDrift(DriftTask task, SiteRange range, ScanScheduler.Job job) {
    SitePosition base = Positions.decode(range.getBase());
    long version = task.getPlanVersion();
    SitePosition from = Positions.decode(range.getFrom());
    CompletableFuture<Report> reported =
        from.equals(base)
            ? CompletableFuture.completedFuture(Report.EMPTY)
            : registry.refreshPlan(version, base, from, job);
    return reported.thenCompose(earlier ->
        registry
            .refreshPlan(version, base, Positions.decode(range.getTo()), job)
            .thenApplyAsync(
                later -> {
                  DriftSteps steps = DriftSteps.decode(task);
                  return quantizeChanges(later, steps).subtract(quantizeChanges(earlier, steps));
                },
                workers));
  }

  private static Report quantizeChanges(Report changes, DriftSteps steps) {
    int[] indexes = steps.getIndexesByStep();
    long[] changesByIndex = new long[indexes.length];
    changes.counts().addTo(changesByIndex);
    long[] drift =
        Arrays.stream(indexes)
            .mapToLong(index -> changesByIndex[index] / steps.getCountStep(index))
            .toArray();
    return new Report(
        SparseVector.fromDense(drift, 0),
        changes.excesses().mapValues((_, change) -> change / steps.getExcessStep()),
        changes.itemExcesses().mapValues((_, change) -> change / steps.getExcessStep()));
  }
}
