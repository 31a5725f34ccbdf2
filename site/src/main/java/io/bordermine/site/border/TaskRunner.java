package io.bordermine.site.border;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.counting.ScanContext;
import io.bordermine.protocol.ItemExcessCodec;
import io.bordermine.protocol.JoinCodec;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.VectorCodec.Goal;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.protocol.wire.DateCountTask;
import io.bordermine.protocol.wire.LookupTask;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.MemoryAccount;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.border.baskets.TagCounter;
import io.bordermine.site.border.baskets.Window;
import io.bordermine.site.border.counters.Report;
import io.bordermine.site.border.plans.CopyContext;
import io.bordermine.site.border.plans.MemoryBudget;
import io.bordermine.site.border.plans.PlanMaintenance;
import io.bordermine.site.border.plans.PlanOperations;
import io.bordermine.site.border.plans.PlanOperations.Advance;
import io.bordermine.site.border.plans.PlanRegistry;
import io.bordermine.site.border.resources.BorderMetrics;
import io.bordermine.site.border.resources.BorderTuning;
import io.bordermine.site.border.resources.Job;
import io.bordermine.site.border.resources.LookupQueue;
import io.bordermine.site.border.resources.ProcessMemory;
import io.bordermine.site.border.resources.RefusalException;
import io.bordermine.site.border.resources.ScopeFilters;
import io.bordermine.site.border.resources.SharedResources;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Computes replies, and owns all state that is derived from one log history. */
final class TaskRunner {
  final Window window;
  final MemoryBudget budget;
  final PlanRegistry registry;
  final PlanMaintenance maintenance;

  final long startMillis;
  private final PlanOperations operations;
  private final ProcessMemory memory;
  private final Lookups lookups;
  private final LookupQueue lookupQueue;
  private final EventLoop loop;
  private final ScopeFilters filters;
  private final Forecasts forecasts;
  private final BorderTuning tuning;

  TaskRunner(
      NodeRuntime runtime,
      BorderService.Settings settings,
      CommittedLog log,
      BorderMetrics metrics,
      LongConsumer chainRequester) {
    SharedResources shared = settings.shared();
    window = new Window(log, shared.dictionary, shared.tuning, metrics);
    budget =
        new MemoryBudget(
            settings.memoryBudgetBytes(),
            shared.budgetShares::getCopyCount,
            runtime.parallelism(),
            shared.tuning);
    CopyContext copy = new CopyContext(runtime, settings.site(), shared, window, budget, metrics);
    registry = new PlanRegistry(copy, chainRequester);
    operations = new PlanOperations(copy, registry);
    maintenance = new PlanMaintenance(copy, registry, operations);
    lookupQueue = shared.lookups;
    loop = runtime.loop();
    filters = shared.filters;
    tuning = shared.tuning;
    memory = shared.memory;
    lookups = new Lookups(copy, registry);
    forecasts = new Forecasts(copy);
    startMillis = runtime.loop().currentTimeMillis();
  }

  /**
   * Starts any task but a probe or a lookup, on the event loop. The log must contain {@code range}.
   */
  CompletableFuture<Reply.Builder> runTask(Request request, SiteRange range, Job job) {
    return switch (request.getTaskCase()) {
      case ADVANCE -> advancePlan(request, range, job);
      case DRIFT ->
          new DriftReporter(operations)
              .reportDrift(request.getDrift(), range, job)
              .thenCompose(report ->
                  job.submitPass(
                      report.size(),
                      () -> encodeReport(report, Goal.SIZE, range.toBuilder().clearTo())));
      case FORECAST ->
          registry.useSlot(
              request.getForecast().getPlanVersion(),
              slot ->
                  registry
                      .fetchPlan(slot)
                      .thenCompose(plan -> forecasts.createForecast(slot, plan, range, job)));
      case DATE_COUNT -> {
        DateCountTask task = request.getDateCount();
        yield task.getTagNamesCount() > 0
            ? job.submitScan(0, context -> countDates(task, range, context))
            : job.submitUpdate(0, context -> countDates(task, range, context));
      }
      case SAMPLE -> new Sampler(window, filters, request.getSample(), range).submitTo(job);
      default ->
          CompletableFuture.failedFuture(
              new RefusalException(
                  RefusalReason.UNAVAILABLE, "unsupported task " + request.getTaskCase()));
    };
  }

  /** Starts a lookup once its memory is reserved. Until then it is kept only in encoded form. */
  CompletableFuture<Reply.Builder> submitLookup(LookupTask task, SiteRange range, Job job) {
    CompletableFuture<MemoryAccount.Reservation> grant =
        CompletableFuture.completedFuture(task).thenCompose(lookupQueue::reserveMemory);
    CompletableFuture<LookupTask> admitted;
    if (grant.isDone()) {
      admitted = grant.thenApply(_ -> task);
    } else {
      ByteString encoded = task.toByteString();
      admitted = grant.thenApplyAsync(_ -> parseLookup(encoded), loop);
    }
    return admitted
        .thenCompose(parsed -> runLookup(parsed, range, job))
        .whenComplete((_, _) -> {
          var _ = grant.thenAccept(MemoryAccount.Reservation::close);
        });
  }

  private static LookupTask parseLookup(ByteString encoded) {
    try {
      return LookupTask.parseFrom(encoded);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("cannot parse a lookup that this process has encoded", e);
    }
  }

  private CompletableFuture<Reply.Builder> runLookup(LookupTask task, SiteRange range, Job job) {
    if (task.getMeasure() != LookupTask.Measure.COUNTS) {
      return job.submitScan(
          task.getItemsetsCount(), context -> lookups.computeMeasure(task, range, context));
    }
    if (!task.getGroupBy().isEmpty()) {
      return job.submitScan(0, context -> lookups.countGroups(task, range, context));
    }
    return lookups
        .countItemsets(task, Positions.decode(range.getTo()), job)
        .thenApply(counts ->
            Reply.newBuilder()
                .addRanges(range.toBuilder().addAllLookupCounts(LongList.of(counts))));
  }

  private Reply.Builder countDates(DateCountTask task, SiteRange range, ScanContext context) {
    long sequence = range.getTo().getSequence();
    SiteRange.Builder counts =
        range.toBuilder().putAllCountsByDay(window.countBasketsByDay(sequence));
    if (task.getTagNamesCount() > 0) {
      counts.setTagCounts(TagCounter.countTags(window, sequence, task.getTagNamesList(), context));
    }
    return Reply.newBuilder().addRanges(counts);
  }

  private CompletableFuture<Reply.Builder> advancePlan(Request request, SiteRange range, Job job) {
    AdvanceTask task = request.getAdvance();
    ProcessMemory.ReportPermit permit = memory.createReportPermit(job);
    return operations
        .advancePlan(
            task, Positions.decode(range.getFrom()), Positions.decode(range.getTo()), job, permit)
        .thenCompose(advance ->
            job.submitPass(advance.report().size(), () -> encodeAdvance(request, advance, range)))
        .whenComplete((_, _) -> permit.release());
  }

  private Reply.Builder encodeAdvance(Request request, Advance advance, SiteRange range) {
    AdvanceTask task = request.getAdvance();
    SiteRange.Builder replyRange = range.toBuilder().setBasketCount(advance.basketCount());
    Report forecast =
        task.getPrepareOnly() || task.getBaseVersion() == Plan.EMPTY.getVersion()
            ? null
            : forecasts.findExpiredForecast(range);
    Goal requested = VectorCodec.selectGoal(request);
    Goal goal = requested.minimizesSize() ? requested : tuning.fastLinkGoal();
    if (forecast != null) {
      return encodeReport(advance.report().subtract(forecast), goal, replyRange);
    }
    Report report = advance.report();
    replyRange.clearForecastId();
    Optional<ByteString> joinCoded =
        request.getSlowLink()
                && task.getAcceptsJoinCoding()
                && tuning.allowsJoinCoding(report.counts().size())
            ? JoinCodec.encode(advance.plan(), report.counts())
            : Optional.empty();
    return joinCoded
        .map(counts ->
            encodeReport(
                    new Report(SparseVector.EMPTY, report.excesses(), report.itemExcesses()),
                    goal,
                    replyRange)
                .setJoinCodedCounts(counts))
        .orElseGet(() -> encodeReport(report, goal, replyRange));
  }

  private static Reply.Builder encodeReport(Report report, Goal goal, SiteRange.Builder range) {
    return Reply.newBuilder()
        .setMaxExcessIncrease(Arrays.stream(report.excesses().values()).reduce(0, Math::max))
        .addRanges(range)
        .setCounts(VectorCodec.encode(report.counts(), goal))
        .setExcesses(VectorCodec.encode(report.excesses(), goal))
        .addAllItemExcesses(ItemExcessCodec.encode(report.itemExcesses()));
  }

  void close() {
    registry.listSlots().forEach(registry::dropSlot);
    maintenance.forgetDroppedSlots();
    window.close();
  }
}
