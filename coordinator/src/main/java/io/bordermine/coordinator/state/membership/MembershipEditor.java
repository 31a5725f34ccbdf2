package io.bordermine.coordinator.state.membership;

import static io.bordermine.core.Validation.checkArgument;

import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.SitePair;
import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteEpoch;
import java.util.ArrayList;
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
        ? configured.stream().flatMap(nodes -> findSiteChange(nodes, false).stream()).findFirst()
        : Optional.of(addConfiguredSites(unknown));
  }

  /** Only an operator lists a node again whose membership has ended. */
  private Optional<StateChange.Builder> findSiteChange(
      SiteNodes configured, boolean listsEndedNodes) {
    Optional<SiteRecord> record = state.findSite(configured.site());
    if (record.isEmpty()) {
      // The site is retired. If that is outdated, other sites report the lost change.
      return Optional.empty();
    }
    List<String> knownIds = new ArrayList<>(SiteNodes.fromRecord(record.get()).listNodeIds());
    if (!listsEndedNodes) {
      record
          .get()
          .getEndedMembershipsList()
          .forEach(ended -> knownIds.add(ended.getMember().getNode().getId()));
    }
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
            .addAllSites(sites.stream().map(site -> site.toRecord(getNextVersion())).toList());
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
      return findSiteChange(nodes, true).orElseGet(StateChange::newBuilder);
    }
    Optional<MembershipEvent> retirement = state.findRetirement(site);
    if (retirement.isEmpty()) {
      return markRepeatableAddition(
          updateSite("add", "added", nodes.toRecord(getNextVersion())), List.of(site));
    }
    SitePair retired = retirement.get().getRetiredPair();
    List<String> copyIds = List.of(retired.getPrimary().getId(), retired.getReplica().getId());
    checkArgument(
        ids.containsAll(copyIds),
        "site %s was retired with its copies on nodes %s; include both, or use a new site id"
            .formatted(site, copyIds));
    return addRetiredSite(nodes, retirement.get());
  }

  /** The site keeps its history and its ended memberships, and gets the requested addresses. */
  private StateChange.Builder addRetiredSite(SiteNodes nodes, MembershipEvent retirement) {
    SitePair pair = retirement.getRetiredPair();
    SiteEpoch copies =
        new SiteNodes(nodes.site(), pair.getPrimary(), pair.getReplica(), List.of())
            .createSeedEpoch();
    SiteRecord.Builder record =
        nodes
            .withRoles(copies)
            .applyTo(retirement.getRetiredRecord())
            .setJoinedVersion(getNextVersion());
    record.getPairBuilder().setEpoch(pair.getEpoch());
    StateChange.Builder change = updateSite("add", "added again", record.build());
    if (!retirement.hasRetiredPosition()) {
      return change.addUncertainSites(nodes.site());
    }
    int siteIndex = -1 - Collections.binarySearch(state.getMembership().getSites(), nodes.site());
    return change.addSiteIndexes(siteIndex).addPositions(retirement.getRetiredPosition());
  }

  public StateChange.Builder retireSite(String site) {
    if (state.isRetired(site)) {
      return StateChange.newBuilder();
    }
    SiteRecord record = state.getSite(site);
    checkArgument(state.getSites().size() > 1, "site " + site + " is the last member");
    return StateChange.newBuilder()
        .addEvents(
            createEvent(
                    "retire",
                    site,
                    site + ": retired at published sequence " + getPublishedSequence(site))
                .setRetiredPair(SiteView.withRoles(record).getPair())
                .setRetiredRecord(record)
                .setRetiredPosition(Positions.encode(state.getPublishedCut().getPosition(site))))
        .addRetiredSites(site);
  }

  /** Logs {@code change}. With another history, the site is a new member without a position. */
  public StateChange.Builder changeSite(SiteChange change) {
    requireUnchanged(change.observed());
    if (change.next().getKnownEpoch().getHistoryId()
        == change.observed().getKnownEpoch().getHistoryId()) {
      return updateSite("replace", change.summary(), change.next());
    }
    long sequence = getPublishedSequence(change.observed().getPair().getSite());
    return updateSite(
        "restore",
        change.summary() + ", discarding published sequence " + sequence,
        change.next().toBuilder().setJoinedVersion(getNextVersion()).build());
  }

  private void requireUnchanged(SiteRecord observed) {
    String site = observed.getPair().getSite();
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
    SitePair pair = SiteView.withRoles(record).getPair();
    String description =
        "%s: %s (epoch %d, primary %s, replica %s)"
            .formatted(
                pair.getSite(),
                summary,
                pair.getEpoch(),
                pair.getPrimary().getId(),
                pair.getReplica().getId());
    return StateChange.newBuilder()
        .addEvents(createEvent(type, pair.getSite(), description))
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
