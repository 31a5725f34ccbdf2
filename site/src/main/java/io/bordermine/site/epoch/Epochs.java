package io.bordermine.site.epoch;

import io.bordermine.protocol.NodeAddresses;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.site.epoch.wire.NodeState;
import java.util.Comparator;
import java.util.List;

/** Functions of epochs, members and generations. */
public final class Epochs {
  public static final Comparator<SiteEpoch> ORDER =
      Comparator.comparingLong(SiteEpoch::getHistoryId).thenComparingLong(SiteEpoch::getNumber);

  static final int PAIR_SIZE = 2;

  private Epochs() {}

  public static SiteMember getPrimary(SiteEpoch epoch) {
    return epoch.getMembersCount() > 0 ? epoch.getMembers(0) : SiteMember.getDefaultInstance();
  }

  public static SiteMember getReplica(SiteEpoch epoch) {
    return epoch.getMembersCount() > 1 ? epoch.getMembers(1) : SiteMember.getDefaultInstance();
  }

  /** Returns the number of the epoch in which a log of {@code generation} was reconciled. */
  public static long getReconciledEpoch(long generation) {
    return generation >>> Integer.SIZE;
  }

  /** Returns the generation of the spare of {@code epoch}. Those of its pair are higher. */
  public static long getMinGeneration(SiteEpoch epoch) {
    return epoch.getNumber() << Integer.SIZE;
  }

  /**
   * Returns the last accepted loss in the log of {@code state}, or 0. Every later epoch repeats it,
   * so an epoch with an earlier one is outdated, or was given up, whatever its number.
   */
  static long getReconciledLossEpoch(NodeState state) {
    long lossEpoch = state.getEpoch().getAcceptedLossEpoch();
    return getReconciledEpoch(state.getGeneration()) >= lossEpoch ? lossEpoch : 0;
  }

  /** Returns whether {@code later} has accepted a loss that {@code epoch} does not know of. */
  public static boolean precedesAcceptedLoss(SiteEpoch epoch, SiteEpoch later) {
    return epoch.getHistoryId() < later.getHistoryId()
        || epoch.getAcceptedLossEpoch() < later.getAcceptedLossEpoch();
  }

  /** Returns whether {@code peer} shows that a pair has gone on after the epoch of {@code own}. */
  static boolean supersedes(NodeState peer, NodeState own) {
    SiteEpoch epoch = own.getEpoch();
    if (peer.getEpoch().getHistoryId() != epoch.getHistoryId()) {
      return peer.getEpoch().getHistoryId() > epoch.getHistoryId();
    }
    boolean isLater =
        getReconciledEpoch(peer.getGeneration()) > epoch.getNumber()
            && peer.getEpoch().getAcceptedLossEpoch() >= epoch.getAcceptedLossEpoch();
    return isLater || getReconciledLossEpoch(peer) > epoch.getAcceptedLossEpoch();
  }

  static boolean isInPair(long processId, SiteEpoch epoch) {
    return processId == epoch.getPrimaryProcess() || processId == epoch.getReplicaProcess();
  }

  static List<SiteMember> listOtherMembers(SiteEpoch epoch) {
    return epoch.getMembersList().stream().skip(PAIR_SIZE).toList();
  }

  static boolean containsMember(List<SiteMember> members, SiteMember member) {
    return members.stream().anyMatch(other -> NodeAddresses.isSameMember(other, member));
  }
}
