package io.bordermine.site.log;

import java.time.Duration;

/**
 * Sizes in the log. Tests lower them to reach every path with little data.
 *
 * @param segmentBytes a segment is sealed when it reaches this size
 * @param groupBytes one sync or one replication message covers at most this, or a single record
 * @param minRetainedBytes the most recently expired batches are retained up to this size or a tenth
 *     of the window, whichever is larger
 * @param expiryHold for this time after their expiry, batches are retained up to eight times {@code
 *     minRetainedBytes} or half of the window, unless the disk is almost full
 * @param retention how long a node runs after a batch's expiry before it drops its records, and so
 *     its id
 * @param minRetainedRecords they are also kept for this many operations
 */
public record LogSettings(
    int segmentBytes,
    int groupBytes,
    long minRetainedBytes,
    Duration expiryHold,
    Duration retention,
    int minRetainedRecords) {
  /** The hold covers the six hours between an idle tier's refreshes, and a site's day offline. */
  public static final LogSettings DEFAULT =
      new LogSettings(8 << 20, 4 << 20, 32 << 20).withExpiryHold(Duration.ofDays(1));

  public LogSettings(int segmentBytes, int groupBytes, long minRetainedBytes) {
    this(segmentBytes, groupBytes, minRetainedBytes, Duration.ofDays(90), 4096);
  }

  public LogSettings(
      int segmentBytes,
      int groupBytes,
      long minRetainedBytes,
      Duration retention,
      int minRetainedRecords) {
    this(segmentBytes, groupBytes, minRetainedBytes, Duration.ZERO, retention, minRetainedRecords);
  }

  public LogSettings withExpiryHold(Duration hold) {
    return new LogSettings(
        segmentBytes, groupBytes, minRetainedBytes, hold, retention, minRetainedRecords);
  }
}
