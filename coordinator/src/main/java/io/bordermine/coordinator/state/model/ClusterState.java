package io.bordermine.coordinator.state.model;

import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Membership;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.protocol.wire.SiteDirective;
import io.bordermine.protocol.wire.SiteEpoch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The immutable result of applying a prefix of the state log. */
public final class ClusterState {
  public static final ClusterState EMPTY =
      new ClusterState(
          new Members(new Membership(0, List.of()), List.of(), List.of(), Map.of(), List.of()),
          new SitePosition[0],
          Set.of(),
          LeadershipHistory.EMPTY,
          DocumentSet.EMPTY,
          ChangeHistory.EMPTY);

  private final Members members;
  private final SitePosition[] positions;
  private final Set<String> uncertainSites;
  private final LeadershipHistory leaderships;
  private final DocumentSet documents;
  private final ChangeHistory changes;

  /**
   * The part that a publish does not change. {@code indexes} refers to {@code sites}, and to their
   * {@code directives}, which lack the position.
   */
  private record Members(
      Membership membership,
      List<SiteRecord> sites,
      List<SiteDirective> directives,
      Map<String, Integer> indexes,
      List<MembershipEvent> events) {}

  private ClusterState(
      Members members,
      SitePosition[] positions,
      Set<String> uncertainSites,
      LeadershipHistory leaderships,
      DocumentSet documents,
      ChangeHistory changes) {
    this.changes = changes;
    this.leaderships = leaderships;
    this.members = members;
    this.positions = positions;
    this.uncertainSites = uncertainSites;
    this.documents = documents;
  }

  public boolean isInitialized() {
    return !members.events.isEmpty();
  }

  public Membership getMembership() {
    return members.membership;
  }

  /** Returns the members, ordered by site id. */
  public List<SiteRecord> getSites() {
    return members.sites;
  }

  public Optional<SiteRecord> findSite(String site) {
    return Optional.ofNullable(members.indexes.get(site)).map(members.sites::get);
  }

  /** Returns what the log holds for the nodes of a member. */
  public Optional<SiteAssignment> findAssignment(String site) {
    return Optional.ofNullable(members.indexes.get(site))
        .map(index ->
            SiteAssignment.newBuilder()
                .setSite(site)
                .setDirective(
                    members.directives.get(index).toBuilder()
                        .setKnownPosition(Positions.encode(positions[index])))
                .build());
  }

  private static SiteDirective createDirective(SiteRecord record) {
    return SiteDirective.newBuilder()
        .setKnownEpoch(getLoggedEpoch(record))
        .addAllEndedMemberships(record.getEndedMembershipsList())
        .addAllNodes(SiteNodes.fromRecord(record).listNodes())
        .build();
  }

  public static SiteEpoch getLoggedEpoch(SiteRecord record) {
    return record.hasKnownEpoch()
        ? record.getKnownEpoch()
        : SiteNodes.fromRecord(record).createSeedEpoch();
  }

  public SiteRecord getSite(String site) {
    return findSite(site)
        .orElseThrow(() ->
            new BordermineException(ErrorCode.NOT_FOUND, "site " + site + " is not a member"));
  }

  public Optional<MembershipEvent> findRetirement(String site) {
    return members.events.reversed().stream()
        .filter(event -> event.hasRetiredPair() && event.getSite().equals(site))
        .findFirst();
  }

  public boolean isRetired(String site) {
    return findSite(site).isEmpty() && findRetirement(site).isPresent();
  }

  /** Returns those of {@code sites} that have never been members. */
  public List<SiteNodes> listUnknownSites(List<SiteNodes> sites) {
    return sites.stream()
        .filter(nodes -> findSite(nodes.site()).isEmpty() && findRetirement(nodes.site()).isEmpty())
        .toList();
  }

  public List<MembershipEvent> getEvents() {
    return members.events;
  }

  public LeadershipHistory getLeaderships() {
    return leaderships;
  }

  public ChangeHistory getChanges() {
    return changes;
  }

  public DocumentSet getDocuments() {
    return documents;
  }

  /** Returns the sites, retired or not, that may have been published at a higher position. */
  public Set<String> getUncertainSites() {
    return uncertainSites;
  }

  /** Returns the ids of the members and of the retired sites. */
  public Stream<String> streamKnownSites() {
    return Stream.concat(
            getMembership().getSites().stream(),
            members.events.stream()
                .filter(MembershipEvent::hasRetiredPair)
                .map(MembershipEvent::getSite))
        .distinct();
  }

  public Cut getPublishedCut() {
    Map<String, SitePosition> bySite = new HashMap<>();
    members.indexes.forEach((site, index) -> bySite.put(site, positions[index]));
    return new Cut(bySite);
  }

  /** Returns the change that merges {@code cuts} into the published cut: advanced sites only. */
  public StateChange.Builder createPublication(List<Cut> cuts) {
    SitePosition[] merged = positions.clone();
    for (Cut cut : cuts) {
      cut.positions()
          .forEach((site, position) -> {
            Integer index = members.indexes.get(site);
            if (index != null) {
              merged[index] = SitePosition.max(merged[index], position);
            }
          });
    }
    StateChange.Builder change = StateChange.newBuilder();
    for (int index = 0; index < merged.length; index++) {
      if (merged[index].sequence() > positions[index].sequence()) {
        change.addSiteIndexes(index).addPositions(Positions.encode(merged[index]));
      }
    }
    return change;
  }

  public StateChange toSnapshot() {
    StateChange.Builder snapshot =
        leaderships
            .toSnapshot()
            .mergeFrom(changes.toSnapshot())
            .addAllEvents(members.events)
            .addAllSites(members.sites)
            .addAllUncertainSites(uncertainSites)
            .setDocuments(documents.toSnapshot());
    for (int index = 0; index < positions.length; index++) {
      snapshot.addSiteIndexes(index).addPositions(Positions.encode(positions[index]));
    }
    return snapshot.build();
  }

  public ClusterState applyChange(StateChange change) {
    boolean membershipChanged = change.getEventsCount() > 0;
    Members nextMembers = membershipChanged ? changeMembers(change) : members;
    SitePosition[] nextPositions =
        membershipChanged
            ? nextMembers.sites.stream().map(this::getRetainedPosition).toArray(SitePosition[]::new)
            : positions.clone();
    for (int i = 0; i < change.getPositionsCount(); i++) {
      nextPositions[change.getSiteIndexes(i)] = Positions.decode(change.getPositions(i));
    }
    Set<String> nextUncertainSites = new TreeSet<>(uncertainSites);
    nextUncertainSites.addAll(change.getUncertainSitesList());
    change.getConfirmedSitesList().forEach(nextUncertainSites::remove);
    return new ClusterState(
        nextMembers,
        nextPositions,
        nextUncertainSites,
        leaderships.applyChange(change),
        documents.applyChange(change),
        changes.applyChange(change));
  }

  private SitePosition getRetainedPosition(SiteRecord site) {
    Integer index = members.indexes.get(site.getPair().getSite());
    return index != null && members.sites.get(index).getJoinedVersion() == site.getJoinedVersion()
        ? positions[index]
        : SitePosition.ORIGIN;
  }

  private Members changeMembers(StateChange change) {
    Map<String, SiteRecord> sites = new TreeMap<>();
    Stream.concat(members.sites.stream(), change.getSitesList().stream())
        .forEach(site -> sites.put(site.getPair().getSite(), site));
    change.getRetiredSitesList().forEach(sites::remove);
    List<MembershipEvent> events =
        Stream.concat(members.events.stream(), change.getEventsList().stream()).toList();

    Map<String, Integer> indexes = new HashMap<>();
    List<Membership.Member> memberList = new ArrayList<>();
    sites.forEach((id, site) -> {
      indexes.put(id, memberList.size());
      memberList.add(new Membership.Member(id, site.getJoinedVersion()));
    });
    return new Members(
        new Membership(events.getLast().getVersion(), memberList),
        List.copyOf(sites.values()),
        sites.values().stream().map(ClusterState::createDirective).toList(),
        indexes,
        events);
  }
}
