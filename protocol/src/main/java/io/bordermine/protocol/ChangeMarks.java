package io.bordermine.protocol;

import io.bordermine.protocol.wire.ChangeMark;
import java.util.Comparator;
import java.util.stream.Stream;

/** Operations on the marks of the coordinators' changes. */
public final class ChangeMarks {
  public static final Comparator<ChangeMark> BY_NUMBER =
      Comparator.comparingLong(ChangeMark::getNumber);

  private ChangeMarks() {}

  /**
   * Returns whether {@code later} descends from {@code mark}. Numbers alone do not tell, because a
   * fork that began at an empty disk reuses them.
   */
  public static boolean isSuccessor(ChangeMark later, ChangeMark mark) {
    return later.getNumber() > mark.getNumber()
        && (!later.hasChecksums()
            || Stream.concat(Stream.of(later), later.getAncestorsList().stream())
                .anyMatch(ancestor ->
                    ancestor.getLeadershipId() == mark.getLeadershipId()
                        && ancestor.getNumber() >= mark.getNumber()));
  }

  /** Returns the fields that identify {@code mark}. */
  public static ChangeMark getId(ChangeMark mark) {
    return ChangeMark.newBuilder()
        .setLeadershipId(mark.getLeadershipId())
        .setNumber(mark.getNumber())
        .build();
  }
}
