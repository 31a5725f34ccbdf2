package io.bordermine.site.log;

import io.bordermine.runtime.Disk;
import io.bordermine.site.log.files.StateFile;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.log.index.LogIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures by the monotonic clock how long this node has had the log's committed records. A
 * shutdown, a crash or an old or empty disk only lowers an age. Methods block; not thread-safe.
 */
final class RecordAges {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordAges.class);
  private static final int SAMPLE_BYTES = 3 * Long.BYTES;
  private static final Duration MAX_PERSIST_INTERVAL = Duration.ofMinutes(10);

  /** A record outlasts the retention by up to this fraction of it. */
  private static final int SAMPLES_PER_RETENTION = 128;

  private final StateFile file;
  private final LogIndex index;
  private final long retentionMillis;

  /** In log order. Only the first may have reached the retention. */
  private final List<Sample> samples = new ArrayList<>();

  private boolean loaded;
  private long persistedUptimeMillis;

  /** {@code record} was committed by this uptime, which may precede the boot. */
  private record Sample(RecordId record, long uptimeMillis) {}

  RecordAges(Disk disk, LogIndex index, Duration retention) {
    file = new StateFile(disk, "record-ages");
    this.index = index;
    retentionMillis = retention.toMillis();
  }

  /**
   * Advances the ages to {@code uptimeMillis}, and returns the last sequence that has reached the
   * retention, or 0.
   */
  long advanceAges(long uptimeMillis) {
    if (!loaded) {
      loadSamples(uptimeMillis);
    }
    // A restore may have replaced the log.
    samples.removeIf(sample -> !index.containsRecord(sample.record));
    while (samples.size() > 1 && uptimeMillis - samples.get(1).uptimeMillis >= retentionMillis) {
      samples.removeFirst();
    }
    long intervalMillis = retentionMillis / SAMPLES_PER_RETENTION;
    RecordId committed = index.getCommitted();
    if (committed.sequence() > 0
        && (samples.isEmpty()
            || (committed.sequence() > samples.getLast().record.sequence()
                && uptimeMillis - samples.getLast().uptimeMillis >= intervalMillis))) {
      samples.add(new Sample(committed, uptimeMillis));
    }
    if (samples.isEmpty()) {
      return 0;
    }
    if (uptimeMillis - persistedUptimeMillis
        >= Math.min(intervalMillis, MAX_PERSIST_INTERVAL.toMillis())) {
      storeSamples(uptimeMillis);
    }
    return uptimeMillis - samples.getFirst().uptimeMillis >= retentionMillis
        ? samples.getFirst().record.sequence()
        : 0;
  }

  private void loadSamples(long uptimeMillis) {
    loaded = true;
    persistedUptimeMillis = uptimeMillis;
    try {
      byte[] bytes = file.readContent();
      ByteBuffer content = ByteBuffer.wrap(bytes == null ? new byte[0] : bytes);
      while (content.remaining() >= SAMPLE_BYTES) {
        var record = new RecordId(content.getLong(), content.getLong());
        samples.add(new Sample(record, uptimeMillis - content.getLong()));
      }
    } catch (IOException e) {
      LOGGER.warn(
          "cannot read the ages of the log's records, which restart at 0: {}", e.toString());
    }
  }

  private void storeSamples(long uptimeMillis) {
    persistedUptimeMillis = uptimeMillis;
    ByteBuffer content = ByteBuffer.allocate(samples.size() * SAMPLE_BYTES);
    for (Sample sample : samples) {
      content.putLong(sample.record.sequence()).putLong(sample.record.chainHash());
      content.putLong(uptimeMillis - sample.uptimeMillis);
    }
    try {
      file.writeContent(content.array());
    } catch (IOException e) {
      LOGGER.warn("cannot store the ages of the log's records: {}", e.toString());
    }
  }
}
