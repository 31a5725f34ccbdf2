package io.bordermine.site.replication;

import io.bordermine.protocol.NodeAddresses;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.protocol.wire.SiteWait;
import java.util.List;
import java.util.stream.Collectors;

/** Tells an operator which machine a site waits for, and which command ends the wait. */
final class WaitMessages {
  private WaitMessages() {}

  /** {@code runningMembers} are this node and its live peers. */
  static String describeWait(SiteWait wait, String site, List<SiteMember> runningMembers) {
    String nodes =
        wait.getMembersList().stream()
            .map(WaitMessages::describeMember)
            .collect(Collectors.joining(" and "));
    String nodeId = wait.getMembersCount() == 1 ? wait.getMembers(0).getNode().getId() : "NODE";
    return switch (wait.getReason()) {
      case SILENT_MEMBERS ->
          wait.getMembersCount() == 1
              ? "waiting for %s; %s".formatted(nodes, describeRemedy(wait, site, runningMembers))
              : ("waiting for %s; start them. If one machine is lost, run `cluster replace-node %s NODE`; if several are,"
                      + " start those nodes on other machines, and run `cluster restore-site %s`")
                  .formatted(nodes, site, site);
      case NO_REPLACEMENT ->
          "%s is lost, and the site needs a second copy; run `cluster replace-node %s %s --with ID`"
              .formatted(nodes, site, nodeId);
      case RESTORE ->
          "%s are lost; start at least two nodes, and run `cluster restore-site %s` to accept that their writes may be lost too"
              .formatted(nodes, site);
      case FAILED_DISK ->
          "%s cannot store the next epoch; repair its disk, or stop it and run `cluster replace-node %s %s`"
              .formatted(nodes, site, nodeId);
      case AMBIGUOUS_LOG ->
          ("%s has writes of release 0.2.0 or earlier that the copies lack. If `restore-site` gave"
                  + " them up, stop it and move its sites/%s away. To keep them, `restore` that"
                  + " directory on a copy, with --accept-unverified-end")
              .formatted(nodes, site);
      default ->
          ("waiting for a coordinator, because no node of the site has kept running; restore the"
                  + " uplink or, for a new site, run `cluster add-site %s`")
              .formatted(site);
    };
  }

  private static String describeRemedy(
      SiteWait wait, String site, List<SiteMember> runningMembers) {
    String nodeId = wait.getMembers(0).getNode().getId();
    String command = "cluster replace-node %s %s".formatted(site, nodeId);
    if (runningMembers.stream()
        .anyMatch(member ->
            member.getNode().getId().equals(nodeId)
                && !NodeAddresses.isSameMember(member, wait.getMembers(0)))) {
      return ("that node now runs with another machine id or data directory. Undo that or, if the former one is"
              + " gone, run `%s --with %s`")
          .formatted(command, nodeId);
    }
    return wait.getAnsweredCount() < 2
        ? "start it or, if its machine is lost, start a node ID on another and run `%s --with ID`"
            .formatted(command)
        : "start it or, if its machine is lost, run `%s`".formatted(command);
  }

  static String describeClone(SiteMember clone) {
    return ("%s has this node's machine id and data directory path, as a cloned machine does. Give"
            + " the clone its own /etc/machine-id or BORDERMINE_MACHINE_ID, and restart both")
        .formatted(describeMember(clone));
  }

  static String describeUnlistedNode(String site, String nodeId) {
    return ("the site does not admit this node; `cluster add-site %s` adds it as a spare, and"
            + " `cluster replace-node %s NODE --with %s` puts it in the place of another")
        .formatted(site, site, nodeId);
  }

  private static String describeMember(SiteMember member) {
    return "node %s at %s"
        .formatted(member.getNode().getId(), NodeAddresses.formatAddress(member.getNode()));
  }
}
