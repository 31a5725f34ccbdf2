package io.bordermine.simulation;

import io.bordermine.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One directory that outlives processes, with its faults. It also works without a simulation. */
public final class SimulatedDisk {
  private final Map<SimulatedFile, Long> unreadableOffsets = new HashMap<>();
  private final RandomGenerator random;
  private final Map<String, SimulatedFile> files = new TreeMap<>();
  private final Map<String, SimulatedFile> durableFiles = new TreeMap<>();
  private final List<Consumer<Map<String, SimulatedFile>>> unsyncedChanges = new ArrayList<>();
  private boolean full;
  private DiskFault callFault = DiskFault.NONE;
  private boolean almostFull;
  private long capacityBytes = Long.MAX_VALUE;
  private long syncCount;
  private int replacementCount;
  private long writtenBytes;
  private @Nullable Runnable fault;
  private int operationsBeforeFault;

  /** A copy of every file by name, as a backup tool would read it. */
  public record Snapshot(Map<String, byte[]> files) {}

  public SimulatedDisk(RandomGenerator random) {
    this.random = random;
  }

  /** Returns access to the files that does not end with any process. */
  public Disk mount() {
    return mount(() -> true);
  }

  Disk mount(BooleanSupplier processRunning) {
    return new Mount(processRunning);
  }

  public Snapshot takeSnapshot() {
    Map<String, byte[]> copies = new TreeMap<>();
    files.forEach((name, file) -> copies.put(name, file.copyBytes()));
    return new Snapshot(copies);
  }

  /** Replaces all files with those of {@code snapshot}. Stop the process first. */
  public void restoreSnapshot(Snapshot snapshot) {
    replacementCount++;
    durableFiles.clear();
    snapshot.files.forEach((name, bytes) -> durableFiles.put(name, new SimulatedFile(bytes)));
    dropDirectoryCache();
  }

  /** Returns how often this disk was wiped or restored from a snapshot. */
  public int getReplacementCount() {
    return replacementCount;
  }

  /** Deletes all files. Stop the process first. */
  public void wipe() {
    restoreSnapshot(new Snapshot(Map.of()));
  }

  /** While the disk is full, a write that extends a file stores a random prefix and fails. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** Unlike a full disk, a fault of the writes also affects an overwrite. */
  public void setFault(DiskFault fault) {
    callFault = fault;
  }

  /** Returns whether a call of the next task may block, also after a scheduled fault. */
  boolean mayBlock() {
    return callFault.blocksCalls() || fault != null;
  }

  /** Sets the size from which {@link Disk} reports the free space. It limits no write. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Sets what {@link Disk#isAlmostFull} reports. Writes still succeed. */
  public void setAlmostFull(boolean almostFull) {
    this.almostFull = almostFull;
  }

  /** Flips one bit of the byte at {@code offset}. */
  public void corruptFile(String name, int offset) {
    Objects.requireNonNull(files.get(name), name).flipBit(offset, random.nextInt(Byte.SIZE));
  }

  /** Fails each read of the byte at {@code offset}, until it is written or its file is replaced. */
  public void setUnreadable(String name, int offset) {
    unreadableOffsets.put(Objects.requireNonNull(files.get(name), name), (long) offset);
  }

  public void clearReadErrors() {
    unreadableOffsets.clear();
  }

  /** Flips one random bit of one random non-empty file, if there is one. */
  public void corruptRandomFile() {
    List<SimulatedFile> candidates =
        files.values().stream().filter(file -> file.getSize() > 0).toList();
    if (!candidates.isEmpty()) {
      SimulatedFile file = candidates.get(random.nextInt(candidates.size()));
      file.flipBit(random.nextInt(file.getSize()), random.nextInt(Byte.SIZE));
    }
  }

  /**
   * Lets {@code operationCount} more modifying operations succeed and runs {@code fault}, such as
   * {@code node::losePower}, before the next one. Tasks are otherwise atomic, so only this puts a
   * crash between a write and its sync. The end of the process cancels the fault.
   */
  public void scheduleFault(int operationCount, Runnable fault) {
    operationsBeforeFault = operationCount;
    this.fault = fault;
  }

  public void cancelFault() {
    fault = null;
  }

  /** Loses, keeps or tears each unsynced write, and loses or keeps each directory change. */
  public void losePower() {
    for (Consumer<Map<String, SimulatedFile>> change : unsyncedChanges) {
      if (random.nextBoolean()) {
        change.accept(durableFiles);
      }
    }
    dropDirectoryCache();
    files.values().forEach(file -> file.losePower(random));
  }

  /** Returns the number of file and directory syncs so far. */
  public long getSyncCount() {
    return syncCount;
  }

  public long countStoredBytes() {
    return files.values().stream().mapToLong(SimulatedFile::getSize).sum();
  }

  public long getWrittenBytes() {
    return writtenBytes;
  }

  private void dropDirectoryCache() {
    unsyncedChanges.clear();
    files.clear();
    files.putAll(durableFiles);
  }

  private final class Mount implements Disk {
    private final BooleanSupplier processRunning;

    Mount(BooleanSupplier processRunning) {
      this.processRunning = processRunning;
    }

    @Override
    public File open(String name) throws IOException {
      SimulatedFile existing = files.get(name);
      if (existing != null) {
        return new Handle(this, existing);
      }
      SimulatedFile created = new SimulatedFile(new byte[0]);
      changeDirectory(directory -> directory.put(name, created));
      return new Handle(this, created);
    }

    @Override
    public List<String> listFiles() {
      return List.copyOf(files.keySet());
    }

    @Override
    public void delete(String name) throws IOException {
      changeDirectory(directory -> directory.remove(name));
    }

    @Override
    public void rename(String source, String target) throws IOException {
      SimulatedFile file = files.get(source);
      if (file == null) {
        throw new NoSuchFileException(source);
      }
      changeDirectory(directory -> {
        directory.values().remove(file);
        directory.put(target, file);
      });
    }

    @Override
    public void syncDirectory() throws IOException {
      beginSync();
      unsyncedChanges.forEach(change -> change.accept(durableFiles));
      unsyncedChanges.clear();
      syncCount++;
    }

    @Override
    public long getCapacityBytes() {
      return capacityBytes;
    }

    @Override
    public long getFreeBytes() {
      return capacityBytes == Long.MAX_VALUE
          ? Long.MAX_VALUE
          : Math.max(0, capacityBytes - countStoredBytes());
    }

    @Override
    public boolean isAlmostFull() {
      return almostFull || getSpareBytes() < 0;
    }

    private void changeDirectory(Consumer<Map<String, SimulatedFile>> change) throws IOException {
      beginModification();
      change.accept(files);
      unsyncedChanges.add(change);
    }

    void beginModification() throws IOException {
      Runnable scheduledFault = fault;
      if (scheduledFault != null && operationsBeforeFault-- == 0) {
        cancelFault();
        scheduledFault.run();
      }
      blockDuring(DiskFault.BLOCKED_WRITES);
      if (!processRunning.getAsBoolean()) {
        throw new IOException("the simulated process has ended");
      }
      if (callFault == DiskFault.FAILED_WRITES) {
        throw new IOException("Input/output error");
      }
    }

    void beginSync() throws IOException {
      blockDuring(DiskFault.BLOCKED_SYNCS);
      beginModification();
    }

    void blockDuring(DiskFault blockingFault) {
      BlockableTask.blockWhile(() -> callFault == blockingFault && processRunning.getAsBoolean());
    }
  }

  private final class Handle implements Disk.File {
    private final Mount mount;
    private final SimulatedFile file;
    private boolean closed;

    Handle(Mount mount, SimulatedFile file) {
      this.mount = mount;
      this.file = file;
    }

    @Override
    public long size() throws IOException {
      return getOpenFile().getSize();
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      mount.blockDuring(DiskFault.BLOCKED_READS);
      if (callFault == DiskFault.FAILED_READS || isUnreadable(offset, target.remaining())) {
        throw new IOException("Input/output error");
      }
      getOpenFile().read(offset, target);
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      mount.beginModification();
      int length = source.remaining();
      boolean fails = full && length > 0 && offset + length > size();
      byte[] bytes = new byte[fails ? random.nextInt(length) : length];
      source.get(bytes);
      getOpenFile().write(offset, bytes);
      if (isUnreadable(offset, bytes.length)) {
        unreadableOffsets.remove(file);
      }
      writtenBytes += bytes.length;
      if (fails) {
        throw new IOException("No space left on device");
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      mount.beginModification();
      getOpenFile().truncate(size);
    }

    @Override
    public void sync() throws IOException {
      mount.beginSync();
      getOpenFile().sync();
      syncCount++;
    }

    @Override
    public void close() {
      closed = true;
    }

    private boolean isUnreadable(long offset, int length) {
      long unreadableOffset = unreadableOffsets.getOrDefault(file, -1L);
      return unreadableOffset >= offset && unreadableOffset < offset + length;
    }

    private SimulatedFile getOpenFile() throws IOException {
      if (closed) {
        throw new ClosedChannelException();
      }
      return file;
    }
  }
}
