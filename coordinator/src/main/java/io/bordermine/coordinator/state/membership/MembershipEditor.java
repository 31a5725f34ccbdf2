package io.bordermine.coordinator.state.membership;

import static io.bordermine.core.Validation.checkArgument;

import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Validates membership changes against {@code state} and turns them into log entries. A change that
 * has already been made gives an empty entry, so that a client can repeat a request.
 */
public record MembershipEditor(ClusterState state, long timeMillis) {
  /**
   * Returns the next change that the membership needs to include all configured sites and nodes.
   */
  public Optional<StateChange.Builder> findConfigurationChange(List<SiteNodes> configured) {
    List<SiteNodes> unknown = state.listUnknownSites(configured);
    return unknown.isEmpty()
        ? configured.stream().flatMap(nodes -> findSiteChange(nodes).stream()).findFirst()
        : Optional.of(addConfiguredSites(unknown));
  }

  private Optional<StateChange.Builder> findSiteChange(SiteNodes configured) {
    Optional<SiteRecord> record = state.findSite(configured.site());
    if (record.isEmpty()) {
      return state
          .findRetirement(configured.site())
          .map(retirement ->
              addRetiredSite(configured, retirement, "added again from the configuration"));
    }
    List<String> knownIds = SiteNodes.fromRecord(record.get()).listNodeIds();
    List<NodeEndpoint> spares =
        configured.listNodes().stream().filter(node -> !knownIds.contains(node.getId())).toList();
    return spares.isEmpty()
        ? Optional.empty()
        : Optional.of(
            updateSite(
                "replace",
                spares.stream()
                    .map(node -> "spare " + node.getId())
                    .collect(Collectors.joining(", ", "added ", " from the configuration")),
                record.get().toBuilder().addAllSpares(spares).build()));
  }

  private StateChange.Builder addConfiguredSites(List<SiteNodes> sites) {
    StateChange.Builder change =
        StateChange.newBuilder()
            .addEvents(
                state.isInitialized()
                    ? createEvent(
                        "add",
                        "",
                        "added "
                            + sites.stream().map(SiteNodes::site).toList()
                            + " from the configuration")
                    : createEvent(
                        "create", "", "created the cluster with " + sites.size() + " sites"))
            .addAllSites(sites.stream().map(site -> site.toRecord(getNextVersion(), 0)).toList());
    return markRepeatableAddition(change, sites.stream().map(SiteNodes::site).toList());
  }

  /** A lost disk may have added {@code sites} before, and published them. */
  private StateChange.Builder markRepeatableAddition(
      StateChange.Builder change, List<String> sites) {
    return state.getLeaderships().possiblyIncomplete()
        ? change.addAllUncertainSites(sites)
        : change;
  }

  public StateChange.Builder addSite(SiteNodes nodes) {
    String site = nodes.site();
    List<String> ids = nodes.listNodeIds();
    checkArgument(
        Set.copyOf(ids).size() == ids.size(), "the node ids " + ids + " are not distinct");
    Optional<SiteNodes> existing = state.findSite(site).map(SiteNodes::fromRecord);
    if (existing.isPresent()) {
      List<String> missingNodes =
          existing.get().listNodes().stream()
              .filter(node -> !nodes.listNodes().contains(node))
              .map(node -> node.getId() + " at " + node.getUrl())
              .toList();
      checkArgument(
          missingNodes.isEmpty(),
          "site %s is already a member, with other nodes: %s; `replace-node %1$s NODE --with NODE` moves a node, and `replace-node %1$s NODE` removes a lost spare"
              .formatted(site, missingNodes));
      return findSiteChange(nodes).orElseGet(StateChange::newBuilder);
    }
    Optional<MembershipEvent> retirement = state.findRetirement(site);
    if (retirement.isEmpty()) {
      return markRepeatableAddition(
          updateSite("add", "added", nodes.toRecord(getNextVersion(), 0)), List.of(site));
    }
    SiteAssignment retired = retirement.get().getRetiredAssignment();
    List<String> copyIds = List.of(retired.getPrimary().getId(), retired.getReplica().getId());
    checkArgument(
        ids.containsAll(copyIds),
        "site %s was retired with its copies on nodes %s; include both, or use a new site id"
            .formatted(site, copyIds));
    return addRetiredSite(nodes, retirement.get(), "added again");
  }

  /** Any other assignment could let an outdated or empty node overwrite the retired site's data. */
  private StateChange.Builder addRetiredSite(
      SiteNodes nodes, MembershipEvent retirement, String summary) {
    SiteAssignment former = retirement.getRetiredAssignment();
    SiteAssignment retired =
        former.toBuilder()
            .setPrimary(updatePorts(former.getPrimary(), nodes))
            .setReplica(updatePorts(former.getReplica(), nodes))
            .build();
    SiteRecord record =
        nodes
            .assignCopies(retired.getPrimary(), retired.getReplica())
            .toRecord(getNextVersion(), retired.getEpoch())
            .toBuilder()
            .setAssignment(retired)
            .build();
    StateChange.Builder change = updateSite("add", summary, record);
    if (!retirement.hasRetiredPosition()) {
      return change.addUncertainSites(nodes.site());
    }
    int siteIndex = -1 - Collections.binarySearch(state.getMembership().getSites(), nodes.site());
    return change.addSiteIndexes(siteIndex).addPositions(retirement.getRetiredPosition());
  }

  /** The former ports may have been reused. Another host is another disk, and needs a move. */
  private static NodeEndpoint updatePorts(NodeEndpoint former, SiteNodes requested) {
    return requested
        .findNode(former.getId())
        .filter(node -> node.getHost().equals(former.getHost()))
        .orElse(former);
  }

  public StateChange.Builder retireSite(String site) {
    if (state.findSite(site).isEmpty() && state.findRetirement(site).isPresent()) {
      return StateChange.newBuilder();
    }
    SiteAssignment assignment = state.getSite(site).getAssignment();
    checkArgument(state.getSites().size() > 1, "site " + site + " is the last member");
    return StateChange.newBuilder()
        .addEvents(
            createEvent(
                    "retire",
                    site,
                    site + ": retired at published sequence " + getPublishedSequence(site))
                .setRetiredAssignment(assignment)
                .setRetiredPosition(Positions.encode(state.getPublishedCut().getPosition(site))))
        .addRetiredSites(site);
  }

  public StateChange.Builder restoreSite(SiteRecord current, long epoch) {
    requireUnchanged(current);
    String site = current.getAssignment().getSite();
    SiteRecord.Builder next =
        SiteNodes.fromRecord(current).toRecord(getNextVersion(), epoch).toBuilder();
    next.getAssignmentBuilder().setAcceptedLossEpoch(epoch);
    return updateSite(
        "restore",
        "restored as a new member, discarding published sequence " + getPublishedSequence(site),
        next.build());
  }

  public StateChange.Builder reassignSite(SiteObservation.Reassignment change) {
    requireUnchanged(change.observed());
    return updateSite("replace", change.reason(), change.next());
  }

  private void requireUnchanged(SiteRecord observed) {
    String site = observed.getAssignment().getSite();
    if (!state.getSite(site).equals(observed)) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE, "the nodes of site " + site + " changed concurrently");
    }
  }

  private long getPublishedSequence(String site) {
    return state.getPublishedCut().getPosition(site).sequence();
  }

  private long getNextVersion() {
    return state.getMembership().version() + 1;
  }

  private StateChange.Builder updateSite(String type, String summary, SiteRecord record) {
    SiteAssignment assignment = record.getAssignment();
    String description =
        "%s: %s (epoch %d, primary %s, replica %s)"
            .formatted(
                assignment.getSite(),
                summary,
                assignment.getEpoch(),
                assignment.getPrimary().getId(),
                assignment.getReplica().getId());
    return StateChange.newBuilder()
        .addEvents(createEvent(type, assignment.getSite(), description))
        .addSites(record);
  }

  private MembershipEvent.Builder createEvent(String type, String site, String description) {
    return MembershipEvent.newBuilder()
        .setVersion(getNextVersion())
        .setTimeMillis(timeMillis)
        .setType(type)
        .setSite(site)
        .setDescription(description);
  }
}
