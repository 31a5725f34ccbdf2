package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.engine.counts.Floor;
import io.bordermine.coordinator.engine.counts.TierStatistics;
import io.bordermine.coordinator.engine.queries.QuerySources;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.tiers.Tier;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes the leader's state for operators. */
final class StatusReport {
  private StatusReport() {}

  static EngineStatus create(QuerySources sources, int requestCount) {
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
        sources.directory().getSites().stream().map(site -> describeSite(sources, site)).toList());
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

  private static EngineStatus.SiteStatus describeSite(QuerySources sources, Site site) {
    List<EngineStatus.NodeStatus> copies =
        Stream.concat(site.getCopies().stream(), site.listDisplacedCopies().stream())
            .map(copy ->
                new EngineStatus.NodeStatus(
                    copy.status(),
                    copy.isConnected(),
                    site.getCopies().contains(copy) && site.isServing(copy),
                    TimeUnit.NANOSECONDS.toMillis(
                        sources.context().nanoTime() - copy.heardNanos())))
            .toList();
    String reason =
        site.isUnreachable()
            ? describeOutage(site, copies) + describeUncertainty(sources, site)
            : sources
                .dispatcher()
                .describeLateRequest(site)
                .orElse(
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
        site.findCommittedEpoch(),
        reason,
        site.isEpochVerified(),
        sources.publisher().isDurablePositionCertain(site),
        copies);
  }

  private static String describeUncertainty(QuerySources sources, Site site) {
    return sources.publisher().isUncertain(site)
        ? "; the site is uncertain: the restarted coordinator has stored sequence "
            + sources.publisher().getDurable().getPosition(site.getName()).sequence()
        : "";
  }

  private static String describeOutage(Site site, List<EngineStatus.NodeStatus> copies) {
    return (copies.isEmpty()
            ? "no copy has connected"
            : copies.stream().map(StatusReport::describeProblem).collect(Collectors.joining("; ")))
        + (site.isEpochVerified()
            ? ""
            : "; waiting for nodes %s to report their epochs".formatted(site.getMember().nodes()));
  }

  private static String describeProblem(EngineStatus.NodeStatus copy) {
    return copy.node()
        + ": "
        + (copy.problem().isEmpty()
            ? "epoch %d, last heartbeat %d ms ago".formatted(copy.epoch(), copy.silenceMillis())
            : copy.problem());
  }
}
