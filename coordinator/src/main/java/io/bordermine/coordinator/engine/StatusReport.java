package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.engine.counts.Floor;
import io.bordermine.coordinator.engine.counts.TierStatistics;
import io.bordermine.coordinator.engine.queries.QuerySources;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.tiers.Tier;
import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.protocol.wire.SiteDirective;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes the leader's state for operators. */
final class StatusReport {
  private StatusReport() {}

  static EngineStatus create(
      QuerySources sources,
      Stream<SiteCopy> copies,
      int requestCount,
      Function<String, SiteDirective> directives) {
    Map<Site, String> lateRequests = sources.dispatcher().describeLateRequests();
    return new EngineStatus(
        sources.directory().getMembership(),
        sources.publisher().getDurable(),
        sources.publisher().getCutTimeMillis(),
        requestCount,
        sources.tiers().getTiers().stream()
            .map(StatusReport::describeTier)
            .sorted(
                Comparator.comparing((EngineStatus.TierStatus tier) -> !tier.ready())
                    .thenComparingInt(EngineStatus.TierStatus::trackedItemsetCount))
            .toList(),
        sources.monitor().describeSets(),
        sources.directory().getSites().stream()
            .map(
                site -> describeSite(sources, lateRequests, site, directives.apply(site.getName())))
            .toList(),
        copies
            .filter(SiteCopy::isConnected)
            .map(SiteCopy::status)
            .filter(copy -> sources.directory().findSite(copy.getSite()).isEmpty())
            .toList());
  }

  private static EngineStatus.TierStatus describeTier(Tier tier) {
    return new EngineStatus.TierStatus(
        Floor.below(tier.getSupport()),
        tier.getCounts().getPlan().getPlan().size() - 1,
        Math.clamp(
            tier.getStatistics().map(TierStatistics::candidateCount).orElse(0L).longValue(),
            0,
            Integer.MAX_VALUE),
        tier.isServing());
  }

  private static EngineStatus.SiteStatus describeSite(
      QuerySources sources, Map<Site, String> lateRequests, Site site, SiteDirective directive) {
    List<EngineStatus.NodeStatus> copies =
        site.getCopies().stream()
            .filter(copy -> copy.isConnected() || isExpected(copy, site, directive))
            .map(copy ->
                new EngineStatus.NodeStatus(
                    copy.status(),
                    copy.isConnected(),
                    site.isServing(copy),
                    copy.status().hasCommitted() && site.isReplaced(copy.status()),
                    TimeUnit.NANOSECONDS.toMillis(
                        sources.context().nanoTime() - copy.lastContactNanos())))
            .toList();
    String reason =
        site.isUnreachable()
            ? describeOutage(directive, copies) + describeUncertainty(sources, site)
            : lateRequests.getOrDefault(
                site,
                sources.publisher().isUncertain(site)
                    ? "the restarted coordinator waits for the site to commit the end of its log"
                    : "");
    EngineStatus.SiteHealth health =
        site.isUnreachable()
            ? EngineStatus.SiteHealth.UNREACHABLE
            : reason.isEmpty() ? EngineStatus.SiteHealth.HEALTHY : EngineStatus.SiteHealth.SLOW;
    return new EngineStatus.SiteStatus(
        site.getName(),
        health,
        site.getLatestPosition(),
        site.findHighestHistoryId(),
        reason,
        directive,
        sources.publisher().isDurablePositionCertain(site),
        copies);
  }

  private static String describeUncertainty(QuerySources sources, Site site) {
    return sources.publisher().isUncertain(site)
        ? "; the site is uncertain: the restarted coordinator has stored sequence "
            + sources.publisher().getDurable().getPosition(site.getName()).sequence()
        : "";
  }

  /** Returns whether {@code copy} is the last machine of a listed node. */
  private static boolean isExpected(SiteCopy copy, Site site, SiteDirective directive) {
    return directive.getNodesList().stream().anyMatch(node -> node.getId().equals(copy.getNode()))
        && site.getCopies().stream()
            .filter(other -> other.getNode().equals(copy.getNode()))
            .noneMatch(
                other -> other.isConnected() || other.lastContactNanos() > copy.lastContactNanos());
  }

  private static String describeOutage(
      SiteDirective directive, List<EngineStatus.NodeStatus> copies) {
    Stream<String> unreportedNodes =
        directive.getNodesList().stream()
            .filter(node -> copies.stream().noneMatch(copy -> copy.node().equals(node.getId())))
            .map(node ->
                "%s: has not connected; start it on %s".formatted(node.getId(), node.getHost()));
    return Stream.concat(copies.stream().map(StatusReport::describeProblem), unreportedNodes)
        .collect(Collectors.joining("; "));
  }

  private static String describeProblem(EngineStatus.NodeStatus copy) {
    return copy.node()
        + ": "
        + (copy.problem().isEmpty()
            ? "epoch %d, last heartbeat %d ms ago".formatted(copy.epoch(), copy.silenceMillis())
            : copy.problem());
  }
}
