package io.bordermine.coordinator.routing;

import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.CopyStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The last heartbeat of each machine of one site. Confined to the event loop. */
public final class SiteCopies {
  /** A replaced machine may still run, with the node id of its successor. */
  private static final Comparator<CopyStatus> ORDER =
      Comparator.comparing(CopyStatus::getNode).thenComparingLong(CopyStatus::getMemberId);

  /** No reader takes a shorter gap between heartbeats for a silence. */
  private static final Duration MIN_SILENCE = Uplink.HEARTBEAT_INTERVAL.multipliedBy(2);

  private List<SiteCopy> copies = List.of();
  private long revision;

  /** Returns the copies that have ever connected, ordered by node id. */
  public List<SiteCopy> getCopies() {
    return copies;
  }

  /** Returns a number that changes with a status, a closed link, and the end of a silence. */
  public long getRevision() {
    return revision;
  }

  void recordClosedLink() {
    revision++;
  }

  /** Returns the last heartbeat of the machine that has sent {@code status}. */
  @Nullable SiteCopy findCopy(CopyStatus status) {
    for (SiteCopy copy : copies) {
      if (ORDER.compare(copy.status(), status) == 0) {
        return copy;
      }
    }
    return null;
  }

  /** Records a heartbeat that repeats the status of {@code copy}. */
  void recordContact(SiteCopy copy, long nowNanos) {
    if (nowNanos - copy.contactNanos().getAndSet(nowNanos) > MIN_SILENCE.toNanos()) {
      revision++;
    }
  }

  void putCopy(SiteCopy copy) {
    List<SiteCopy> updated = new ArrayList<>(copies);
    updated.removeIf(other -> ORDER.compare(other.status(), copy.status()) == 0);
    updated.add(copy);
    updated.sort(Comparator.comparing(SiteCopy::status, ORDER));
    copies = List.copyOf(updated);
    revision++;
  }
}
