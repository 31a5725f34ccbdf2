package io.bordermine.coordinator.engine.tiers;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.sites.Call;
import io.bordermine.coordinator.engine.sites.RequestDispatcher;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.VerifiedPosition;
import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.coordinator.engine.storage.VectorStore;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import io.bordermine.protocol.wire.StoredReply;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves each site of a tier to the newest plan version and its verified position. A site has at
 * most one advance in progress, so a reply always starts where the site's contribution ends.
 */
final class SiteAdvancer {
  private static final Duration SCAN_RETRY_DELAY = Duration.ofSeconds(10);

  private static final Logger LOGGER = LoggerFactory.getLogger(SiteAdvancer.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(700);
  private static final Duration LARGE_PLAN_RETRY_DELAY = Duration.ofSeconds(3);

  /** A count with its share of the excesses, as it is received and as it is stored. */
  private static final int REPLY_BYTES_PER_ITEMSET = 3;

  private final EngineContext context;
  private final RequestDispatcher dispatcher;
  private final VectorStore vectors;
  private final long tierId;
  private final TierCounts counts;
  private final ExpiryForecasts forecasts;
  private final Map<String, String> preferredNodes = new HashMap<>();
  private final Map<Site, Advance> advances = new LinkedHashMap<>();
  private long preparedVersion;
  private boolean holdsCut;
  private @Nullable String refusal;

  /** The sites that one call asks. {@code isBulk} says that they have many changes to count. */
  private record CallKey(PlanVersion base, boolean isBulk) {}

  private record Advance(
      Call call,
      boolean isBulk,
      PlanVersion version,
      VerifiedPosition position,
      Optional<ExpiryForecasts.Forecast> forecast,
      long expectedBytes,
      long startNanos) {}

  SiteAdvancer(
      EngineContext context,
      RequestDispatcher dispatcher,
      VectorStore vectors,
      long tierId,
      TierCounts counts,
      ExpiryForecasts forecasts) {
    this.context = context;
    this.dispatcher = dispatcher;
    this.vectors = vectors;
    this.tierId = tierId;
    this.counts = counts;
    this.forecasts = forecasts;
  }

  /** Returns how requests that make a site scan its window are routed. */
  Call.Routing getScanRouting() {
    return new Call.Routing(preferredNodes, SCAN_RETRY_DELAY, false);
  }

  private Duration getRefreshRetryDelay() {
    return counts.getSettled().size() > context.tuning().largePlanSize()
        ? LARGE_PLAN_RETRY_DELAY
        : RETRY_DELAY;
  }

  /** Records that the sites have received the last delta of {@code version}. */
  void markPrepared(PlanVersion version) {
    preparedVersion = version.id();
  }

  /** Returns why a site cannot hold the newest plan. */
  Optional<String> getRefusal() {
    return Optional.ofNullable(refusal);
  }

  /** Returns whether both copies of {@code site} have had their time to answer. */
  boolean isOverdue(Site site) {
    Advance advance = advances.get(site);
    return advance != null
        && context.hasElapsed(advance.startNanos(), getRefreshRetryDelay().multipliedBy(3));
  }

  boolean hasBulkAdvance(Site site) {
    Advance advance = advances.get(site);
    return advance != null && advance.isBulk();
  }

  /** Returns the plan versions to which sites are moving. */
  Stream<PlanVersion> streamTargetVersions() {
    return advances.values().stream().map(Advance::version);
  }

  /**
   * Asks the sites that lack the newest version and, if {@code refreshes}, those with new commits.
   */
  void advanceSites(
      boolean refreshes, boolean holdsCut, Priority priority, Priority refreshPriority) {
    this.holdsCut = holdsCut;
    abandonAdvances(Site::isUnreachable);
    advances.forEach((site, advance) -> {
      boolean isRefresh =
          counts.getContribution(site).getSummedState().version().equals(advance.version());
      if ((isRefresh ? refreshPriority : priority) != Priority.BACKGROUND) {
        advance.call().prioritize();
      }
    });
    PlanVersion newest = counts.getPlan().getVersion();
    long pendingBytes =
        vectors.getUnsavedBytes()
            + advances.values().stream().mapToLong(Advance::expectedBytes).sum();
    Map<CallKey, Call> calls = new LinkedHashMap<>();
    for (Map.Entry<Site, Contribution> entry : counts.getContributions().entrySet()) {
      Site site = entry.getKey();
      SiteState from = entry.getValue().getSummedState();
      VerifiedPosition to = selectTarget(site, entry.getValue());
      boolean isDue =
          from.version().isBefore(newest)
              ? to.getSequence() > 0
              : refreshes && !newest.isEmpty() && to.getSequence() > from.position().sequence();
      long expectedBytes = (long) REPLY_BYTES_PER_ITEMSET * (newest.size() - from.version().size());
      if (isDue
          && !advances.containsKey(site)
          && !site.isUnreachable()
          && (expectedBytes == 0 || pendingBytes < context.tuning().memoryBytes())) {
        // A site that catches up delays queries, whatever the tier's own work is.
        Priority callPriority =
            refreshes && from.version().isBefore(counts.getSettled()) ? Priority.WARM : priority;
        boolean isRefresh = from.version().equals(newest);
        boolean isBulk =
            isRefresh
                && to.getPosition().countChangesSince(from.position())
                    > context.tuning().bulkChangeCount();
        Call call =
            calls.computeIfAbsent(
                new CallKey(from.version(), isBulk),
                key ->
                    isRefresh
                        ? createRefresh(newest, isBulk, refreshPriority)
                        : createStep(key.base(), newest, callPriority));
        var forecast = forecasts.findForecast(site, from.position(), to.getPosition());
        call.addSite(
            site,
            from.position(),
            to.getPosition(),
            SiteRange.newBuilder()
                .setForecastId(forecast.map(ExpiryForecasts.Forecast::id).orElse(0L)));
        advances.put(
            site,
            new Advance(call, isBulk, newest, to, forecast, expectedBytes, context.nanoTime()));
        pendingBytes += expectedBytes;
      }
    }
    calls.values().forEach(Call::start);
  }

  /** Returns the position to which the next advance of {@code site} leads. */
  VerifiedPosition selectTarget(Site site, Contribution contribution) {
    return holdsCut
            && !contribution.state().version().isEmpty()
            && !counts.lacksSettledVersion(contribution)
        ? contribution.position()
        : site.getVerified();
  }

  /** Drops the advances of some sites, so that each later catches up in one step. */
  void abandonAdvances(Predicate<Site> filter) {
    for (Site site : advances.keySet().stream().filter(filter).toList()) {
      requireNonNull(advances.remove(site)).call().removeSite(site);
    }
  }

  /** The other copy would take as long for a bulk refresh, and lacks the forecast. */
  private Call createRefresh(PlanVersion version, boolean isBulk, Priority priority) {
    return dispatcher.createCall(
        priority
            .createRequest()
            .setAdvance(
                AdvanceTask.newBuilder().setBaseVersion(version.id()).setPlanVersion(version.id())),
        new Call.Routing(preferredNodes, getRefreshRetryDelay(), !isBulk),
        new ReplyHandler());
  }

  private Call createStep(PlanVersion base, PlanVersion newest, Priority priority) {
    AdvanceTask.Builder task =
        AdvanceTask.newBuilder().setBaseVersion(base.id()).setPlanVersion(newest.id());

    Request.Builder request = priority.createRequest();
    if (newest.id() != preparedVersion && base.equals(counts.getSettled())) {
      // A predicted step has no preparation that would check this limit.
      task.setMaxExcessCount(Math.max(context.settings().maxReportedCandidates(), newest.size()));
    }
    if (newest.id() != preparedVersion || base.isEmpty() || base.ordinal() + 1 < newest.ordinal()) {
      task.addAllDeltas(counts.getPlan().getDeltasAfter(base));
    }
    return dispatcher.createCall(request.setAdvance(task), getScanRouting(), new ReplyHandler());
  }

  private final class ReplyHandler implements Call.Handler {
    @Override
    public void onReply(Reply reply, List<Site> sites) {
      Site site = sites.getFirst();
      Advance advance = requireNonNull(advances.remove(site));
      SiteState from = counts.getContribution(site).getSummedState();
      SitePosition position = advance.position().getPosition();
      long basketCount =
          counts.getSpace().scope().limitsDates()
              ? reply.getRanges(0).getBasketCount()
              : position.getBasketCount();
      SiteState target = new SiteState(advance.version(), position, basketCount);
      SiteVector forecast =
          advance
              .forecast()
              .filter(offered -> offered.id() == reply.getRanges(0).getForecastId())
              .map(ExpiryForecasts.Forecast::changes)
              .orElse(SiteVector.EMPTY);
      SiteVector chunk =
          vectors.saveReply(
              tierId,
              StoredReply.newBuilder()
                  .setBaseVersion(from.version().id())
                  .setFrom(Positions.encode(from.position()))
                  .setTarget(StoredForms.encodeState(site, target, advance.position()))
                  .addAllForecastKeys(forecast.keys())
                  .setReply(reply));
      var _ = counts.applyAdvance(site, target, advance.position(), reply, chunk, forecast);
      if (!from.version().isEmpty() && !from.position().equals(position)) {
        context.metrics().siteRefreshes().increment();
      }
    }

    @Override
    public void onRefusal(Refusal received, Site site) {
      if (received.getReason() == RefusalReason.TOO_MANY_CANDIDATES) {
        refusal = site.getName() + " refused its plan: " + received.getMessage();
      } else if (received.getReason() == RefusalReason.HISTORY_RECLAIMED) {
        LOGGER.info("{} counts a tier again: {}", site.getName(), received.getMessage());
        abandonAdvances(site::equals);
        counts.resetSite(site);
      }
    }
  }
}
