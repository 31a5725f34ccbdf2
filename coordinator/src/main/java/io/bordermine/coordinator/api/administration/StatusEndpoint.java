package io.bordermine.coordinator.api.administration;

import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.SiteFeed;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.disclosure.DisclosurePolicy;
import io.bordermine.coordinator.api.endpoints.ReplyFields;
import io.bordermine.coordinator.api.http.LeaderRouter;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.core.Cut;
import io.bordermine.core.Threshold;
import io.bordermine.runtime.Release;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import java.time.Instant;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Serves {@code GET /v1/status}. */
public record StatusEndpoint(
    QueryEngine engine,
    LeaderRouter router,
    DisclosurePolicy policy,
    Supplier<List<String>> warningSource,
    Supplier<List<UpgradeApi.NodeRelease>> processSource,
    Function<String, Optional<String>> nodeProblemSource) {
  private record SiteJson(
      String site,
      String health,
      Optional<Long> publishedSequence,
      long latestSequence,
      long basketCount,
      String blockingReason,
      Optional<String> lastInsertTime,
      Optional<String> lastBatchDate,
      String feedProblem,
      List<CopyJson> copies) {}

  private record CopyJson(
      String node,
      String version,
      long epoch,
      boolean serving,
      long sequence,
      long silenceMs,
      String problem) {}

  private record ProcessJson(String node, Optional<String> version) {}

  public void handleStatus(Context context) throws InterruptedException, ExecutionException {
    Requests.rejectQueryParameters(context);
    if (context.method().equals(HandlerType.HEAD)) {
      // All waiting clients ask a new leader whether it leads.
      return;
    }
    EngineStatus status = ClientConnection.of(context).awaitResult(engine.getStatus());
    Map<String, Object> reply = new LinkedHashMap<>(Map.of("coordinator", router.localId()));
    reply.put("coordinatorUrls", new TreeMap<>(router.urlsById()));
    reply.put("version", Release.CURRENT.name());
    reply.put(
        "nodes",
        processSource.get().stream()
            .map(process -> new ProcessJson(process.node(), process.release().map(Release::name)))
            .toList());
    reply.putAll(
        ReplyFields.describeCut(status.published(), status.cutTimeMillis(), status.membership()));
    reply.put("basketCount", status.countLatestBaskets());
    Map<String, Optional<Long>> cut = new LinkedHashMap<>();
    status
        .sites()
        .forEach(site -> cut.put(site.site(), findPublishedSequence(site, status.published())));
    reply.put("cut", cut);
    reply.put(
        "publishedBasketCount",
        cut.containsValue(Optional.empty())
            ? Optional.empty()
            : status.published().getBasketCount());
    reply.put("activeQueryCount", status.activeQueryCount());
    reply.put("warnings", warningSource.get());
    // The sizes at two low thresholds would show how many itemsets have a masked count.
    Disclosure disclosure = policy.getDisclosure(context);
    long basketCount = status.countLatestBaskets();
    // A tier may have any scope, in which its floor may be a single basket.
    reply.put("tiers", disclosure.equals(Disclosure.UNRESTRICTED) ? status.tiers() : List.of());
    reply.put(
        "frequentSets",
        status.frequentSets().stream()
            .filter(set ->
                disclosure.permitsThreshold(set.threshold().getMinCount(basketCount), basketCount))
            .map(StatusEndpoint::describeSet)
            .toList());
    Optional<LocalDate> usualDate = SiteFeed.findUsualDate(status.sites());
    reply.put(
        "sites",
        status.sites().stream()
            .map(site -> describeSite(site, status.published(), usualDate))
            .toList());
    context.json(reply);
  }

  private static Optional<Long> findPublishedSequence(EngineStatus.SiteStatus site, Cut published) {
    return site.publishedPositionKnown()
        ? Optional.of(published.getPosition(site.site()).sequence())
        : Optional.empty();
  }

  private static Map<String, Object> describeSet(EngineStatus.FrequentSetStatus set) {
    Map<String, Object> fields = new LinkedHashMap<>();
    switch (set.threshold()) {
      case Threshold.MinSupport support -> fields.put("minSupport", support.fraction());
      case Threshold.MinCount count -> fields.put("minCount", count.count());
    }
    fields.put("itemsetCount", set.itemsetCount());
    fields.put("ageMs", Math.max(0, System.currentTimeMillis() - set.currentAtMillis()));
    return fields;
  }

  private SiteJson describeSite(
      EngineStatus.SiteStatus site, Cut published, Optional<LocalDate> usualDate) {
    Optional<SiteFeed> feed = SiteFeed.of(site);
    return new SiteJson(
        site.site(),
        site.health().name().toLowerCase(Locale.ROOT),
        findPublishedSequence(site, published),
        site.latest().sequence(),
        site.countLatestBaskets(published),
        site.blockingReason(),
        feed.flatMap(SiteFeed::lastInsertTime).map(Instant::toString),
        feed.flatMap(SiteFeed::lastBatchDate).map(LocalDate::toString),
        feed.map(known -> known.describeProblem(Instant.now(), usualDate)).orElse(""),
        site.copies().stream().map(this::describeCopy).toList());
  }

  private CopyJson describeCopy(EngineStatus.NodeStatus copy) {
    return new CopyJson(
        copy.node(),
        copy.report().getRelease(),
        copy.epoch(),
        copy.serving(),
        copy.sequence(),
        copy.silenceMillis(),
        Stream.concat(nodeProblemSource.apply(copy.node()).stream(), Stream.of(copy.problem()))
            .filter(problem -> !problem.isEmpty())
            .collect(Collectors.joining("; ")));
  }
}
