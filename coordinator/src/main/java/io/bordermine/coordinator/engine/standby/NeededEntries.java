package io.bordermine.coordinator.engine.standby;

import io.bordermine.coordinator.engine.storage.LogEntry;
import io.bordermine.protocol.wire.LogRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The entries of a whole log that no later checkpoint supersedes. They are a small part of it, and
 * a replay of them leads to the same tiers. Calls must not overlap.
 */
final class NeededEntries {
  private final Deque<LogEntry> entries = new ArrayDeque<>();
  private final Map<Long, TierScan> scansByTier = new HashMap<>();
  private long scannedCount;

  private static final class TierScan {
    final Set<Long> checkpointManifestOffsets = new HashSet<>();
    final Set<String> advancedSites = new HashSet<>();
    boolean hasCheckpoint;

    boolean needsEntry(LogEntry entry) {
      LogRecord header = entry.header();
      boolean isNeeded = !hasCheckpoint;
      switch (header.getBodyCase()) {
        // The last reply of a site names the copy that has its counts.
        case ADVANCE -> isNeeded |= advancedSites.add(header.getAdvance().getTarget().getSite());
        case FORECAST, LIVE_TIERS -> isNeeded = true;
        case CHECKPOINT ->
            checkpointManifestOffsets.add(header.getCheckpoint().getManifestOffset());
        case TIER -> hasCheckpoint |= checkpointManifestOffsets.contains(entry.chunk().offset());
        case CONTRIBUTION -> {}
        case BODY_NOT_SET -> isNeeded = false;
      }
      return isNeeded;
    }
  }

  /** Takes in a segment that precedes all those so far. */
  void prependSegment(List<LogEntry> segment) {
    scannedCount += segment.size();
    for (LogEntry entry : segment.reversed()) {
      if (scansByTier
          .computeIfAbsent(entry.header().getTierId(), _ -> new TierScan())
          .needsEntry(entry)) {
        entries.addFirst(entry);
      }
    }
  }

  long getScannedCount() {
    return scannedCount;
  }

  /** Removes and returns the first entries, at most {@code maxCount}. */
  List<LogEntry> takeEntries(int maxCount) {
    List<LogEntry> taken = new ArrayList<>();
    while (taken.size() < maxCount && !entries.isEmpty()) {
      taken.add(entries.removeFirst());
    }
    return taken;
  }
}
