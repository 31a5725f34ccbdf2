package io.bordermine.coordinator.state;

import io.bordermine.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/** A disk whose calls fail on request, without any change of the stored bytes. */
final class FailingDisk implements Disk {
  /** The state of the device, which outlives a process. */
  static final class Faults {
    volatile Predicate<String> isUnreadable = _ -> false;

    /** This many syncs succeed, and then {@link #failingSyncCount} fail. */
    int successfulSyncCount;

    int failingSyncCount;

    /** Writes still succeed, as in a preallocated file. */
    volatile boolean noFreeSpace;

    volatile Duration syncDelay = Duration.ZERO;

    private void checkSync() throws IOException {
      LockSupport.parkNanos(syncDelay.toNanos());
      if (successfulSyncCount > 0) {
        successfulSyncCount--;
      } else if (failingSyncCount > 0) {
        failingSyncCount--;
        throw new IOException("Input/output error");
      }
    }
  }

  private final Disk delegate;
  private final Faults faults;

  FailingDisk(Disk delegate, Faults faults) {
    this.delegate = delegate;
    this.faults = faults;
  }

  @Override
  public File open(String name) throws IOException {
    File file = delegate.open(name);
    return new File() {
      @Override
      public long size() throws IOException {
        return file.size();
      }

      @Override
      public void read(long offset, ByteBuffer target) throws IOException {
        if (faults.isUnreadable.test(name)) {
          throw new IOException("Input/output error");
        }
        file.read(offset, target);
      }

      @Override
      public void write(long offset, ByteBuffer source) throws IOException {
        file.write(offset, source);
      }

      @Override
      public void truncate(long size) throws IOException {
        file.truncate(size);
      }

      @Override
      public void sync() throws IOException {
        faults.checkSync();
        file.sync();
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  @Override
  public List<String> listFiles() throws IOException {
    return delegate.listFiles();
  }

  @Override
  public void delete(String name) throws IOException {
    delegate.delete(name);
  }

  @Override
  public void rename(String source, String target) throws IOException {
    delegate.rename(source, target);
  }

  @Override
  public void syncDirectory() throws IOException {
    faults.checkSync();
    delegate.syncDirectory();
  }

  @Override
  public boolean isAlmostFull() throws IOException {
    return delegate.isAlmostFull();
  }

  @Override
  public long getFreeBytes() {
    return faults.noFreeSpace ? 0 : delegate.getFreeBytes();
  }

  @Override
  public long getCapacityBytes() {
    return delegate.getCapacityBytes();
  }
}
