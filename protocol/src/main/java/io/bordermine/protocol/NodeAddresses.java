package io.bordermine.protocol;

import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteMember;
import java.util.Locale;

/** Distinguishes the hosts of a node that has moved, which share its id. */
public final class NodeAddresses {
  private NodeAddresses() {}

  public static String formatAddress(NodeEndpoint node) {
    return node.getHost().toLowerCase(Locale.ROOT) + ":" + node.getNodePort();
  }

  /** Returns whether {@code report} has the id and the address of {@code node}. */
  public static boolean isFromNode(CopyStatus report, NodeEndpoint node) {
    return report.getNode().equals(node.getId()) && report.getAddress().equals(formatAddress(node));
  }

  /** A member of a seed or of an earlier release has only a node id. */
  public static boolean isSameMember(SiteMember first, SiteMember second) {
    return (first.getId() == 0 || second.getId() == 0)
        ? first.getNode().getId().equals(second.getNode().getId())
        : first.getId() == second.getId();
  }
}
