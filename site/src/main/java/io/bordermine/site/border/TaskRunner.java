package io.bordermine.site.border;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.counting.ItemsetLookup;
import io.bordermine.counting.ScanContext;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.ItemNames;
import io.bordermine.protocol.wire.LookupTask;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.border.ScanScheduler.Job;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Computes replies, and owns all state that is derived from one log history. */
final class TaskRunner {
  final Window window;
  final MemoryBudget budget;
  final PlanRegistry registry;
  final PlanMaintenance maintenance;

  private final NodeRuntime runtime;

  TaskRunner(
      NodeRuntime runtime,
      BorderService.Settings settings,
      CommittedLog log,
      BorderMetrics metrics,
      LongConsumer chainRequester) {
    SharedResources shared = settings.shared();
    this.runtime = runtime;
    window = new Window(log, shared.dictionary, metrics);
    budget = new MemoryBudget(settings.memoryBudgetBytes(), shared.tuning);
    registry = new PlanRegistry(runtime, shared.plans, window, budget, metrics, chainRequester);
    maintenance = new PlanMaintenance(runtime, settings.site(), shared, window, registry);
  }

  /** Starts any task but a probe, on the event loop. The log must contain {@code range}. */
  CompletableFuture<Reply.Builder> runTask(Request request, SiteRange range, Job job) {
    SitePosition from = Positions.decode(range.getFrom());
    SitePosition to = Positions.decode(range.getTo());
    return switch (request.getTaskCase()) {
      case REFRESH ->
          registry
              .refreshPlan(request.getRefresh().getPlanVersion(), from, to, job)
              .thenApplyAsync(report -> encodeReport(report, range), runtime.workers());
      case ADVANCE ->
          registry
              .advancePlan(request.getAdvance(), from, to, job)
              .thenApplyAsync(report -> encodeReport(report, range), runtime.workers());
      case DRIFT ->
          new DriftReporter(registry, runtime.workers())
              .reportDrift(request.getDrift(), range, job)
              .thenApplyAsync(
                  report -> encodeReport(report, range.toBuilder().clearTo().build()),
                  runtime.workers());
      case EXPAND ->
          registry
              .expandPlan(request.getExpand(), to, job)
              .thenApplyAsync(report -> encodeReport(report, range), runtime.workers());
      case LOOKUP -> job.submitScan(context -> lookUpItemsets(request.getLookup(), range, context));
      case SAMPLE -> new Sampler(window, request.getSample(), range).submitTo(job);
      default ->
          CompletableFuture.failedFuture(
              new RefusalException(
                  RefusalReason.UNAVAILABLE, "unsupported task " + request.getTaskCase()));
    };
  }

  private Reply.Builder encodeReport(Report report, SiteRange range) {
    Reply.Builder reply =
        Reply.newBuilder()
            .addRanges(range)
            .setCounts(VectorCodec.encode(report.counts()))
            .setExcesses(VectorCodec.encode(report.excesses()));
    SparseVector items = report.itemExcesses();
    // Sorted by name, because dictionary order would list new items basket by basket.
    SortedMap<String, Long> excessesByName = new TreeMap<>();
    for (int index = 0; index < items.size(); index++) {
      excessesByName.put(
          window.getDictionary().getName((int) items.keys()[index]), items.values()[index]);
    }
    return reply.putAllItemExcesses(excessesByName);
  }

  private Reply.Builder lookUpItemsets(LookupTask task, SiteRange range, ScanContext context) {
    List<? extends List<String>> itemsets =
        task.getItemsetsList().stream().map(ItemNames::getNamesList).toList();
    long[] counts =
        window.scanWindow(
            range.getTo().getSequence(),
            "lookup",
            context,
            segments -> ItemsetLookup.count(segments, window.getDictionary(), itemsets, context));
    return Reply.newBuilder().addRanges(range.toBuilder().addAllLookupCounts(LongList.of(counts)));
  }

  void close() {
    registry.listSlots().forEach(registry::dropSlot);
    window.close();
  }
}
