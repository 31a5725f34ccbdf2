package io.bordermine.site.log.index;

import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.format.RecordId;
import java.util.OptionalInt;

/** Tells from a log's committed headers whether its site is still fed. Thread-safe. */
public final class FeedState {
  private final LogIndex index;
  private RecordId scanned = RecordId.ORIGIN;
  private long lastInsertMillis;

  public FeedState(LogIndex index) {
    this.index = index;
  }

  /** Returns when a client last inserted a basket, or 0 if no such record is in the log. */
  public long getLastInsertMillis() {
    synchronized (index) {
      RecordId committed = index.getCommitted();
      if (!index.containsRecord(scanned) || scanned.sequence() > committed.sequence()) {
        // A restore has abandoned that history.
        scanned = RecordId.ORIGIN;
        lastInsertMillis = 0;
      }
      if (index.isComplete()) {
        long firstSequence = Math.max(scanned.sequence(), index.getBase().getSequence()) + 1;
        for (long sequence = committed.sequence(); sequence >= firstSequence; sequence--) {
          RecordHeader header = index.getHeader(sequence);
          if (header.isInsert()
              && header.getFirstSequence() == sequence
              && header.summary().basketCount() > 0) {
            lastInsertMillis = header.stamp().timeMillis();
            break;
          }
        }
        scanned = committed;
      }
      return lastInsertMillis;
    }
  }

  /** Returns the highest epoch day with baskets in the window. Claims and adoptions have none. */
  public OptionalInt findLastDay() {
    long day = index.findPreviousLiveDay(RecordHeader.UNDATED);
    while (day != Long.MIN_VALUE && !index.hasCommittedBaskets((int) day)) {
      day = index.findPreviousLiveDay(day);
    }
    return day == Long.MIN_VALUE ? OptionalInt.empty() : OptionalInt.of((int) day);
  }
}
