package io.bordermine.coordinator.state.membership;

import static io.bordermine.core.Validation.checkArgument;
import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.SiteEpochs;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import io.bordermine.protocol.NodeAddresses;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.EndedMembership;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.protocol.wire.SiteRole;
import io.bordermine.protocol.wire.SiteWait;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the next step of {@code replace-node} from the site's state, so that a repeated command
 * continues an interrupted one. See journal/decisions/replacing-a-machine.md.
 *
 * <p>A running copy is handed over to a spare. A machine for which the site waits is lost, and its
 * membership ends. Any other node only leaves the site's list.
 *
 * @param requested the node that takes the place of {@code nodeId}; null for any spare
 * @param commandMillis how long the command has run; {@link Long#MAX_VALUE} after a handover
 * @param handoverOnly whether the request says so, or {@link #movesRunningCopy} held at an earlier
 *     step
 * @param events the membership log, which tells a repeated command from a wrong {@code nodeId}
 */
public record NodeReplacement(
    SiteView site,
    String nodeId,
    @Nullable NodeEndpoint requested,
    long commandMillis,
    boolean handoverOnly,
    List<MembershipEvent> events) {
  /** What the command does next. */
  public sealed interface Step {}

  /** The command is complete. */
  public record Done() implements Step {}

  /** The coordinators log {@code change}. */
  public record Log(SiteChange change) implements Step {}

  /** The site is asked to move the copy of {@code memberId} to a spare among {@code nodes}. */
  public record Handover(long memberId, List<NodeEndpoint> nodes) implements Step {}

  /** The site is expected to change. */
  public record Wait() implements Step {}

  /**
   * Returns the default for {@code requested}: a new machine that runs under the name of the lost.
   */
  public static Optional<NodeEndpoint> findNewMachine(SiteView site, String nodeId) {
    return site.getNodes()
        .findNode(nodeId)
        .filter(site::isRunning)
        .filter(_ ->
            Stream.concat(site.getEpoch().getMembersList().stream(), streamAwaitedMembers(site))
                .anyMatch(
                    member -> member.getNode().getId().equals(nodeId) && !site.isRunning(member)));
  }

  /** Returns whether the command asks for a handover, and thus states no loss. */
  public boolean movesRunningCopy() {
    return (requested == null || !requested.getId().equals(nodeId))
        && site.listRunningCopies().contains(nodeId);
  }

  /** Returns the next step, or throws if the command is refused. */
  public Step planStep() {
    return site.findUnloggedChange().<Step>map(Log::new).orElseGet(this::planOwnStep);
  }

  private Step planOwnStep() {
    SiteNodes nodes = site.getNodes();
    Optional<SiteMember> awaited = findNamedMember(streamAwaitedMembers(site));
    Optional<SiteMember> copy = findNamedMember(SiteEpochs.listCopies(site.getEpoch()).stream());
    if (nodes.findNode(nodeId).isEmpty() && awaited.isEmpty() && copy.isEmpty()) {
      checkArgument(
          wasReplaced() && (requested == null || isListed(requested)),
          "site " + nodes.site() + " has no node " + nodeId);
      return new Done();
    }
    if (requested != null && !requested.getId().equals(nodeId) && !isListed(requested)) {
      checkArgument(
          nodes.findNode(requested.getId()).isEmpty(),
          "site " + nodes.site() + " already has a node " + requested.getId());
    }
    if (awaited.or(() -> copy).filter(this::runsAtRequestedAddress).isPresent()) {
      // Only the machine's name or ports have changed, if anything.
      return listRequestedNode().orElseGet(Done::new);
    }
    return awaited
        .map(this::planEnd)
        .or(() -> copy.map(this::planHandover))
        .orElseGet(this::planSpareChange);
  }

  private static Stream<SiteMember> streamAwaitedMembers(SiteView site) {
    return site.listWaits().stream().flatMap(wait -> wait.getMembersList().stream());
  }

  private Optional<SiteMember> findNamedMember(Stream<SiteMember> members) {
    return members.filter(member -> member.getNode().getId().equals(nodeId)).findFirst();
  }

  private boolean runsAtRequestedAddress(SiteMember member) {
    return requested != null
        && site.streamRunningReports(requested)
            .anyMatch(report -> SiteEpochs.isFromMember(report, member));
  }

  private boolean isListed(NodeEndpoint node) {
    return site.getNodes().listNodes().contains(node);
  }

  /** The log lines of every release name a replaced or removed node in this way. */
  private boolean wasReplaced() {
    var pattern = Pattern.compile(" node " + Pattern.quote(nodeId) + "[ ,]");
    return events.stream()
        .filter(event -> event.getSite().equals(site.status().site()))
        .anyMatch(event -> pattern.matcher(event.getDescription()).find());
  }

  private Optional<Step> listRequestedNode() {
    return Optional.ofNullable(requested)
        .filter(node -> !isListed(node))
        .map(node ->
            createLogStep(
                site.getNodes().substituteNode(nodeId, node).applyTo(site.record()),
                "replaced node " + nodeId + describeReplacement(node)));
  }

  private Step planSpareChange() {
    // A listed replacement of another id takes no place in the list, so the node only leaves it.
    if (requested != null && (requested.getId().equals(nodeId) || !isListed(requested))) {
      return listRequestedNode().orElseGet(() -> planMachineChange(requested));
    }
    NodeEndpoint node = site.getNodes().findNode(nodeId).orElseThrow();
    if (handoverOnly
        || commandMillis == Long.MAX_VALUE
        || (site.hasRunWithin(node, commandMillis) && isWorkingSpare(node))) {
      return new Done();
    }
    if (site.isRunning(node)) {
      // A machine that has just been switched off still seems to run.
      return new Wait();
    }
    checkArgument(canLeaveList(), describeMissingSpare());
    return site.isLeaderNew()
        ? new Wait()
        : createLogStep(removeFromList().applyTo(site.record()), "removed lost node " + nodeId);
  }

  /** Until the pair drops the former machine of a spare, a survey would wait for it. */
  private Step planMachineChange(NodeEndpoint node) {
    if (!site.isLeaderNew()) {
      var _ = requireRunning(node);
    }
    // A machine that has just been switched off still seems to run.
    boolean isCurrent =
        site.hasRunWithin(node, commandMillis)
            && site.streamRunningReports(node).count() == 1
            && findNamedMember(site.getEpoch().getMembersList().stream()).stream()
                .allMatch(this::runsAtRequestedAddress);
    return isCurrent ? new Done() : new Wait();
  }

  /** In a site without writes, {@code node} may be a copy of an epoch that cannot start. */
  private boolean isWorkingSpare(NodeEndpoint node) {
    return site.takesWrites()
        && site.streamRunningReports(node)
            .noneMatch(report -> report.getHealth() == CopyHealth.DISK_FAILED);
  }

  private Step planHandover(SiteMember copy) {
    if (!site.takesWrites()
        || !SiteEpochs.isEstablished(site.getEpoch())
        || findEnd(copy).isPresent()) {
      return new Wait();
    }
    if (requested != null && requested.getId().equals(nodeId)) {
      if (site.isRunning(copy)) {
        throw createRunningRefusal(copy);
      }
      return new Wait();
    }
    List<NodeEndpoint> copies =
        SiteEpochs.listCopies(site.getEpoch()).stream().map(SiteMember::getNode).toList();
    List<String> copyIds = copies.stream().map(NodeEndpoint::getId).toList();
    List<NodeEndpoint> listed = site.getNodes().listNodes();
    if (requested == null) {
      boolean hasSpare =
          listed.stream().anyMatch(node -> !copyIds.contains(node.getId()) && site.isRunning(node));
      checkArgument(hasSpare || site.isLeaderNew(), describeMissingSpare());
      return hasSpare ? new Handover(copy.getId(), listed) : new Wait();
    }
    if (copyIds.contains(requested.getId())) {
      throw createOtherCopyError(requested);
    }
    SiteRole role = requireRunning(requested).getRole();
    // The pair admits only listed nodes, and hands over to the one that it has admitted.
    Stream<NodeEndpoint> candidates =
        role == SiteRole.NO_ROLE ? listed.stream() : Stream.of(requested);
    return listRequestedNode()
        .orElseGet(() ->
            new Handover(
                role == SiteRole.VOTING_SPARE ? copy.getId() : 0,
                Stream.concat(copies.stream(), candidates).distinct().toList()));
  }

  /** Returns the statement that covers {@code member} in every epoch that has been reported. */
  private Optional<EndedMembership> findEnd(SiteMember member) {
    long epochNumber =
        site.listWaits().stream()
            .map(SiteWait::getMaxEpoch)
            .reduce(site.getEpoch().getNumber(), Math::max);
    return site.record().getEndedMembershipsList().reversed().stream()
        .filter(ended ->
            NodeAddresses.isSameMember(ended.getMember(), member)
                && ended.getMaxEpoch() >= epochNumber)
        .findFirst();
  }

  private Step planEnd(SiteMember lost) {
    if (findEnd(lost).isPresent() || site.isLeaderNew()) {
      return new Wait();
    }
    if (handoverOnly) {
      // Clients repeat a request after REPLICA_UNAVAILABLE, and a repeat states the loss.
      throw Validation.createError(
          ("node %s ran when the command began, and the site now waits for it; start it or, if its"
                  + " machine is lost, repeat the command")
              .formatted(nodeId));
    }
    if (site.isRunning(lost)) {
      throw createRunningRefusal(lost);
    }
    if (hasNeverStarted()) {
      return site.getNodes().findNode(nodeId).isEmpty() ? new Done() : planSpareChange();
    }
    boolean requestedRuns = requested != null && site.isRunning(requested);
    if (!hasIntactSurvivors(requestedRuns)) {
      return planRemovalBeforeRestore();
    }
    List<SiteMember> successors = listOtherMembers(lost);
    Optional<SiteMember> newMember =
        successors.size() < 2 || requestedRuns ? findReplacement(successors) : Optional.empty();
    if (successors.size() < 2 && newMember.isEmpty()) {
      checkArgument(requested != null, describeMissingSpare());
      var _ = requireRunning(requireNonNull(requested));
      throw createOtherCopyError(requested);
    }
    newMember.ifPresent(successors::add);
    NodeEndpoint replacement = newMember.map(SiteMember::getNode).orElse(requested);
    SiteNodes nodes =
        replacement != null && (!isListed(replacement) || replacement.getId().equals(nodeId))
            ? site.getNodes().substituteNode(nodeId, replacement)
            : canLeaveList() ? removeFromList() : site.getNodes();
    // An earlier statement would send an old disk to successors that may never have joined.
    List<EndedMembership> others =
        site.record().getEndedMembershipsList().stream()
            .filter(ended -> !NodeAddresses.isSameMember(ended.getMember(), lost))
            .toList();
    return createLogStep(
        nodes
            .applyTo(site.record())
            .clearEndedMemberships()
            .addAllEndedMemberships(others)
            .addEndedMemberships(
                EndedMembership.newBuilder()
                    .setMember(lost)
                    .setMaxEpoch(site.getMaxEpochNumber())
                    .addAllSuccessors(successors)),
        "ended the membership of lost node "
            + nodeId
            + (replacement == null ? "" : ", replaced" + describeReplacement(replacement)));
  }

  private List<SiteMember> listOtherMembers(SiteMember lost) {
    List<SiteMember> members = new ArrayList<>(List.of(lost));
    for (SiteWait wait : site.listWaits()) {
      Stream.concat(wait.getAnsweredList().stream(), wait.getMembersList().stream())
          .filter(member ->
              members.stream().noneMatch(known -> NodeAddresses.isSameMember(known, member)))
          .forEach(members::add);
    }
    members.removeFirst();
    return members;
  }

  /** Returns a running machine that is not among {@code members}. It may bring the lost disk. */
  private Optional<SiteMember> findReplacement(List<SiteMember> members) {
    return (requested == null ? site.getNodes().listNodes() : List.of(requested))
        .stream()
            .flatMap(node ->
                site.streamRunningReports(node)
                    .filter(report ->
                        members.stream()
                            .noneMatch(member -> SiteEpochs.isFromMember(report, member)))
                    .map(report ->
                        SiteMember.newBuilder().setId(report.getMemberId()).setNode(node).build()))
            .findFirst();
  }

  private BordermineException createOtherCopyError(NodeEndpoint node) {
    return Validation.createError(
        "node " + node.getId() + " holds the other copy of site " + site.status().site());
  }

  /** Such a site starts with its first two listed nodes, whichever those are. */
  private boolean hasNeverStarted() {

    return site.getMaxEpochNumber() == 0
        && site.status().publishedPositionKnown()
        && site.status().directive().getKnownPosition().getSequence() == 0
        && site.streamRunningReports().allMatch(report -> report.getLoggedSequence() == 0);
  }

  /** Returns false if the lost disk is evidently not the only one. */
  private boolean hasIntactSurvivors(boolean requestedRuns) {
    List<SiteMember> answered =
        site.listWaits().stream().flatMap(wait -> wait.getAnsweredList().stream()).toList();
    boolean hasEmptyMember =
        site.streamMemberReports()
            .filter(report ->
                answered.stream().anyMatch(member -> SiteEpochs.isFromMember(report, member)))
            .filter(report -> !isSuccessor(report))
            .anyMatch(report -> report.getEpoch() == 0 && report.getLoggedSequence() == 0);
    return !answered.isEmpty()
        && (requestedRuns || !hasEmptyMember)
        && site.streamMemberReports().anyMatch(this::hasKnownRecords);
  }

  /** A machine that replaces another is empty until it has joined. */
  private boolean isSuccessor(CopyStatus report) {
    return site.record().getEndedMembershipsList().stream()
        .filter(ended -> ended.getMaxEpoch() >= site.getEpoch().getNumber())
        .flatMap(ended -> ended.getSuccessorsList().stream())
        .anyMatch(successor -> SiteEpochs.isFromMember(report, successor));
  }

  private boolean hasKnownRecords(CopyStatus report) {
    long sequence = report.hasCommitted() ? report.getLoggedSequence() : report.getKnownSequence();
    return (report.getEpoch() > 0 || sequence > 0)
        && sequence >= site.status().directive().getKnownPosition().getSequence();
  }

  /** The membership goes on, because the machine may hold the only copy of acknowledged writes. */
  private Step planRemovalBeforeRestore() {
    if (requested != null || !canLeaveList()) {
      throw site.createRefusal(
          ("node %s may hold the only complete copy, because another node is lost too, or has an empty, old or"
                  + " damaged disk. Start it. If its disk is lost too, run restore-site")
              .formatted(nodeId));
    }
    return site.getNodes().findNode(nodeId).isEmpty()
        ? new Done()
        : createLogStep(
            removeFromList().applyTo(site.record()),
            "removed lost node "
                + nodeId
                + ", but no other disk is known to be complete; if the site still waits, run restore-site");
  }

  private boolean canLeaveList() {
    return site.getNodes().listNodeIds().stream().filter(id -> !id.equals(nodeId)).count() >= 2;
  }

  private SiteNodes removeFromList() {
    return SiteNodes.fromList(
        site.status().site(),
        site.getNodes().listNodes().stream().filter(node -> !node.getId().equals(nodeId)).toList());
  }

  private CopyStatus requireRunning(NodeEndpoint node) {
    return site.streamRunningReports(node)
        .findFirst()
        .orElseThrow(() ->
            site.createRefusal(
                "node %s at %s is not running; start it first"
                    .formatted(node.getId(), node.getHost())));
  }

  private BordermineException createRunningRefusal(SiteMember member) {
    return site.createRefusal(
        "the machine of node %s at %s was heard in the last 5 s; stop its process, and repeat the command"
            .formatted(nodeId, member.getNode().getHost()));
  }

  /** Returns the error for a site that has made no progress. */
  public BordermineException createTimeoutRefusal() {
    String problems =
        site.streamRunningReports()
            .filter(report -> !report.getProblem().isEmpty())
            .map(report -> report.getNode() + ": " + report.getProblem())
            .collect(Collectors.joining("; "));
    return site.createRefusal(
        ("site %s has not moved the copy of node %s. If that node's disk"
                + " fails, stop it and repeat the command (%s)")
            .formatted(
                site.status().site(),
                nodeId,
                problems.isEmpty() ? "no node reports a problem" : problems));
  }

  private String describeMissingSpare() {
    return "site " + site.status().site() + " has no running spare; name a replacement";
  }

  private static String describeReplacement(NodeEndpoint node) {
    return " by " + node.getId() + " at " + node.getUrl();
  }

  private Step createLogStep(SiteRecord.Builder next, String summary) {
    return new Log(site.createChange(next, summary));
  }
}
