package io.bordermine.site.partitions;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.log.index.LogIndex;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Issues fences, and remembers the recent requests that a late write must not undo. The log cannot
 * serve for that, because a skipped load or the expiry of an empty date has no record. A fence from
 * before this history is stale. Thread-safe.
 */
public final class FenceHistory {
  private static final int MAX_EVENT_COUNT = 1024;
  private static final long NO_LOAD_ID = 0;

  private final long issuer = ThreadLocalRandom.current().nextLong();

  /** The version of each event's last occurrence, in ascending order. */
  private final SequencedMap<Event, Long> versions = new LinkedHashMap<>();

  private final SequencedSet<Refusal> refusals = new LinkedHashSet<>();
  private final ConfirmedReceipts receipts = new ConfirmedReceipts();
  private long version;
  private long firstVersion;
  private long epoch;

  /** What a reply has promised about some dates. */
  enum Kind {
    /** Baskets that they had are gone. */
    REMOVAL,
    /** They have the request's baskets or voids, although it may have stored none. */
    CONFIRMATION,
    ADOPTION
  }

  private record Event(Kind kind, DayRange range, long loadId) {}

  private record Refusal(Fence fence, Object request) {}

  /** {@code index} must have every acknowledged write. Without a load, pass 0. */
  public synchronized Fence issueFence(LogIndex index, long loadId) {
    version++;
    return new Fence(
        issuer, version, index.getTail().sequence(), loadId == NO_LOAD_ID ? -version : loadId);
  }

  /** Another primary may have replied between two epochs. */
  public synchronized void observeEpoch(long currentEpoch) {
    if (currentEpoch != epoch) {
      epoch = currentEpoch;
      firstVersion = ++version;
      versions.clear();
    }
  }

  synchronized void addEvent(Kind kind, DayRange range, @Nullable Fence fence) {
    putEvent(kind, range, fence);
    if (kind == Kind.CONFIRMATION) {
      receipts.addUnknownReceipts(version);
    }
  }

  /** Adds a confirmation that concerns no receipt but those of {@code hashes}. */
  synchronized void addConfirmation(
      DayRange range, @Nullable Fence fence, @Nullable BasketHashes hashes) {
    putEvent(Kind.CONFIRMATION, range, fence);
    receipts.addReceipts(version, range, fence == null ? NO_LOAD_ID : fence.loadId(), hashes);
  }

  private void putEvent(Kind kind, DayRange range, @Nullable Fence fence) {
    versions.putLast(
        new Event(kind, range, fence == null ? NO_LOAD_ID : fence.loadId()), ++version);
    if (versions.size() > MAX_EVENT_COUNT) {
      firstVersion = Math.max(firstVersion, versions.pollFirstEntry().getValue());
    }
  }

  synchronized void addRefusal(Fence fence, Object request) {
    if (fence.issuer() == issuer) {
      refusals.add(new Refusal(fence, request));
    }
    if (refusals.size() > MAX_EVENT_COUNT) {
      // A client may send any version, so the limit is this history's own.
      long refusedVersion = Math.min(version, refusals.removeFirst().fence.version());
      firstVersion = Math.max(firstVersion, refusedVersion + 1);
    }
  }

  synchronized void checkNoRefusal(Fence fence, Object request) {
    if (refusals.contains(new Refusal(fence, request))) {
      throw createStaleError("an earlier attempt with this fence was refused");
    }
  }

  /** Throws unless this history has all events since {@code fence}. */
  synchronized void checkIssued(Fence fence) {
    if (fence.issuer() != issuer || fence.version() < firstVersion) {
      throw createStaleError("the fence is too old, or is from another primary");
    }
  }

  /** Throws if another client has caused such an event in {@code range} since {@code fence}. */
  synchronized void checkNoEvent(Fence fence, Kind kind, DayRange range) {
    if (hasEvent(fence, kind, range)) {
      throw createConflictError();
    }
  }

  /** Throws if another client may have confirmed other items for a receipt of {@code request}. */
  synchronized void checkReceipts(Fence fence, int epochDay, BasketHashes request) {
    if (hasEvent(fence, Kind.CONFIRMATION, DayRange.of(epochDay))
        && receipts.mayContradict(fence, epochDay, request)) {
      throw createConflictError();
    }
  }

  synchronized boolean hasEvent(Fence fence, Kind kind, DayRange range) {
    checkIssued(fence);
    return versions.reversed().entrySet().stream()
        .takeWhile(entry -> entry.getValue() > fence.version())
        .map(Map.Entry::getKey)
        .anyMatch(event ->
            event.kind == kind
                && event.loadId != fence.loadId()
                && event.range.firstDay() <= range.lastDay()
                && range.firstDay() <= event.range.lastDay());
  }

  static BordermineException createConflictError() {
    return createStaleError("the request could undo a write that is later than its fence");
  }

  private static BordermineException createStaleError(String reason) {
    return new BordermineException(
        ErrorCode.STALE_FENCE, reason + "; it changed nothing, so repeat it with a new fence");
  }
}
