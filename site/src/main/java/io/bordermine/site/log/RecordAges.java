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
 * shutdown, a crash or an old or empty disk only lowers an age.
 */
final class RecordAges {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordAges.class);
  private static final int SAMPLE_BYTES = 3 * Long.BYTES;
  private static final Duration MAX_PERSIST_INTERVAL = Duration.ofMinutes(10);

  /** A record outlasts the retention by up to this fraction of it. */
  private static final int INTERVALS_PER_RETENTION = 128;

  private final StateFile file;
  private final LogIndex index;
  private final long retentionMillis;
  private final long intervalMillis;

  /**
   * Oldest first: about two in each interval, and one more for each start. Guarded by this
   * instance.
   */
  private final List<Sample> samples = new ArrayList<>();

  private boolean loaded;
  private long persistedUptimeMillis;

  /** {@code record} was committed by this uptime, which may precede the boot. */
  private record Sample(RecordId record, long uptimeMillis) {}

  RecordAges(Disk disk, LogIndex index, Duration retention) {
    file = new StateFile(disk, "record-ages");
    this.index = index;
    retentionMillis = retention.toMillis();
    intervalMillis = retentionMillis / INTERVALS_PER_RETENTION;
  }

  /** Starts the age of the newly committed records. Any thread may call it; it does not block. */
  synchronized void observeCommit(long uptimeMillis) {
    RecordId committed = index.getCommitted();
    if (committed.sequence() == 0
        || (!samples.isEmpty() && samples.getLast().record.equals(committed))) {
      return;
    }
    if (samples.size() > 1
        && uptimeMillis - samples.get(samples.size() - 2).uptimeMillis < intervalMillis) {
      samples.removeLast();
    }
    samples.add(new Sample(committed, uptimeMillis));
  }

  /**
   * Advances the stored ages to {@code uptimeMillis}, and returns the last sequence that has
   * reached the retention, or 0. It blocks, and one thread calls it at a time.
   */
  long advanceAges(long uptimeMillis) {
    if (!loaded) {
      loaded = true;
      persistedUptimeMillis = uptimeMillis;
      loadSamples(uptimeMillis);
    }
    List<Sample> current = pruneSamples(uptimeMillis);
    if (current.isEmpty()) {
      return 0;
    }
    if (uptimeMillis - persistedUptimeMillis
        >= Math.min(intervalMillis, MAX_PERSIST_INTERVAL.toMillis())) {
      persistedUptimeMillis = uptimeMillis;
      storeSamples(current, uptimeMillis);
    }
    return isOld(current.getFirst(), uptimeMillis) ? current.getFirst().record.sequence() : 0;
  }

  /**
   * Returns a sequence up to which the records have at least {@code age}, or 0. It may be behind by
   * the interval between two samples.
   */
  synchronized long findLastOlderThan(Duration age, long uptimeMillis) {
    return age.isZero()
        ? index.getCommitted().sequence()
        : samples.stream()
            .filter(sample -> uptimeMillis - sample.uptimeMillis >= age.toMillis())
            .mapToLong(sample -> sample.record.sequence())
            .max()
            .orElse(0);
  }

  /** Returns the remaining samples, of which only the first may be old. */
  private synchronized List<Sample> pruneSamples(long uptimeMillis) {
    // A restore may have replaced the log.
    samples.removeIf(sample -> !index.containsRecord(sample.record));
    while (samples.size() > 1 && isOld(samples.get(1), uptimeMillis)) {
      samples.removeFirst();
    }
    return List.copyOf(samples);
  }

  private boolean isOld(Sample sample, long uptimeMillis) {
    return uptimeMillis - sample.uptimeMillis >= retentionMillis;
  }

  private void loadSamples(long uptimeMillis) {
    List<Sample> stored = new ArrayList<>();
    try {
      byte[] bytes = file.readContent();
      ByteBuffer content = ByteBuffer.wrap(bytes == null ? new byte[0] : bytes);
      while (content.remaining() >= SAMPLE_BYTES) {
        var record = new RecordId(content.getLong(), content.getLong());
        stored.add(new Sample(record, uptimeMillis - content.getLong()));
      }
    } catch (IOException e) {
      LOGGER.warn(
          "cannot read the ages of the log's records, which restart at 0: {}", e.toString());
    }
    synchronized (this) {
      samples.addAll(0, stored);
    }
  }

  private void storeSamples(List<Sample> current, long uptimeMillis) {
    ByteBuffer content = ByteBuffer.allocate(current.size() * SAMPLE_BYTES);
    for (Sample sample : current) {
      content.putLong(sample.record.sequence()).putLong(sample.record.chainHash());
      content.putLong(Math.max(0, uptimeMillis - sample.uptimeMillis));
    }
    try {
      file.writeContent(content.array());
    } catch (IOException e) {
      LOGGER.warn("cannot store the ages of the log's records: {}", e.toString());
    }
  }
}
