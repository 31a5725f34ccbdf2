package io.bordermine.site.border;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.protocol.ChainMessages;
import io.bordermine.protocol.PlanCodec;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Heartbeat;
import io.bordermine.protocol.wire.PlanChain;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import io.bordermine.site.border.resources.BorderTuning;
import io.bordermine.site.border.resources.ProcessMemory;
import io.bordermine.site.border.resources.SharedResources;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Drives one {@link BorderService} over a simulated network. */
public final class TestCoordinator implements Connection.Handler {
  static final String SITE = "site-1";
  public static final Duration TIMEOUT = Duration.ofSeconds(30);

  final Simulation simulation;
  final SimulatedNode siteNode;
  final InMemoryLog log = new InMemoryLog();
  final Map<Long, PlanChain> chains = new HashMap<>();
  final List<UpstreamMessage> outcomes = new ArrayList<>();
  final List<Heartbeat> heartbeats = new ArrayList<>();
  final List<Integer> chainSizes = new ArrayList<>();
  MeterRegistry meters = new SimpleMeterRegistry();
  int ignoredFetchCount;

  /** The syncs that have blocked a thread of the scan pool. */
  long scanPoolSyncCount;

  private final long budgetBytes;
  private final BorderTuning tuning;
  private final ProcessMemory memory;
  private @Nullable Connection connection;
  private long lastRequestId;
  private CompletableFuture<Boolean> scanGate = completedFuture(true);

  private SharedResources shared = new SharedResources();

  /** A plan with the delta that produced it. */
  record Step(Plan base, PlanDelta delta, Plan plan) {}

  TestCoordinator(long seed, long budgetBytes) {
    this(seed, budgetBytes, createTuning(BorderTuning.DEFAULT.maxExplicitCandidates()));
  }

  TestCoordinator(long seed, long budgetBytes, BorderTuning tuning) {
    this(seed, budgetBytes, tuning, new ProcessMemory(Long.MAX_VALUE));
  }

  TestCoordinator(long seed, long budgetBytes, BorderTuning tuning, ProcessMemory memory) {
    this.memory = memory;
    this.tuning = tuning;
    this.budgetBytes = budgetBytes;
    simulation = new Simulation(seed);
    NodeRuntime runtime = simulation.addNode("coordinator").start();
    runtime
        .network()
        .listen(
            Uplink.SERVICE,
            runtime.loop(),
            accepted -> {
              connection = accepted;
              return this;
            });
    siteNode = simulation.addNode("site");
    restartSite();
  }

  /** Returns the default thresholds, except that every window has checkpoints. */
  static BorderTuning createTuning(long maxExplicitCandidates) {
    return createTuning(maxExplicitCandidates, BorderTuning.DEFAULT.smallBatchBaskets());
  }

  static BorderTuning createTuning(long maxExplicitCandidates, int smallBatchBaskets) {
    BorderTuning defaults = BorderTuning.DEFAULT;
    return new BorderTuning(
        0,
        defaults.minCheckpointInterval(),
        defaults.shortMoveBaskets(),
        defaults.preferredExplicitCandidates(),
        maxExplicitCandidates,
        defaults.gracePeriod(),
        defaults.supersededGracePeriod(),
        defaults.standbyInterval(),
        defaults.timeSlice(),
        defaults.smallPlanItemsets(),
        smallBatchBaskets,
        defaults.minJoinCodedChanges(),
        defaults.fastLinkGoal());
  }

  void restartSite() {
    siteNode.crash();
    Connection previous = connection;
    meters = new SimpleMeterRegistry();
    var parents = new Uplink.Parents(List.of(new Address("coordinator", 1, Uplink.SERVICE)), true);
    shared = new SharedResources(tuning, memory);
    var settings = new BorderService.Settings(SITE, "node-1", parents, budgetBytes, shared);
    NodeRuntime node = siteNode.start();
    Executor scanPool =
        task -> {
          var _ = scanGate.thenRunAsync(() -> runScanTask(task), node.backgroundWorkers());
        };
    NodeRuntime runtime =
        new NodeRuntime(
            node.loop(),
            node.network(),
            node.disk(),
            node.diskExecutor(),
            node.workers(),
            scanPool,
            1,
            node.random());
    new BorderService(runtime, settings, log, meters).start();
    simulation.waitUntil(() -> !Objects.equals(connection, previous), TIMEOUT);
  }

  private void runScanTask(Runnable task) {
    long syncCount = siteNode.getDisk().getSyncCount();
    task.run();
    scanPoolSyncCount += siteNode.getDisk().getSyncCount() - syncCount;
  }

  Step extendPlan(Plan base, PlanDelta delta) {
    Plan plan = base.extend(delta);
    PlanChain.Builder chain = findChain(base.getVersion()).toBuilder();
    chains.put(
        plan.getVersion(),
        chain
            .setVersion(plan.getVersion())
            .addBaseVersions(base.getVersion())
            .addDeltas(PlanCodec.encode(base, delta))
            .build());
    return new Step(base, delta, plan);
  }

  private PlanChain findChain(long version) {
    return chains.getOrDefault(version, PlanChain.newBuilder().setVersion(version).build());
  }

  Request.Builder createRequest(SitePosition from, SitePosition to) {
    return Request.newBuilder()
        .setId(++lastRequestId)
        .addRanges(
            SiteRange.newBuilder()
                .setSite(SITE)
                .setFrom(Positions.encode(from))
                .setTo(Positions.encode(to)));
  }

  Request.Builder createRefresh(Plan plan, SitePosition from, SitePosition to) {
    return createAdvance(plan, from, plan, to);
  }

  Request.Builder createExpansion(Step step, SitePosition position) {
    return createAdvance(step.base, position, step.plan, position);
  }

  Request.Builder createAdvance(Plan base, SitePosition from, Plan plan, SitePosition to) {
    List<ByteString> deltas = findChain(plan.getVersion()).getDeltasList();
    return createRequest(from, to)
        .setAdvance(
            AdvanceTask.newBuilder()
                .setBaseVersion(base.getVersion())
                .setPlanVersion(plan.getVersion())
                .addAllDeltas(
                    deltas.subList(findChain(base.getVersion()).getDeltasCount(), deltas.size())));
  }

  ReferenceReport computeAdvance(Plan base, SitePosition from, Plan plan, SitePosition to) {
    return ReferenceReport.computeAdvance(
        base, log.listBaskets(from, plan.getScope()), plan, log.listBaskets(to, plan.getScope()));
  }

  void assertRefresh(Plan plan, SitePosition from, SitePosition to) {
    assertEquals(
        computeRefresh(plan, from, to),
        ReferenceReport.decode(requestReply(createRefresh(plan, from, to))));
  }

  ReferenceReport computeRefresh(Plan plan, SitePosition from, SitePosition to) {
    return computeAdvance(plan, from, plan, to);
  }

  /** Checks the expansion of {@code base} at the log's head, and returns the new plan. */
  Plan assertExpansion(Plan base, PlanDelta delta) {
    Step step = extendPlan(base, delta);
    assertEquals(
        ReferenceReport.compute(base, step.plan, log.listBaskets(log.getHead())),
        ReferenceReport.decode(requestReply(createExpansion(step, log.getHead()))));
    return step.plan;
  }

  Reply requestReply(Request.Builder request) {
    UpstreamMessage outcome = requestOutcome(request);
    assertTrue(outcome.hasReply(), outcome::toString);
    assertEquals(request.getId(), outcome.getReply().getRequestId());
    return outcome.getReply();
  }

  Refusal assertRefusal(RefusalReason expected, Request.Builder request) {
    Refusal refusal = requestOutcome(request).getRefusal();
    assertEquals(request.getId(), refusal.getRequestId());
    assertEquals(expected, refusal.getReason());
    return refusal;
  }

  UpstreamMessage requestOutcome(Request.Builder request) {
    sendRequest(request);
    simulation.waitUntil(() -> !outcomes.isEmpty(), TIMEOUT);
    return outcomes.removeFirst();
  }

  void sendRequest(Request.Builder request) {
    sendMessage(DownstreamMessage.newBuilder().setRequest(request));
  }

  void sendActivePlans(List<Plan> plans) {
    sendActivePlans(plans, List.of());
  }

  void sendActivePlans(List<Plan> plans, List<Plan> pending) {
    sendActivePlans(plans, pending, 0);
  }

  void sendActivePlans(List<Plan> plans, List<Plan> pending, int evictableCount) {
    sendMessage(
        DownstreamMessage.newBuilder()
            .setActivePlans(
                ActivePlans.newBuilder()
                    .setTimeMillis(SimulatedNode.START_TIME.toEpochMilli())
                    .setEvictableCount(evictableCount)
                    .addAllPendingVersions(pending.stream().map(Plan::getVersion).toList())
                    .addAllVersions(plans.stream().map(Plan::getVersion).toList())));
  }

  void sendMessage(DownstreamMessage.Builder message) {
    Objects.requireNonNull(connection).send(message.build().toByteArray());
  }

  long getCounter(String name, String... tags) {
    Counter counter = meters.find(name).tags(tags).counter();
    return counter == null ? 0 : (long) counter.count();
  }

  /** Keeps scans in their queue until {@link #releaseScans}. */
  void holdScans() {
    scanGate = new CompletableFuture<>();
  }

  void releaseScans() {
    scanGate.complete(true);
  }

  long getScannedBaskets(String cause) {
    return getCounter("bordermine.window.scanned.baskets", "cause", cause);
  }

  /** Makes the process's budget count {@code copyCount} further copies. */
  void registerCopies(int copyCount, long basketCount) {
    for (int index = 0; index < copyCount; index++) {
      shared.budgetShares.updateShare("other-" + index, basketCount);
    }
  }

  int getHighestItemCode() {
    return shared.dictionary.size();
  }

  /** Returns the bytes that count toward the limit of distinct items. */
  long getItemNameBytes() {
    return shared.dictionary.estimateReusableBytes();
  }

  long getScanCount() {
    return getCounter("bordermine.window.scans");
  }

  @Override
  public void onMessage(byte[] bytes) {
    UpstreamMessage message;
    try {
      message = UpstreamMessage.parseFrom(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (message.hasHeartbeat()) {
      heartbeats.add(message.getHeartbeat());
    } else if (!message.hasMissingPlanVersion()) {
      outcomes.add(message);
    } else if (ignoredFetchCount-- <= 0) {
      byte[] chain =
          new ChainMessages(findChain(message.getMissingPlanVersion()))
              .getMessage(message.getKnownPlanVersionsList());
      chainSizes.add(chain.length);
      Objects.requireNonNull(connection).send(chain);
    }
  }

  @Override
  public void onClose(String reason) {}
}
