package io.bordermine.site.border;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.DriftSteps;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.DriftTask;
import io.bordermine.protocol.wire.SiteRange;
import io.bordermine.site.border.counters.Report;
import io.bordermine.site.border.plans.PlanOperations;
import io.bordermine.site.border.resources.Job;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Answers a {@link DriftTask} from two refreshes that start at the tier's counted position. */
record DriftReporter(PlanOperations operations) {
  /** The counts usually stand at {@code from}, so only the batches after it are counted. */
  CompletableFuture<Report> reportDrift(DriftTask task, SiteRange range, Job job) {
    SitePosition base = Positions.decode(range.getBase());
    long version = task.getPlanVersion();
    SitePosition from = Positions.decode(range.getFrom());
    CompletableFuture<Report> reported =
        from.equals(base)
            ? CompletableFuture.completedFuture(Report.EMPTY)
            : operations
                .refreshPlan(version, base, from, job)
                .thenApply(PlanOperations.Advance::report);
    return reported.thenCompose(earlier ->
        operations
            .refreshPlan(version, base, Positions.decode(range.getTo()), job)
            .thenCompose(later ->
                job.submitPass(
                    later.report().size(),
                    () -> {
                      DriftSteps steps = DriftSteps.decode(task);
                      return quantizeChanges(later.report(), steps)
                          .subtract(quantizeChanges(earlier, steps));
                    })));
  }

  private static Report quantizeChanges(Report changes, DriftSteps steps) {
    int[] indexes = steps.getIndexesByStep();
    long[] changesByIndex = new long[indexes.length];
    changes.counts().addTo(changesByIndex);
    long[] drift =
        Arrays.stream(indexes)
            .mapToLong(index -> changesByIndex[index] / steps.getCountStep(index))
            .toArray();
    SortedMap<String, Long> itemDrift = new TreeMap<>();
    changes
        .itemExcesses()
        .forEach((name, change) ->
            Report.addItemExcess(itemDrift, name, change / steps.getExcessStep()));
    return new Report(
        SparseVector.fromDense(drift, 0),
        changes.excesses().mapValues((_, change) -> change / steps.getExcessStep()),
        itemDrift);
  }
}
