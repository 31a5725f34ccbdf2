package io.bordermine.benchmarks.border;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.protocol.PlanCodec;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.ForecastTask;
import io.bordermine.protocol.wire.PlanChain;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import io.bordermine.site.border.BorderService;
import io.bordermine.site.border.resources.SharedResources;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends requests to one simulated site, and measures the CPU time of its one thread. */
final class SiteDriver implements Connection.Handler {
  private static final String SITE = "site";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration IDLE_TIME = Duration.ofSeconds(3);

  private final Simulation simulation = new Simulation(1);
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final SimulatedNode node = simulation.addNode(SITE);
  private final long budgetBytes;
  private final Map<Long, List<ByteString>> chains = new HashMap<>();
  private CompletableFuture<Connection> connection = new CompletableFuture<>();
  private final GeneratedLog log;
  private CompletableFuture<Reply> reply = new CompletableFuture<>();
  private Plan plan = Plan.EMPTY;
  private final Map<Long, SitePosition> positions = new LinkedHashMap<>();
  private long lastRequestId;
  private @Nullable BorderService service;

  record TimedReply(Reply reply, double millis) {}

  SiteDriver(GeneratedLog log, long budgetBytes) {
    this.log = log;
    this.budgetBytes = budgetBytes;
    NodeRuntime parent = simulation.addNode("parent").start();
    parent
        .network()
        .listen(
            Uplink.SERVICE,
            parent.loop(),
            accepted -> {
              connection.complete(accepted);
              return this;
            });
    startSite();
  }

  private void startSite() {
    var parents = new Uplink.Parents(List.of(new Address("parent", 1, Uplink.SERVICE)), true);
    var settings =
        new BorderService.Settings(SITE, SITE, parents, budgetBytes, new SharedResources());
    service = new BorderService(node.start(), settings, log, meters);
    service.start();
    simulation.waitFor(connection, TIMEOUT);
  }

  /** Keeps only the site's disk. */
  void restartSite() {
    Objects.requireNonNull(service).close();
    node.crash();
    // The end of the old connection must not fail a later request.
    connection.join().close();
    simulation.runFor(IDLE_TIME);
    connection = new CompletableFuture<>();
    startSite();
  }

  /** Makes the site decode and count {@code version} without reporting it. */
  TimedReply prepareVersion(long version) {
    return timeRequest(
        Request.newBuilder()
            .setAdvance(
                AdvanceTask.newBuilder()
                    .setPlanVersion(version)
                    .addAllDeltas(Objects.requireNonNull(chains.get(version)))
                    .setPrepareOnly(true)),
        SitePosition.ORIGIN,
        log.getHead(),
        0);
  }

  Plan getPlan() {
    return plan;
  }

  List<Long> listVersions() {
    return List.copyOf(positions.keySet());
  }

  TimedReply expandPlan(PlanDelta delta) {
    Plan base = plan;
    plan = base.extend(delta);
    return advancePlan(
        AdvanceTask.newBuilder()
            .setBaseVersion(base.getVersion())
            .setPlanVersion(plan.getVersion())
            .addDeltas(PlanCodec.encode(base, delta))
            .build(),
        false);
  }

  TimedReply advancePlan(AdvanceTask task, boolean keepsBase) {
    return advancePlan(task, keepsBase, log.getHead());
  }

  TimedReply advancePlan(AdvanceTask task, boolean keepsBase, SitePosition to) {
    SitePosition from = positions.getOrDefault(task.getBaseVersion(), SitePosition.ORIGIN);
    recordChain(task);
    if (!keepsBase) {
      positions.remove(task.getBaseVersion());
    }
    positions.put(task.getPlanVersion(), to);
    return timeRequest(Request.newBuilder().setAdvance(task), from, to, 0);
  }

  /** Lets the site fetch the plan that {@code task} leads to. */
  void recordChain(AdvanceTask task) {
    List<ByteString> chain = new ArrayList<>(chains.getOrDefault(task.getBaseVersion(), List.of()));
    chain.addAll(task.getDeltasList());
    chains.put(task.getPlanVersion(), chain);
  }

  TimedReply requestForecast(long version) {
    return timeRequest(
        Request.newBuilder().setForecast(ForecastTask.newBuilder().setPlanVersion(version)),
        log.getHead(),
        log.getHead(),
        0);
  }

  TimedReply refreshPlan() {
    return refreshVersion(plan.getVersion(), 0);
  }

  TimedReply refreshVersion(long version, long forecastId) {
    return timeRequest(
        Request.newBuilder()
            .setAdvance(AdvanceTask.newBuilder().setBaseVersion(version).setPlanVersion(version)),
        Objects.requireNonNull(positions.put(version, log.getHead())),
        log.getHead(),
        forecastId);
  }

  /** Lets the site do its background work, and returns the milliseconds that it took. */
  double runMaintenance() {
    return runMaintenance(listVersions(), List.of());
  }

  double runMaintenance(List<Long> activeVersions, List<Long> pendingVersions) {
    long startNanos = readCpuNanos();
    sendMessage(
        DownstreamMessage.newBuilder()
            .setActivePlans(
                ActivePlans.newBuilder()
                    .addAllVersions(activeVersions)
                    .addAllPendingVersions(pendingVersions)));
    simulation.runFor(IDLE_TIME);
    return (readCpuNanos() - startNanos) / 1e6;
  }

  void runFor(Duration duration) {
    simulation.runFor(duration);
  }

  /** Describes the memory in use, and the scans so far in units of the current window. */
  String describeState() {
    return "counts %.1f MB, window %.1f MB, scans: %s"
        .formatted(
            meters.get("bordermine.border.memory.bytes").gauge().value() / 1e6,
            meters.get("bordermine.window.memory.bytes").gauge().value() / 1e6,
            meters.find("bordermine.window.scanned.baskets").counters().stream()
                .map(counter ->
                    "%s %.1f"
                        .formatted(
                            counter.getId().getTag("cause"),
                            counter.count() / log.getHead().getBasketCount()))
                .sorted()
                .collect(Collectors.joining(", ")));
  }

  private TimedReply timeRequest(
      Request.Builder request, SitePosition from, SitePosition to, long forecastId) {
    request
        .setId(++lastRequestId)
        .addRangesBuilder()
        .setSite(SITE)
        .setFrom(Positions.encode(from))
        .setForecastId(forecastId)
        .setTo(Positions.encode(to));

    reply = new CompletableFuture<>();
    long startNanos = readCpuNanos();
    sendMessage(DownstreamMessage.newBuilder().setRequest(request));
    return new TimedReply(simulation.waitFor(reply, TIMEOUT), (readCpuNanos() - startNanos) / 1e6);
  }

  private static long readCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private void sendMessage(DownstreamMessage.Builder message) {
    connection.join().send(message.build().toByteArray());
  }

  @Override
  public void onMessage(byte[] bytes) {
    try {
      UpstreamMessage message = UpstreamMessage.parseFrom(bytes);
      if (message.hasReply()) {
        reply.complete(message.getReply());
      } else if (message.hasRefusal()) {
        reply.completeExceptionally(new IllegalStateException(message.toString()));
      } else if (message.hasMissingPlanVersion()) {
        long version = message.getMissingPlanVersion();
        sendMessage(
            DownstreamMessage.newBuilder()
                .setPlanChain(
                    PlanChain.newBuilder()
                        .setVersion(version)
                        .addAllDeltas(chains.getOrDefault(version, List.of()))));
      }
    } catch (InvalidProtocolBufferException e) {
      reply.completeExceptionally(e);
    }
  }

  @Override
  public void onClose(String reason) {
    reply.completeExceptionally(new IllegalStateException(reason));
  }
}
