package io.bordermine.coordinator.engine.sites;

import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.coordinator.SiteEpochs;
import io.bordermine.coordinator.routing.ChildRegistry;
import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.core.Cut;
import io.bordermine.core.Membership;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.protocol.wire.SiteDirective;
import io.bordermine.runtime.EventLoop;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** The current membership, and which of its sites have changed. */
public final class SiteDirectory {
  private final EventLoop loop;
  private final ChildRegistry children;

  private final ClusterStateStore store;
  private final Set<Site> changedSites = new LinkedHashSet<>();

  /** The unreachable sites, and whether each can still count. */
  private final Map<Site, Boolean> unreachableSites = new LinkedHashMap<>();

  /** Those of them whose counts may be from another history than their acknowledged writes. */
  private final Set<Site> divergentSites = new LinkedHashSet<>();

  private final Map<String, Site> joiningSites = new HashMap<>();
  private Membership membership = new Membership(0, List.of());
  private Map<String, Site> sitesByName = Map.of();
  private List<Site> sites = List.of();

  /** The sums of all verified positions. Each waiting query reads them in each pass. */
  private long insertedBaskets;

  private long expiredBaskets;

  public SiteDirectory(EventLoop loop, ChildRegistry children, ClusterStateStore store) {
    this.loop = loop;
    this.children = children;

    this.store = store;
  }

  /** Keeps the instance of each site that has stayed a member. */
  public void updateMembership(ClusterStateStore.LeaderState state) {
    Map<String, Site> updated = new LinkedHashMap<>();
    for (Membership.Member member : state.membership().members()) {
      SiteDirective logged =
          store
              .findAssignment(member.site())
              .map(SiteAssignment::getDirective)
              .orElse(SiteDirective.getDefaultInstance());
      Site site =
          findSite(member.site(), member.joinedVersion())
              .or(() -> takeJoiningSite(member.site(), logged))
              .orElseGet(() -> new Site(loop, children, member, logged, this::onVerified));
      site.updateMember(member, logged);
      site.acceptVerified(state.published().getPosition(member.site()), 0);
      updated.put(member.site(), site);
    }
    membership = state.membership();
    sitesByName = updated;
    sites = List.copyOf(updated.values());
    insertedBaskets = sumPositions(sites, SitePosition::insertedBaskets);
    expiredBaskets = sumPositions(sites, SitePosition::expiredBaskets);
    unreachableSites.keySet().retainAll(Set.copyOf(sites));
    divergentSites.clear();
    sites.forEach(this::updateReachability);
  }

  /** Returns an instance that can be asked now, and that becomes the member if the site joins. */
  public Site addJoiningSite(SiteAssignment assignment) {
    SiteDirective directive = assignment.getDirective();
    var member = new Membership.Member(assignment.getSite(), 0);
    Site site = new Site(loop, children, member, directive, this::onVerified);
    site.acceptVerified(Positions.decode(directive.getKnownPosition()), 0);
    joiningSites.put(site.getName(), site);
    return site;
  }

  /** Returns false if {@code site} has become a member. */
  public boolean removeJoiningSite(Site site) {
    return joiningSites.remove(site.getName(), site);
  }

  private Optional<Site> takeJoiningSite(String name, SiteDirective logged) {
    return Optional.ofNullable(joiningSites.get(name))
        .filter(site -> site.continuesFrom(logged) && removeJoiningSite(site));
  }

  private void onVerified(Site site, SitePosition previous) {
    changedSites.add(site);
    if (site.equals(sitesByName.get(site.getName()))) {
      insertedBaskets += site.getVerifiedPosition().insertedBaskets() - previous.insertedBaskets();
      expiredBaskets += site.getVerifiedPosition().expiredBaskets() - previous.expiredBaskets();
    }
  }

  /** Finds the sites that have fallen silent. That raises no event, so call it regularly. */
  public void checkSilence() {
    long now = loop.nanoTime();
    joiningSites.values().forEach(site -> site.checkSilence(now));
    for (Site site : sites) {
      site.checkSilence(now);
      updateReachability(site);
    }
  }

  /** Records whether {@code site} is reachable. */
  public void updateReachability(Site site) {
    Boolean previous = unreachableSites.get(site);
    if (site.isUnreachable() && mayReuseSequence(site)) {
      divergentSites.add(site);
    } else if (previous != null) {
      divergentSites.remove(site);
    }
    if (!Objects.equals(
        previous,
        unreachableSites.compute(site, (_, _) -> site.isUnreachable() ? site.canCount() : null))) {
      changedSites.add(site);
    }
  }

  /** A former copy may lack records of a later epoch, so only the current ones count. */
  private static boolean mayReuseSequence(Site site) {
    for (SiteCopy copy : site.getCopies()) {
      if (copy.status().getMayReuseSequence()
          && !site.isReplaced(copy.status())
          && SiteEpochs.listCopies(site.getKnownEpoch()).stream()
              .anyMatch(member -> SiteEpochs.isFromMember(copy.status(), member))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the sites whose verified position or reachability has changed since the last call. */
  public List<Site> takeChangedSites() {
    // A heartbeat that ends a silence raises no event either.
    List.copyOf(unreachableSites.keySet()).forEach(this::updateReachability);
    List<Site> changed = List.copyOf(changedSites);
    changedSites.clear();
    return changed;
  }

  /** Returns the unreachable ones of {@code members}, which are ordered by id. */
  public List<Site> selectUnreachableSites(List<Site> members) {
    if (members.size() < sites.size()) {
      return members.stream().filter(Site::isUnreachable).toList();
    }
    return unreachableSites.keySet().stream()
        .filter(Site::isUnreachable)
        .sorted(Comparator.comparing(Site::getName))
        .toList();
  }

  /** Returns one of {@code members} that no answer may hold at its counted position. */
  public Optional<Site> findDivergentSite(List<Site> members) {
    return divergentSites.stream().filter(members::contains).findFirst();
  }

  public Membership getMembership() {
    return membership;
  }

  /** Returns the members, ordered by id. */
  public List<Site> getSites() {
    return sites;
  }

  /** Returns the members among {@code names}, or all members if it is empty. */
  public List<Site> selectSites(Set<String> names) {
    return names.isEmpty()
        ? sites
        : sites.stream().filter(site -> names.contains(site.getName())).toList();
  }

  public Optional<Site> findSite(String name) {
    return Optional.ofNullable(sitesByName.get(name));
  }

  public Optional<Site> findSite(String name, long joinedVersion) {
    return findSite(name).filter(site -> site.getMember().joinedVersion() == joinedVersion);
  }

  /** Returns whether the heartbeats report over 1% more changes than probes have verified. */
  public boolean hasUnverifiedLoad() {
    return sites.stream()
            .mapToLong(site ->
                site.getLatestPosition().countChangesSince(site.getVerified().getPosition()))
            .sum()
        > countVerifiedBaskets(sites) / 100;
  }

  public static List<String> listNames(List<Site> sites, Predicate<Site> filter) {
    return sites.stream().filter(filter).map(Site::getName).toList();
  }

  public static Cut createCut(List<Site> sites, Function<Site, SitePosition> positions) {
    return Cut.ofSites(sites, Site::getName, positions);
  }

  /** Returns the verified baskets of the members among {@code names}, or of all if it is empty. */
  public long countVerifiedBaskets(Set<String> names) {
    return names.isEmpty()
        ? insertedBaskets - expiredBaskets
        : countVerifiedBaskets(selectSites(names));
  }

  /** Returns the baskets that those members have ever expired. */
  public long countExpiredBaskets(Set<String> names) {
    return names.isEmpty()
        ? expiredBaskets
        : sumPositions(selectSites(names), SitePosition::expiredBaskets);
  }

  public static long countVerifiedBaskets(List<Site> sites) {
    return sumPositions(sites, SitePosition::getBasketCount);
  }

  private static long sumPositions(List<Site> sites, ToLongFunction<SitePosition> getter) {
    return sites.stream()
        .mapToLong(site -> getter.applyAsLong(site.getVerified().getPosition()))
        .sum();
  }
}
