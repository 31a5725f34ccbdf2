package io.bordermine.site.log;

import java.time.Duration;

/**
 * Sizes in the log. Tests lower them to reach every path with little data.
 *
 * @param segmentBytes a segment is sealed when it reaches this size
 * @param groupBytes one sync or one replication message covers at most this, or a single record
 * @param minRetainedBytes the most recently expired batches are retained up to this size or a tenth
 *     of the window, whichever is larger
 * @param retention how long a node runs after a batch's expiry before it drops its records, and so
 *     its id
 * @param minRetainedRecords they are also kept for this many operations
 */
public record LogSettings(
    int segmentBytes,
    int groupBytes,
    long minRetainedBytes,
    Duration retention,
    int minRetainedRecords) {
  public static final LogSettings DEFAULT = new LogSettings(8 << 20, 4 << 20, 32 << 20);

  public LogSettings(int segmentBytes, int groupBytes, long minRetainedBytes) {
    this(segmentBytes, groupBytes, minRetainedBytes, Duration.ofDays(90), 4096);
  }
}
