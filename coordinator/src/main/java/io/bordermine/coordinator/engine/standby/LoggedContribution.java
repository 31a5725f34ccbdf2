package io.bordermine.coordinator.engine.standby;

import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.protocol.wire.StoredContribution;

/** A contribution as the reply log describes it. {@code vector} replaces that of {@code stored}. */
public record LoggedContribution(StoredContribution stored, SiteVector vector) {
  static final LoggedContribution NONE =
      new LoggedContribution(StoredContribution.getDefaultInstance(), SiteVector.EMPTY);

  static LoggedContribution decode(StoredContribution stored) {
    return new LoggedContribution(
        stored.toBuilder().clearVector().build(), SiteVector.decode(stored.getVector()));
  }

  /** Returns whether the tier's sums include this contribution. */
  boolean isSummed() {
    return stored.getPlanVersion() != 0 && stored.getOtherChain() == 0;
  }

  /** A report is a function of the site, the plan version and the position. */
  boolean addsSameAs(LoggedContribution other) {
    return (isSummed() && other.isSummed())
        ? stored.getJoinedVersion() == other.stored.getJoinedVersion()
            && stored.getPlanVersion() == other.stored.getPlanVersion()
            && stored.getPosition().equals(other.stored.getPosition())
        : isSummed() == other.isSummed();
  }
}
