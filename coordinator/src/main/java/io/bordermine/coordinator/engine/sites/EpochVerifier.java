package io.bordermine.coordinator.engine.sites;

import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.core.Membership;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SiteAssignment;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Verifies, once per term, that no replacement of a site's copy was lost with a coordinator's disk.
 * Until then the site gets no assignment and answers no request, because a replaced node could give
 * an outdated answer or acknowledge writes together with an old disk.
 */
public final class EpochVerifier {
  private final RandomGenerator random;
  private final Function<String, Collection<SiteCopy>> copiesBySite;
  private Map<String, Inquiry> inquiries = new HashMap<>();

  /**
   * Sites of two nodes, which need an inquiry only if a node knows of a spare before any copy
   * serves.
   */
  private Map<String, Membership.Member> unreportedPairs = new HashMap<>();

  /** Each site's nodes when this term first had the site. */
  private final Map<String, List<String>> initialNodes = new HashMap<>();

  private Set<String> knownSites = Set.of();
  private boolean diskProven;

  /** Nodes echo the id, which tells their reports from heartbeats that an aggregator delayed. */
  private record Inquiry(long id, Membership.Member member) {}

  public EpochVerifier(
      RandomGenerator random, Function<String, Collection<SiteCopy>> copiesBySite) {
    this.random = random;
    this.copiesBySite = copiesBySite;
  }

  public void updateMembership(ClusterStateStore.LeaderState state) {
    Map<String, Inquiry> next = new HashMap<>();
    Map<String, Membership.Member> nextPairs = new HashMap<>();
    boolean reassessed = knownSites.isEmpty() || (state.diskProven() && !diskProven);
    for (Membership.Member member : state.membership().members()) {
      String site = member.site();
      initialNodes.putIfAbsent(site, List.copyOf(member.nodes()));
      boolean unverified =
          reassessed
              ? state.uncertainSites().contains(site)
              : inquiries.containsKey(site) || !knownSites.contains(site);
      // Two nodes can form no other pair.
      if (unverified && member.nodes().size() > 2) {
        next.put(site, new Inquiry(random.nextLong() | 1, member));
      } else if (member.nodes().size() <= 2
          && (unverified || (!reassessed && unreportedPairs.containsKey(site)))) {
        nextPairs.put(site, member);
      }
    }
    inquiries = next;
    unreportedPairs = nextPairs;
    diskProven = state.diskProven();
    knownSites = Set.copyOf(state.membership().getSites());
  }

  public void endTerm() {
    knownSites = Set.of();
    initialNodes.clear();
  }

  /** Returns what the nodes may be told: {@code assignment}, or an inquiry about its epoch. */
  public Optional<SiteAssignment> findAnnouncement(SiteAssignment assignment) {
    String site = assignment.getSite();
    Inquiry inquiry = findInquiry(site);
    if (inquiry == null || isVerified(site)) {
      // The store knows of an added site before this class does.
      return Optional.of(assignment).filter(_ -> knownSites.contains(site));
    }
    return Optional.of(
        SiteAssignment.newBuilder()
            .setSite(site)
            .setEpoch(inquiry.member.epoch())
            .setInquiryId(inquiry.id)
            .build());
  }

  private @Nullable Inquiry findInquiry(String site) {
    Membership.Member pair = unreportedPairs.get(site);
    if (pair != null && countPossibleNodes(pair) > 2) {
      unreportedPairs.remove(site);
      inquiries.put(site, new Inquiry(random.nextLong() | 1, pair));
    } else if (pair != null
        && copiesBySite.apply(site).stream().anyMatch(copy -> copy.status().hasCommitted())) {
      unreportedPairs.remove(site);
    }
    return inquiries.get(site);
  }

  /**
   * An old disk may lack a spare both in its membership and in its configuration. A report may
   * still count the nodes that this term has removed, and the last one of a former member does.
   */
  private int countPossibleNodes(Membership.Member member) {
    return copiesBySite.apply(member.site()).stream()
        .filter(copy -> copy.isConnected() || member.nodes().contains(copy.getNode()))
        .mapToInt(
            copy -> 2 + copy.status().getSpareCount() - countRemovedNodes(member, copy.status()))
        .reduce(member.nodes().size(), Math::max);
  }

  /** A node that was only exchanged for another leaves the count as it is. */
  private int countRemovedNodes(Membership.Member member, CopyStatus report) {
    List<String> initial = initialNodes.getOrDefault(member.site(), List.of());
    long namedCount =
        report.getMemberNodeIdsList().stream()
            .filter(node -> initial.contains(node) && !member.nodes().contains(node))
            .count();
    return Math.clamp(initial.size() - member.nodes().size(), 0, (int) namedCount);
  }

  boolean isVerified(String site) {
    Inquiry inquiry = findInquiry(site);
    if (inquiry != null && excludesLaterEpoch(inquiry)) {
      inquiries.remove(site);
      return true;
    }
    return inquiry == null;
  }

  /**
   * Both copies of a later epoch have stored it, and at most one of them has lost its disk. So it
   * suffices that all nodes deny it, or all but one if none of those can have forgotten it.
   */
  private boolean excludesLaterEpoch(Inquiry inquiry) {
    Membership.Member member = inquiry.member;
    List<CopyStatus> reports =
        copiesBySite.apply(member.site()).stream().map(SiteCopy::status).toList();
    if (reports.stream().anyMatch(report -> report.getEpoch() > member.epoch())) {
      return false;
    }
    int nodeCount = countPossibleNodes(member);
    boolean lacksSpare = nodeCount > member.nodes().size();
    List<CopyStatus> denials =
        reports.stream()
            .filter(report -> report.getInquiryId() == inquiry.id)
            .filter(report -> lacksSpare || member.nodes().contains(report.getNode()))
            .toList();
    return denials.size() >= nodeCount
        || denials.stream().filter(CopyStatus::getEpochConfirmed).count() >= nodeCount - 1;
  }
}
