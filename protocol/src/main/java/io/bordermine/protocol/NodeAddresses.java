package io.bordermine.protocol;

import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.NodeEndpoint;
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
}
