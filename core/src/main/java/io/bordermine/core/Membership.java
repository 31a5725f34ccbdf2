package io.bordermine.core;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * The sites that answers cover, ordered by id.
 *
 * @param version increases with every change
 */
public record Membership(long version, List<Member> members) {
  public Membership {
    members = members.stream().sorted(Comparator.comparing(Member::site)).toList();
  }

  /** Returns the first membership of a new cluster. */
  public static Membership createInitial(Collection<String> sites) {
    return new Membership(
        1, sites.stream().map(site -> new Member(site, 1, 0, false, List.of())).toList());
  }

  public List<String> getSites() {
    return members.stream().map(Member::site).toList();
  }

  /**
   * One site.
   *
   * @param joinedVersion the membership version that added the site; a site that is restored to
   *     before its published sequence joins again as a new member
   * @param epoch increases when a copy is replaced or the site is restored; coordinators ignore
   *     copies with a lower epoch, except one that cannot store a frozen epoch
   * @param frozen whether {@code epoch} accepts no write, and has the copies of the previous epoch
   * @param nodes the ids of the primary, the replica and the spares; empty if any node may serve
   */
  public record Member(
      String site, long joinedVersion, long epoch, boolean frozen, List<String> nodes) {}
}
