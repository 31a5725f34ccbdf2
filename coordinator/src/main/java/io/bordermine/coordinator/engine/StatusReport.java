package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.EngineStatus.NodeStatus;
import io.bordermine.coordinator.EngineStatus.SiteHealth;
import io.bordermine.coordinator.EngineStatus.SiteStatus;
import io.bordermine.coordinator.EngineStatus.TierStatus;
import io.bordermine.core.SitePosition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Describes a session for operators. */
final class StatusReport {
  private StatusReport() {}

  static EngineStatus create(LeaderSession session) {
    SiteDirectory sites = session.getContext().sites();
    List<TierStatus> tiers = new ArrayList<>();
    for (Tier tier : session.getTiers().getTiers()) {
      tiers.add(
          new TierStatus(
              tier.getFloor().support(),
              tier.size() - 1,
              tier.getCounts().getExcesses().estimateSize(),
              true));
    }
    for (Expansion expansion : session.getTiers().getExpansions()) {
      tiers.add(
          new TierStatus(
              expansion.getGoal().floor().support(),
              expansion.getPlansInUse().getLast().getPlan().size() - 1,
              0,
              false));
    }
    CutPublisher publisher = session.getPublisher();
    return new EngineStatus(
        sites.getMembership(),
        sites.toCut(publisher.getPublished()),
        publisher.getCutTimeMillis(),
        session.getRequestCount(),
        tiers,
        session.getMonitor().describeSets(),
        IntStream.range(0, sites.size()).mapToObj(site -> describeSite(session, site)).toList());
  }

  private static SiteStatus describeSite(LeaderSession session, int site) {
    SiteDirectory sites = session.getContext().sites();
    List<NodeStatus> copies = sites.describeCopies(site);
    SitePosition latest =
        SitePosition.max(session.getProber().getVerified(site), sites.getReportedPosition(site));
    boolean epochVerified = sites.isEpochVerified(site);
    if (sites.isUnreachable(site)) {
      String reason =
          copies.isEmpty()
              ? "no copy has connected"
              : copies.stream()
                  .map(StatusReport::describeProblem)
                  .collect(Collectors.joining("; "));
      if (!epochVerified) {
        reason +=
            "; waiting for nodes %s to report their epochs"
                .formatted(sites.getMembership().members().get(site).nodes());
      }
      return new SiteStatus(
          sites.getName(site), SiteHealth.UNREACHABLE, latest, reason, epochVerified, copies);
    }
    String reason =
        session
            .getContext()
            .dispatcher()
            .describeLateRequest(site)
            .orElse(
                session.getPublisher().isUncertain(site)
                    ? "the restarted coordinator waits for the site to commit the end of its log"
                    : "");
    return new SiteStatus(
        sites.getName(site),
        reason.isEmpty() ? SiteHealth.HEALTHY : SiteHealth.SLOW,
        latest,
        reason,
        epochVerified,
        copies);
  }

  private static String describeProblem(NodeStatus copy) {
    return copy.node()
        + ": "
        + (copy.problem().isEmpty()
            ? "epoch %d, last heartbeat %d ms ago".formatted(copy.epoch(), copy.silenceMillis())
            : copy.problem());
  }
}
