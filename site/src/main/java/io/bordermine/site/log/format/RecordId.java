package io.bordermine.site.log.format;

import io.bordermine.core.SitePosition;

/** Identifies a record and, through its chain hash, every record before it. */
public record RecordId(long sequence, long chainHash) {
  public static final RecordId ORIGIN = of(SitePosition.ORIGIN);

  public static RecordId of(SitePosition position) {
    return new RecordId(position.sequence(), position.chainHash());
  }

  /** Returns the id with the higher sequence, or {@code first} if they have the same. */
  public static RecordId selectLater(RecordId first, RecordId second) {
    return second.sequence > first.sequence ? second : first;
  }
}
