package io.bordermine.cli.follow;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The position of a file among the others. See journal/decisions/following-a-directory.md.
 *
 * @param modifiedTime by the clock of its producer
 * @param arrivalTime when the command first saw it, by the command's clock; equal for files that
 *     arrived together
 * @param origin the version to which those times belong
 * @param ownOrder the times of the current version, if those of another one are inherited
 */
public record FileOrder(
    Instant modifiedTime, Instant arrivalTime, Origin origin, @Nullable FileOrder ownOrder) {
  /** The version of a file that has set its position. */
  public enum Origin {
    OWN,
    /** A shorter version of the same file. */
    BEFORE_GROWTH,
    /** A rejected file, of which this one may be a repair. */
    REJECTED_FILE
  }

  static FileOrder of(Instant modifiedTime, Instant arrivalTime) {
    return new FileOrder(modifiedTime, arrivalTime, Origin.OWN, null);
  }

  /** Returns the latest position that the content of the current version may have. */
  FileOrder findLatestOrder() {
    return ownOrder == null ? this : ownOrder;
  }

  FileOrder withOwnOrder(FileOrder order) {
    return new FileOrder(modifiedTime, arrivalTime, origin, order);
  }

  /** Returns the order time. No file was written after its arrival. */
  public Instant getTime() {
    return isClockAhead() ? arrivalTime : modifiedTime;
  }

  boolean isClockAhead() {
    return modifiedTime.isAfter(arrivalTime);
  }

  /** Two modification times in the future are taken for those of one clock. */
  boolean isAfter(FileOrder other) {
    return (isClockAhead() && other.isClockAhead())
        ? modifiedTime.isAfter(other.modifiedTime)
        : getTime().isAfter(other.getTime());
  }

  /**
   * Returns whether the arrivals contradict the order times. The file with the earlier time is then
   * either a late one, or a newer one from a slow clock.
   */
  boolean hasInvertedArrival(FileOrder other) {
    return (isAfter(other) && other.arrivalTime.isAfter(arrivalTime))
        || (other.isAfter(this) && arrivalTime.isAfter(other.arrivalTime));
  }

  /** Returns the position of a later version. A position that was a guess remains one. */
  FileOrder inheritAs(Origin newOrigin) {
    if (origin == Origin.REJECTED_FILE) {
      return this;
    }
    // The rejected file may be moved back, and is older than its repair in any case.
    Instant time = modifiedTime.plusNanos(newOrigin == Origin.REJECTED_FILE ? 1 : 0);
    return new FileOrder(time, arrivalTime, newOrigin, null);
  }
}
