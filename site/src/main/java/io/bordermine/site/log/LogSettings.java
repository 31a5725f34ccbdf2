package io.bordermine.site.log;

/**
 * Sizes in the log. Tests lower them to reach every path with little data.
 *
 * @param segmentBytes a segment is sealed when it reaches this size
 * @param groupBytes one sync or one replication message covers at most this, or a single record
 * @param minRetainedBytes the most recently expired batches are retained up to this size or a tenth
 *     of the window, whichever is larger
 */
public record LogSettings(int segmentBytes, int groupBytes, long minRetainedBytes) {
  public static final LogSettings DEFAULT = new LogSettings(8 << 20, 4 << 20, 32 << 20);
}
