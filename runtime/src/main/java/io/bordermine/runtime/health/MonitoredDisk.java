package io.bordermine.runtime.health;

import io.bordermine.runtime.Disk;
import io.bordermine.runtime.health.DiskHealth.CallKind;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Reports the duration and the failure of each call to a {@link DiskHealth}. Thread-safe.
 *
 * @param toleratesQuota whether a failure to extend a file counts as a lack of space, whatever the
 *     free space
 */
record MonitoredDisk(Disk disk, DiskHealth health, boolean isLog, boolean toleratesQuota)
    implements Disk {
  private interface Call<T> {
    T run() throws IOException;
  }

  private <T> T runCall(CallKind kind, Call<T> call) throws IOException {
    return runCall(kind, call, () -> kind != CallKind.READ && disk.getSpareBytes() < 0);
  }

  /** A compaction or a checkpoint may not fit where the log still does, so a probe decides. */
  private <T> T runCall(CallKind kind, Call<T> call, BooleanSupplier mayLackSpace)
      throws IOException {
    try (var _ = health.startCall(kind, isLog)) {
      return call.run();
    } catch (EOFException | ClosedChannelException | NoSuchFileException e) {
      // These tell of a file or of its caller, and not of the disk.
      throw e;
    } catch (IOException e) {
      if (mayLackSpace.getAsBoolean()) {
        health.requestProbe();
      } else {
        health.recordFailure(String.valueOf(e.getMessage()));
      }
      throw e;
    }
  }

  private void runAction(CallKind kind, DiskMonitor.Action action) throws IOException {
    var _ =
        runCall(
            kind,
            () -> {
              action.run();
              return true;
            });
  }

  @Override
  public File open(String name) throws IOException {
    return new MonitoredFile(this, runCall(CallKind.METADATA, () -> disk.open(name)));
  }

  @Override
  public List<String> listFiles() throws IOException {
    return runCall(CallKind.METADATA, disk::listFiles);
  }

  @Override
  public void delete(String name) throws IOException {
    runAction(CallKind.METADATA, () -> disk.delete(name));
  }

  @Override
  public void rename(String source, String target) throws IOException {
    runAction(CallKind.METADATA, () -> disk.rename(source, target));
  }

  @Override
  public void syncDirectory() throws IOException {
    runAction(CallKind.METADATA, disk::syncDirectory);
  }

  @Override
  public boolean isAlmostFull() throws IOException {
    return runCall(CallKind.METADATA, disk::isAlmostFull);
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
    try (var _ = health.startCall(CallKind.WRITE)) {
      return disk.allocatePageable(byteCount, arena);
    }
  }

  private record MonitoredFile(MonitoredDisk disk, File file) implements File {
    @Override
    public long size() throws IOException {
      return disk.runCall(CallKind.METADATA, file::size);
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      disk.runAction(CallKind.READ, () -> file.read(offset, target));
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      long end = offset + source.remaining();
      var _ =
          disk.runCall(
              CallKind.WRITE,
              () -> {
                file.write(offset, source);
                return true;
              },
              () -> disk.getSpareBytes() < 0 || (disk.toleratesQuota && exceedsSize(end)));
    }

    private boolean exceedsSize(long end) {
      try {
        return end > file.size();
      } catch (IOException _) {
        return false;
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      disk.runAction(CallKind.METADATA, () -> file.truncate(size));
    }

    @Override
    public void sync() throws IOException {
      disk.runAction(CallKind.SYNC, file::sync);
    }

    @Override
    public void close() throws IOException {
      disk.runAction(CallKind.METADATA, file::close);
    }
  }
}
