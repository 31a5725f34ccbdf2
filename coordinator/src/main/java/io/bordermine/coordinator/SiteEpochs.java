package io.bordermine.coordinator;

import io.bordermine.protocol.NodeAddresses;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.EndedMembership;
import io.bordermine.protocol.wire.SiteDirective;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.protocol.wire.SiteRole;
import java.util.List;
import java.util.Optional;

/** Reads the epochs that sites report, and the memberships that operators have ended. */
public final class SiteEpochs {
  private SiteEpochs() {}

  /** Returns the epoch in {@code report}, unless its pair may never reconcile. */
  public static Optional<SiteEpoch> findEstablishedEpoch(CopyStatus report) {
    return report.hasSiteEpoch()
            && report.getRole() != SiteRole.NO_ROLE
            && report.getRole() != SiteRole.FOLLOWER
        ? Optional.of(report.getSiteEpoch())
        : Optional.empty();
  }

  /** Returns whether a site has started {@code epoch}. One from a command only names members. */
  public static boolean isEstablished(SiteEpoch epoch) {
    return epoch.getPrimaryProcess() != 0;
  }

  /** Returns whether {@code epoch} continues the history of {@code earlier}. */
  public static boolean isSuccessor(SiteEpoch epoch, SiteEpoch earlier) {
    return epoch.getHistoryId() == earlier.getHistoryId()
        && epoch.getNumber() > earlier.getNumber();
  }

  /** Returns the primary and the replica. */
  public static List<SiteMember> listCopies(SiteEpoch epoch) {
    return epoch.getMembersList().subList(0, Math.min(2, epoch.getMembersCount()));
  }

  public static boolean isFromMember(CopyStatus report, SiteMember member) {
    return member.getId() == 0
        ? member.getNode().getId().equals(report.getNode())
        : member.getId() == report.getMemberId();
  }

  /**
   * Returns whether {@code report} is from a lost machine that has not joined again. It may have an
   * epoch that nobody else knew of, so it must also be listed, and no successor may have its name.
   */
  public static boolean hasEnded(CopyStatus report, SiteDirective directive) {

    boolean hasEnded = false;
    boolean hasSuccessor = false;
    for (EndedMembership ended : directive.getEndedMembershipsList()) {
      if (isFromMember(report, ended.getMember())) {
        if (report.getEpoch() <= ended.getMaxEpoch()) {
          return true;
        }
        hasEnded = ended.getMember().getId() != 0;
      }
      for (SiteMember successor : ended.getSuccessorsList()) {
        if (successor.getNode().getId().equals(report.getNode())) {
          hasSuccessor = !isFromMember(report, successor);
        }
      }
    }
    return hasEnded
        && (hasSuccessor
            || directive.getNodesList().stream()
                .noneMatch(node -> NodeAddresses.isFromNode(report, node)));
  }
}
