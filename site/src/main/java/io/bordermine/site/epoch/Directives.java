package io.bordermine.site.epoch;

import io.bordermine.protocol.NodeAddresses;
import io.bordermine.protocol.wire.EndedMembership;
import io.bordermine.protocol.wire.SiteDirective;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteMember;
import java.util.ArrayList;
import java.util.List;

/** What this process has received from the coordinators. A delayed message takes nothing back. */
final class Directives {
  private final List<EndedMembership> endedMemberships = new ArrayList<>();
  private SiteDirective last = SiteDirective.getDefaultInstance();
  private SiteEpoch knownEpoch = SiteEpoch.getDefaultInstance();
  private boolean received;

  void addDirective(SiteDirective directive) {
    SiteEpoch epoch = directive.getKnownEpoch();
    if (epoch.getHistoryId() < knownEpoch.getHistoryId()) {
      return;
    }
    if (epoch.getHistoryId() > knownEpoch.getHistoryId()) {
      endedMemberships.clear();
    }
    if (Epochs.ORDER.compare(epoch, knownEpoch) >= 0) {
      knownEpoch = epoch;
    }
    for (EndedMembership ended : directive.getEndedMembershipsList()) {
      // A repeated statement about a machine replaces the earlier one.
      endedMemberships.removeIf(earlier ->
          NodeAddresses.isSameMember(earlier.getMember(), ended.getMember())
              && earlier.getMaxEpoch() <= ended.getMaxEpoch());
      if (!hasEnded(ended.getMember(), ended.getMaxEpoch())) {
        endedMemberships.add(ended);
      }
    }
    last = directive;
    received = true;
  }

  boolean isReceived() {
    return received;
  }

  SiteEpoch getKnownEpoch() {
    return knownEpoch;
  }

  List<EndedMembership> getEndedMemberships() {
    return endedMemberships;
  }

  boolean hasEnded(SiteMember member, SiteEpoch epoch) {
    return hasEnded(member, epoch.getNumber());
  }

  private boolean hasEnded(SiteMember member, long epochNumber) {
    return endedMemberships.stream()
        .anyMatch(ended ->
            epochNumber <= ended.getMaxEpoch()
                && NodeAddresses.isSameMember(ended.getMember(), member));
  }

  /**
   * Returns whether {@code member} was declared lost, and has not been listed or admitted since.
   * Its disk may hold epochs that the operator has given up.
   */
  boolean excludesMember(SiteMember member, SiteEpoch epoch) {
    return hasEnded(member, 0)
        && !permitsSpare(member)
        && (hasEnded(member, epoch) || !Epochs.containsMember(epoch.getMembersList(), member));
  }

  /** Returns the number that a new epoch must exceed, so that no earlier statement covers it. */
  long getMaxEpochNumber() {
    return endedMemberships.stream()
        .mapToLong(EndedMembership::getMaxEpoch)
        .reduce(knownEpoch.getNumber(), Math::max);
  }

  boolean permitsSpare(SiteMember member) {
    return last.getNodesCount() == 0
        || last.getNodesList().stream()
            .anyMatch(node ->
                node.getId().equals(member.getNode().getId())
                    && NodeAddresses.formatAddress(node)
                        .equals(NodeAddresses.formatAddress(member.getNode())));
  }

  boolean requestsHandover(SiteMember member, SiteEpoch epoch) {
    return last.getHandoverMemberId() == member.getId()
        && last.getKnownEpoch().getId() == epoch.getId();
  }
}
