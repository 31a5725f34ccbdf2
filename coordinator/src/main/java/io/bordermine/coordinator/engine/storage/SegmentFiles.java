package io.bordermine.coordinator.engine.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.bordermine.coordinator.state.io.Frames;
import io.bordermine.protocol.wire.LogRecord;
import io.bordermine.protocol.wire.LogSegment;
import io.bordermine.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The files of the reply log. A record is two frames: the payload's length with the header, and the
 * payload. Methods block on the disk. Any threads may read while one writes.
 */
final class SegmentFiles {
  private static final String PREFIX = "replies-";
  private static final String NAME_FORMAT = PREFIX + "v1-%016x-%016x";
  private static final Pattern NAME_PATTERN =
      Pattern.compile(PREFIX + "v1-([0-7][0-9a-f]{15})-([0-7][0-9a-f]{15})");
  private static final int OVERHEAD_BYTES = 2 * Frames.HEADER_BYTES + Integer.BYTES;

  private final Disk disk;
  private final Map<Long, Disk.File> filesByStart = new ConcurrentHashMap<>();
  private final Set<Disk.File> unsyncedFiles = new LinkedHashSet<>();
  private volatile Segments segments = new Segments(List.of());
  private volatile long freeBytes = Long.MAX_VALUE;
  private long unsyncedBytes;

  /** Opens the segments, and deletes those of other formats and what a power loss has torn. */
  SegmentFiles(Disk disk) throws IOException {
    this.disk = disk;
    for (String name : disk.listFiles().stream().filter(file -> file.startsWith(PREFIX)).toList()) {
      Matcher matcher = NAME_PATTERN.matcher(name);
      if (matcher.matches() && Long.parseLong(matcher.group(1), 16) >= segments.getEnd()) {
        long start = Long.parseLong(matcher.group(1), 16);
        LogSegment segment = openSegment(start, Long.parseLong(matcher.group(2), 16));
        setEnd(segment, start + getFile(segment).size());
      } else {
        disk.delete(name);
      }
    }
    if (!segments.list().isEmpty()) {
      LogSegment last = segments.list().getLast();
      truncateSegment(last, findIntactEnd(last));
    }
  }

  static int computeRecordLength(int headerBytes, int payloadBytes) {
    return OVERHEAD_BYTES + headerBytes + payloadBytes;
  }

  Segments getSegments() {
    return segments;
  }

  /** Only the last segment can be torn, because each is synced before its successor is created. */
  private long findIntactEnd(LogSegment segment) throws IOException {
    long offset = segment.getStart();
    for (Optional<LogEntry> entry = readEntry(segment, offset);
        entry.isPresent() && readPayload(entry.get().chunk()).isPresent();
        entry = readEntry(segment, offset)) {
      offset = entry.get().chunk().getEnd();
    }
    return offset;
  }

  private LogSegment openSegment(long start, long epoch) throws IOException {
    filesByStart.put(start, disk.open(NAME_FORMAT.formatted(start, epoch)));
    return LogSegment.newBuilder().setStart(start).setEnd(start).setEpoch(epoch).build();
  }

  private Disk.File getFile(LogSegment segment) throws IOException {
    Disk.File file = filesByStart.get(segment.getStart());
    if (file == null) {
      throw new IOException("the segment at offset " + segment.getStart() + " has been deleted");
    }
    return file;
  }

  /** Shows readers the bytes of {@code segment} up to {@code end}. Deletes an empty segment. */
  private void setEnd(LogSegment segment, long end) throws IOException {
    List<LogSegment> updated = new ArrayList<>(segments.list());
    updated.removeIf(other -> other.getStart() == segment.getStart());
    if (end > segment.getStart()) {
      updated.add(segment.toBuilder().setEnd(end).build());
      updated.sort(Comparator.comparingLong(LogSegment::getStart));
    }
    segments = new Segments(List.copyOf(updated));
    if (end == segment.getStart()) {
      Disk.File file = getFile(segment);
      filesByStart.remove(segment.getStart());
      unsyncedFiles.remove(file);
      file.close();
      disk.delete(NAME_FORMAT.formatted(segment.getStart(), segment.getEpoch()));
      disk.syncDirectory();
    }
  }

  /** Deletes the bytes of {@code segment} from offset {@code end} on. */
  void truncateSegment(LogSegment segment, long end) throws IOException {
    setEnd(segment, end);
    if (end > segment.getStart()) {
      getFile(segment).truncate(end - segment.getStart());
      getFile(segment).sync();
    }
  }

  void deleteSegments(Predicate<LogSegment> filter) throws IOException {
    for (LogSegment segment : segments.list().stream().filter(filter).toList()) {
      setEnd(segment, segment.getStart());
    }
  }

  /** Returns the free space at the last write. Does not block. */
  long getFreeBytes() {
    return freeBytes;
  }

  void requireFreeSpace() throws IOException {
    freeBytes = disk.getFreeBytes();
    if (disk.isAlmostFull()) {
      throw new IOException(
          "the disk is almost full; its remaining space is reserved for the cluster state");
    }
  }

  /** Starts a new segment if the last one is full, has another epoch or ends before the offset. */
  void appendRecord(long epoch, long offset, LogRecord header, byte[] payload, long segmentBytes)
      throws IOException {
    long start =
        segments
            .findNext(offset - 1)
            .filter(last -> last.getEpoch() == epoch && offset - last.getStart() < segmentBytes)
            .map(LogSegment::getStart)
            .orElse(offset);
    ByteBuffer first = ByteBuffer.allocate(Integer.BYTES + header.getSerializedSize());
    first.putInt(payload.length).put(header.toByteArray());
    writeBytes(
        LogSegment.newBuilder().setStart(start).setEpoch(epoch).build(),
        offset,
        Frames.encodeFrames(first.array(), payload));
  }

  /** Extends the copy of {@code segment}, or overwrites corrupt bytes in it. */
  void writeBytes(LogSegment segment, long offset, ByteBuffer bytes) throws IOException {
    long oldEnd = segments.getCopiedEnd(segment);
    long newEnd = Math.max(oldEnd, offset + bytes.remaining());
    boolean isNew = oldEnd == segment.getStart();
    if (isNew) {
      syncFiles();
      openSegment(segment.getStart(), segment.getEpoch());
    }
    try {
      if (isNew) {
        disk.syncDirectory();
      }
      unsyncedBytes += bytes.remaining();
      unsyncedFiles.add(getFile(segment));
      getFile(segment).write(offset - segment.getStart(), bytes);
    } catch (IOException e) {
      truncateSegment(segment, oldEnd);
      throw e;
    }
    setEnd(segment, newEnd);
    if (unsyncedBytes >= Frames.CHUNK_BYTES) {
      syncFiles();
    }
  }

  void syncFiles() throws IOException {
    for (Disk.File file : unsyncedFiles) {
      file.sync();
    }
    unsyncedFiles.clear();
    unsyncedBytes = 0;
  }

  /** Returns the bytes of {@code range}, which must lie within one segment of its epoch. */
  ByteString readBytes(LogSegment range) throws IOException {
    byte[] bytes = new byte[Math.toIntExact(range.getEnd() - range.getStart())];
    LogSegment segment =
        segments
            .findContaining(new Chunk(range.getStart(), bytes.length))
            .filter(found -> found.getEpoch() == range.getEpoch())
            .orElseThrow(() -> new IOException("no segment has offset " + range.getStart()));
    getFile(segment).read(range.getStart() - segment.getStart(), ByteBuffer.wrap(bytes));
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** Returns the payload of a record; empty if it is absent or corrupt. */
  Optional<byte[]> readPayload(Chunk chunk) throws IOException {
    LogSegment segment = segments.findContaining(chunk).orElse(null);
    if (segment == null) {
      return Optional.empty();
    }
    Disk.File file = getFile(segment);
    long position = chunk.offset() - segment.getStart();
    Optional<byte[]> first = Frames.readFrame(file, position);
    return first.isEmpty()
        ? first
        : Frames.readFrame(file, position + Frames.HEADER_BYTES + first.get().length);
  }

  /** Returns up to {@code maxCount} headers. It skips gaps, and a segment's rest if corrupt. */
  List<LogEntry> readEntries(long fromOffset, int maxCount) throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    Segments current = segments;
    long offset = fromOffset;
    while (entries.size() < maxCount && offset < current.getEnd()) {
      LogSegment segment = current.findNext(offset).orElseThrow();
      Optional<LogEntry> entry = readEntry(segment, Math.max(offset, segment.getStart()));
      entry.ifPresent(entries::add);
      offset = entry.map(found -> found.chunk().getEnd()).orElse(segment.getEnd());
    }
    return entries;
  }

  private Optional<LogEntry> readEntry(LogSegment segment, long offset) throws IOException {
    byte[] first = Frames.readFrame(getFile(segment), offset - segment.getStart()).orElse(null);
    if (first == null) {
      return Optional.empty();
    }
    ByteBuffer buffer = ByteBuffer.wrap(first);
    int payloadBytes = buffer.getInt();
    Chunk chunk = new Chunk(offset, computeRecordLength(buffer.remaining(), payloadBytes));
    return chunk.getEnd() > segment.getEnd()
        ? Optional.empty()
        : Optional.of(new LogEntry(chunk, LogRecord.parseFrom(buffer)));
  }
}
