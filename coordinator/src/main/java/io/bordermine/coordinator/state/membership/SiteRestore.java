package io.bordermine.coordinator.state.membership;

import io.bordermine.coordinator.SiteEpochs;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteMember;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Plans {@code restore-site}: a new history, which the site continues from its best log. */
public final class SiteRestore {
  /** The random bits of a history id. The others count the site's restores. */
  private static final int RANDOM_BIT_COUNT = 48;

  private SiteRestore() {}

  /**
   * Returns the change, or throws if a node may hold records that the new history would lack.
   *
   * @param configured the site's nodes in the configuration. One that runs takes the place of a
   *     silent node that the configuration no longer has.
   */
  public static SiteChange planRestore(
      SiteView site, List<NodeEndpoint> configured, RandomGenerator random) {
    List<NodeEndpoint> nodes = selectNodes(site, configured);
    long lastHistoryId =
        site.streamRunningReports()
            .map(report -> report.getSiteEpoch().getHistoryId())
            .reduce(
                Math.max(site.getEpoch().getHistoryId(), site.status().maxHistoryId()), Math::max);
    long restoreCount = (lastHistoryId >>> RANDOM_BIT_COUNT) + 1;
    SiteEpoch.Builder epoch =
        SiteEpoch.newBuilder()
            .setNumber(site.getMaxEpochNumber())
            .setHistoryId(
                restoreCount << RANDOM_BIT_COUNT | random.nextLong(1L << RANDOM_BIT_COUNT));
    for (NodeEndpoint node : nodes) {
      List<CopyStatus> reports = site.streamRunningReports(node).toList();
      if (reports.size() != 1) {
        throw site.createRefusal(
            (reports.isEmpty()
                    ? "node %s at %s does not run, and may hold records that the others lack. Start it, with an empty"
                        + " data directory if its disk is lost, or remove it with `replace-node %s %1$s`"
                    : "several machines run as node %s at %s of site %s; stop the former one")
                .formatted(node.getId(), node.getHost(), site.status().site()));
      }
      requireCompleteLog(site, reports.getFirst());
      epoch.addMembers(
          SiteMember.newBuilder().setId(reports.getFirst().getMemberId()).setNode(node));
    }
    return new SiteChange(
        site.record(),
        SiteNodes.fromList(site.status().site(), nodes)
            .applyTo(site.record())
            .setKnownEpoch(epoch)
            .clearEndedMemberships()
            .build(),
        "restored as a new member");
  }

  private static void requireCompleteLog(SiteView site, CopyStatus report) {
    if (!report.hasCommitted() && !report.hasKnownSequence()) {
      throw site.createRefusal(
          "node %s has not read its log (%s). If its disk is lost, start it with an empty data directory"
              .formatted(report.getNode(), report.getProblem()));
    }
    // A pair that waits for nothing makes its two logs equal, unless they conflict.
    List<SiteMember> pair =
        report.hasWait() ? List.of() : SiteEpochs.listCopies(report.getSiteEpoch());
    long sequence =
        site.streamRunningReports()
            .filter(other -> pair.stream().anyMatch(copy -> SiteEpochs.isFromMember(other, copy)))
            .mapToLong(CopyStatus::getLoggedSequence)
            .min()
            .orElseGet(() ->
                site.streamRunningReports()
                    .mapToLong(CopyStatus::getLoggedSequence)
                    .max()
                    .orElse(0));
    if (report.getRequiredSequence() > sequence) {
      throw site.createRefusal(
          ("node %s has committed sequence %d, but the restored log would end at sequence %d. Unless the"
                  + " nodes are still copying it, stop that node, move its data directory away,"
                  + " start it, and repeat the command")
              .formatted(report.getNode(), report.getRequiredSequence(), sequence));
    }
  }

  private static List<NodeEndpoint> selectNodes(SiteView site, List<NodeEndpoint> configured) {
    List<NodeEndpoint> listed = site.getNodes().listNodes();
    List<NodeEndpoint> added =
        configured.stream().filter(node -> !listed.contains(node) && site.isRunning(node)).toList();
    List<NodeEndpoint> moved =
        listed.stream()
            .filter(node -> !configured.contains(node) && !site.isRunning(node))
            .toList();
    if (moved.size() > added.size()) {
      return listed;
    }
    List<NodeEndpoint> kept = listed.stream().filter(node -> !moved.contains(node)).toList();
    List<String> keptIds = kept.stream().map(NodeEndpoint::getId).toList();
    return added.stream().anyMatch(node -> keptIds.contains(node.getId()))
        ? listed
        : Stream.concat(kept.stream(), added.stream()).toList();
  }
}
