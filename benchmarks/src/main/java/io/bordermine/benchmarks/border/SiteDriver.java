package io.bordermine.benchmarks.border;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.protocol.PlanCodec;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.ExpandTask;
import io.bordermine.protocol.wire.RefreshTask;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.Simulation;
import io.bordermine.site.border.BorderService;
import io.bordermine.site.border.SharedResources;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Sends requests for one growing plan to one simulated site, and times them on the real clock. */
final class SiteDriver implements Connection.Handler {
  private static final String SITE = "site";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration IDLE_TIME = Duration.ofSeconds(3);

  private final Simulation simulation = new Simulation(1);
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final CompletableFuture<Connection> connection = new CompletableFuture<>();
  private final GeneratedLog log;
  private CompletableFuture<Reply> reply = new CompletableFuture<>();
  private Plan plan = Plan.EMPTY;
  private SitePosition countedPosition = SitePosition.ORIGIN;
  private long lastRequestId;

  record TimedReply(Reply reply, double millis) {}

  SiteDriver(GeneratedLog log, long budgetBytes) {
    this.log = log;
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
    var parents = new Uplink.Parents(List.of(new Address("parent", 1, Uplink.SERVICE)), true);
    var settings =
        new BorderService.Settings(SITE, SITE, parents, budgetBytes, new SharedResources());
    new BorderService(simulation.addNode(SITE).start(), settings, log, meters).start();
    simulation.waitFor(connection, TIMEOUT);
  }

  Plan getPlan() {
    return plan;
  }

  TimedReply expandPlan(PlanDelta delta) {
    ExpandTask.Builder task = ExpandTask.newBuilder().setBaseVersion(plan.getVersion());
    plan = plan.extend(delta);
    task.setPlanVersion(plan.getVersion())
        .setDelta(PlanCodec.encode(delta))
        .setMaxExcessCount(Integer.MAX_VALUE);
    return timeRequest(Request.newBuilder().setExpand(task));
  }

  TimedReply refreshPlan() {
    return timeRequest(
        Request.newBuilder()
            .setRefresh(RefreshTask.newBuilder().setPlanVersion(plan.getVersion())));
  }

  /** Lets the site do its background work, and returns the milliseconds that it took. */
  double runMaintenance() {
    long startNanos = System.nanoTime();
    sendMessage(
        DownstreamMessage.newBuilder()
            .setActivePlans(ActivePlans.newBuilder().addVersions(plan.getVersion())));
    simulation.runFor(IDLE_TIME);
    return (System.nanoTime() - startNanos) / 1e6;
  }

  /** Describes the memory in use, and the scans so far in units of the current window. */
  String describeState() {
    return "counts %.1f MB, window %.1f MB, scans: %s"
        .formatted(
            meters.get("bordermine.border.memory.bytes").gauge().value() / 1e6,
            meters.get("bordermine.window.memory.bytes").gauge().value() / 1e6,
            meters.find("bordermine.window.scanned.baskets").counters().stream()
                .map(counter ->
                    "%s %.0f"
                        .formatted(
                            counter.getId().getTag("cause"),
                            counter.count() / log.getHead().getBasketCount()))
                .sorted()
                .collect(Collectors.joining(", ")));
  }

  private TimedReply timeRequest(Request.Builder request) {
    request
        .setId(++lastRequestId)
        .addRangesBuilder()
        .setSite(SITE)
        .setFrom(Positions.encode(countedPosition))
        .setTo(Positions.encode(log.getHead()));
    countedPosition = log.getHead();
    reply = new CompletableFuture<>();
    long startNanos = System.nanoTime();
    sendMessage(DownstreamMessage.newBuilder().setRequest(request));
    return new TimedReply(
        simulation.waitFor(reply, TIMEOUT), (System.nanoTime() - startNanos) / 1e6);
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
