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
    return new Membership(1, sites.stream().map(site -> new Member(site, 1)).toList());
  }

  public List<String> getSites() {
    return members.stream().map(Member::site).toList();
  }

  /**
   * One site.
   *
   * @param joinedVersion the membership version that added the site; a site that is restored to
   *     before its published sequence joins again as a new member
   */
  public record Member(String site, long joinedVersion) {}
}
