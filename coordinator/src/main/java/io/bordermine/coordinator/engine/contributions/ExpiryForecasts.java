package io.bordermine.coordinator.engine.contributions;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.sites.Call;
import io.bordermine.coordinator.engine.sites.RequestDispatcher;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.storage.StoredForecast;
import io.bordermine.coordinator.engine.storage.VectorStore;
import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.ForecastTask;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.SiteRange;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Fetches the counts of each site's oldest day ahead of its expiry, so that the refresh at midnight
 * need not carry them over a slow link.
 */
public final class ExpiryForecasts implements Call.Handler {
  private static final int MAX_CONCURRENT_REQUESTS = 64;

  /** After a search that found no missing forecast, the next waits this long for each site. */
  private static final long IDLE_NANOS_PER_SITE = 500_000;

  private final EngineContext context;
  private final RequestDispatcher dispatcher;
  private final VectorStore vectors;
  private final long tierId;

  private final Map<Site, Decline> declines = new HashMap<>();
  private final Map<Site, Call> requests = new LinkedHashMap<>();
  private long nextSearchNanos;

  /** The site is asked again when it has expired as many baskets, or its window has as many. */
  private record Decline(long expiredBaskets, long basketCount) {
    boolean appliesAt(SitePosition position) {
      return position.expiredBaskets() < expiredBaskets && position.getBasketCount() < basketCount;
    }
  }

  public ExpiryForecasts(
      EngineContext context, RequestDispatcher dispatcher, VectorStore vectors, long tierId) {
    this.tierId = tierId;
    this.context = context;
    this.dispatcher = dispatcher;
    this.vectors = vectors;
    nextSearchNanos = context.nanoTime();
  }

  /** Returns the forecast that a site may use when it moves between two positions. */
  Optional<StoredForecast> findForecast(Site site, SitePosition from, SitePosition to) {
    return from.sequence() > 0 && to.expiredBaskets() > from.expiredBaskets()
        ? findCurrentForecast(site, from)
        : Optional.empty();
  }

  /** A forecast stays valid when the plan grows; the expiry then carries the added itemsets. */
  Optional<StoredForecast> findCurrentForecast(Site site, SitePosition position) {
    return vectors.findForecast(tierId, site).filter(forecast -> !forecast.isObsoleteAt(position));
  }

  public void requestMissingForecasts(
      TierCounts counts, Call.Routing routing, Predicate<Site> isBusy) {
    if (context.nanoTime() - nextSearchNanos < 0) {
      return;
    }
    Map<Site, Contribution> contributions = counts.getContributions();
    cancelRequests(site -> site.isUnreachable() || !contributions.containsKey(site));
    declines.keySet().retainAll(contributions.keySet());
    boolean hasSpace =
        !vectors.hasFailedRecently() && vectors.getSpace().allowsRefresh(Integer.MAX_VALUE, true);
    contributions.forEach((site, contribution) -> {
      SiteState state = contribution.getSummedState();
      Decline decline = declines.get(site);
      Optional<StoredForecast> forecast = findCurrentForecast(site, state.position());
      if (requests.size() < MAX_CONCURRENT_REQUESTS
          && (decline == null || !decline.appliesAt(state.position()))
          && forecast.filter(stored -> isHeldByPreferredCopy(site, stored, routing)).isEmpty()
          && hasSpace
          && !requests.containsKey(site)
          && state.version().equals(counts.getSettled())
          && !site.isUnreachable()
          && !isBusy.test(site)
          // Two forecasts of every site would be over half as large as all vectors.
          && !vectors.awaitsForecastMerge(tierId, site, contribution.vector())) {
        Call call =
            dispatcher.createCall(
                Priority.BACKGROUND
                    .createRequest()
                    .setForecast(ForecastTask.newBuilder().setPlanVersion(state.version().id())),
                routing,
                this);
        call.addSite(
            site,
            SitePosition.ORIGIN,
            state.position(),
            SiteRange.newBuilder().setForecastId(forecast.map(StoredForecast::getId).orElse(0L)));
        requests.put(site, call);
        call.start();
      }
    });
    if (requests.isEmpty()) {
      nextSearchNanos = context.nanoTime() + IDLE_NANOS_PER_SITE * contributions.size();
    }
  }

  /** Only the copy that will be asked for the expiry can use the forecast. */
  private static boolean isHeldByPreferredCopy(
      Site site, StoredForecast forecast, Call.Routing routing) {
    return findCopy(site, routing.preferredNodes().getOrDefault(site.getName(), ""))
        .map(forecast::isHeldBy)
        .orElseGet(() -> site.getServingCopies().stream().anyMatch(forecast::isHeldBy));
  }

  private static Optional<SiteCopy> findCopy(Site site, String node) {
    return site.getServingCopies().stream().filter(copy -> copy.getNode().equals(node)).findFirst();
  }

  public void cancelRequests(Predicate<Site> filter) {
    requests.keySet().stream()
        .filter(filter)
        .toList()
        .forEach(site -> requireNonNull(requests.remove(site)).cancel());
  }

  @Override
  public void onReply(Reply reply, List<Site> sites) {
    Site site = sites.getFirst();
    SiteRange range = reply.getRanges(0);
    if (range.getForecastId() == 0) {
      recordDecline(site, range.getBasketCount() == 0 ? Long.MAX_VALUE : range.getBasketCount());
      return;
    }
    cancelRequests(site::equals);
    findCopy(site, range.getNode()).ifPresent(copy -> saveForecast(site, copy, reply));
  }

  private void saveForecast(Site site, SiteCopy copy, Reply reply) {
    SiteRange range = reply.getRanges(0);
    if (reply.getCounts().isEmpty()) {
      vectors
          .findForecast(tierId, site)
          .filter(stored -> stored.getId() == range.getForecastId())
          .ifPresent(stored -> vectors.addForecastHolder(stored, copy));
    } else {
      vectors.saveForecast(
          tierId,
          site,
          copy,
          range.getForecastId(),
          range.getTo().getExpiredBaskets() + Math.max(1, range.getBasketCount()),
          Reply.newBuilder().setCounts(reply.getCounts()).build());
    }
  }

  @Override
  public void onRefusal(Refusal refusal, Site site) {
    recordDecline(site, Long.MAX_VALUE);
  }

  private void recordDecline(Site site, long basketCount) {
    cancelRequests(site::equals);
    declines.put(
        site,
        new Decline(
            site.getVerified().getPosition().expiredBaskets() + context.tuning().bulkChangeCount(),
            basketCount));
  }
}
