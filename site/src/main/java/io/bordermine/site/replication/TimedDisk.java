package io.bordermine.site.replication;

import io.bordermine.runtime.Disk;
import io.bordermine.runtime.EventLoop;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;

/** Times the syncs and changes of a disk, so that a spare can replace a slow copy. Thread-safe. */
final class TimedDisk implements Disk {
  private static final Duration SLOW_SYNC_DURATION = Duration.ofSeconds(1);
  private static final int MIN_SLOW_SYNC_COUNT = 3;
  private static final Duration STALL_DURATION = Duration.ofSeconds(5);

  private final Disk disk;
  private final EventLoop clock;
  private int runningCallCount;
  private int consecutiveSlowCount;
  private long progressNanos;

  TimedDisk(Disk disk, EventLoop clock) {
    this.disk = disk;
    this.clock = clock;
  }

  synchronized boolean isSlow() {
    return consecutiveSlowCount >= MIN_SLOW_SYNC_COUNT
        || (runningCallCount > 0 && clock.nanoTime() - progressNanos > STALL_DURATION.toNanos());
  }

  private synchronized long startCall() {
    long now = clock.nanoTime();
    if (runningCallCount++ == 0) {
      progressNanos = now;
    }
    return now;
  }

  private synchronized void endChange() {
    runningCallCount--;
  }

  private interface Change {
    void run() throws IOException;
  }

  /** A change that blocks is a stall. A fast one proves nothing, as it may reach only the cache. */
  private void runChange(Change change) throws IOException {
    startCall();
    try {
      change.run();
    } finally {
      endChange();
    }
  }

  private synchronized void endSync(long startNanos) {
    runningCallCount--;
    progressNanos = clock.nanoTime();
    long nanos = progressNanos - startNanos;
    int slowCount =
        nanos > STALL_DURATION.toNanos() ? MIN_SLOW_SYNC_COUNT : consecutiveSlowCount + 1;
    consecutiveSlowCount =
        nanos < SLOW_SYNC_DURATION.toNanos() ? 0 : Math.min(MIN_SLOW_SYNC_COUNT, slowCount);
  }

  @Override
  public File open(String name) throws IOException {
    startCall();
    try {
      return new TimedFile(disk.open(name));
    } finally {
      endChange();
    }
  }

  @Override
  public List<String> listFiles() throws IOException {
    return disk.listFiles();
  }

  @Override
  public void delete(String name) throws IOException {
    runChange(() -> disk.delete(name));
  }

  @Override
  public void rename(String source, String target) throws IOException {
    runChange(() -> disk.rename(source, target));
  }

  /** It counts as no sync, because it returns at once if the directory is unchanged. */
  @Override
  public void syncDirectory() throws IOException {
    runChange(disk::syncDirectory);
  }

  @Override
  public boolean isAlmostFull() throws IOException {
    return disk.isAlmostFull();
  }

  @Override
  public long getFreeBytes() {
    return disk.getFreeBytes();
  }

  @Override
  public long getCapacityBytes() {
    return disk.getCapacityBytes();
  }

  @Override
  public MemorySegment allocatePageable(long byteCount, Arena arena) {
    return disk.allocatePageable(byteCount, arena);
  }

  private final class TimedFile implements File {
    private final File file;

    TimedFile(File file) {
      this.file = file;
    }

    @Override
    public void sync() throws IOException {
      long startNanos = startCall();
      try {
        file.sync();
      } finally {
        endSync(startNanos);
      }
    }

    @Override
    public long size() throws IOException {
      return file.size();
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      file.read(offset, target);
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      runChange(() -> file.write(offset, source));
    }

    @Override
    public void truncate(long size) throws IOException {
      runChange(() -> file.truncate(size));
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
