package io.bordermine.coordinator.engine.prediction;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;

/** Divides sites into groups with similar demand and about equal numbers of baskets. */
final class Strata {
  /**
   * A site leaves its stratum for one whose center has a squared distance this many times lower.
   */
  private static final int MAX_DISTANCE_RATIO = 3;

  private Strata() {}

  /** A site with the sketch of its item supports. All sketches have the same length. */
  record Member(int site, long basketCount, long[] sketch) {
    double computeSquaredDistance(Member other) {
      long sum = 0;
      for (int index = 0; index < sketch.length; index++) {
        long difference = sketch[index] - other.sketch[index];
        sum += difference * difference;
      }
      return (double) sum;
    }
  }

  /** Returns at most {@code maxCount} strata, each ordered by the distance from its center. */
  static List<List<Member>> divideSites(List<Member> members, int maxCount) {
    if (members.size() <= maxCount) {
      return members.stream().map(List::of).toList();
    }
    List<List<Member>> sections = splitPath(findPath(members), maxCount);
    Map<Member, List<Member>> strataByCenter = new LinkedHashMap<>();
    sections.forEach(section -> strataByCenter.put(getCenter(section), new ArrayList<>()));
    for (List<Member> section : sections) {
      for (Member member : section) {
        // A section can span the boundary between two regions.
        Member nearest = findNearest(strataByCenter.keySet(), member);
        boolean isDissimilar =
            member.computeSquaredDistance(getCenter(section))
                > MAX_DISTANCE_RATIO * member.computeSquaredDistance(nearest);
        requireNonNull(strataByCenter.get(isDissimilar ? nearest : getCenter(section))).add(member);
      }
    }
    strataByCenter.forEach((center, stratum) ->
        stratum.sort(Comparator.comparingDouble(center::computeSquaredDistance)));
    return List.copyOf(strataByCenter.values());
  }

  static long countBaskets(List<Member> members) {
    return members.stream().mapToLong(Member::basketCount).sum();
  }

  /** Orders the members so that similar ones are adjacent. */
  private static List<Member> findPath(List<Member> members) {
    SequencedSet<Member> remaining = new LinkedHashSet<>(members);
    List<Member> path = new ArrayList<>(List.of(remaining.removeFirst()));
    while (!remaining.isEmpty()) {
      path.add(findNearest(remaining, path.getLast()));
      remaining.remove(path.getLast());
    }
    return path;
  }

  private static List<List<Member>> splitPath(List<Member> path, int maxCount) {
    long totalCount = countBaskets(path);
    Map<Long, List<Member>> sections = new TreeMap<>();
    long precedingCount = 0;
    for (Member member : path) {
      long section = (precedingCount + member.basketCount() / 2) * maxCount / totalCount;
      sections.computeIfAbsent(section, _ -> new ArrayList<>()).add(member);
      precedingCount += member.basketCount();
    }
    return List.copyOf(sections.values());
  }

  private static Member getCenter(List<Member> section) {
    return section.get(section.size() / 2);
  }

  private static Member findNearest(Collection<Member> members, Member origin) {
    return Collections.min(members, Comparator.comparingDouble(origin::computeSquaredDistance));
  }
}
