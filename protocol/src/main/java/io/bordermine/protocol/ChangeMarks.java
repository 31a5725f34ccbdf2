package io.bordermine.protocol;

import io.bordermine.protocol.wire.ChangeMark;
import java.util.Comparator;

/** Operations on the marks of the coordinators' changes. */
public final class ChangeMarks {
  public static final Comparator<ChangeMark> BY_NUMBER =
      Comparator.comparingLong(ChangeMark::getNumber);

  private ChangeMarks() {}

  /** Returns the fields that identify {@code mark}. */
  public static ChangeMark getId(ChangeMark mark) {
    return ChangeMark.newBuilder()
        .setLeadershipId(mark.getLeadershipId())
        .setNumber(mark.getNumber())
        .build();
  }
}
