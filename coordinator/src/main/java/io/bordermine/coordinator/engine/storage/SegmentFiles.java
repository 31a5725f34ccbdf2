package io.bordermine.coordinator.engine.storage;

import static io.bordermine.coordinator.engine.storage.LogParts.MAIN;
import static io.bordermine.coordinator.engine.storage.Segments.getSize;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.UnsafeByteOperations;
import io.bordermine.coordinator.state.io.Frames;
import io.bordermine.protocol.wire.LogRange;
import io.bordermine.protocol.wire.LogRecord;
import io.bordermine.protocol.wire.LogSegment;
import io.bordermine.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The files of the reply log. A record is two frames: the payload's length with the header, and the
 * payload. The first is in the main file of a segment, and the second after it or in a part.
 * Methods block on the disk. Any threads may read while one writes.
 */
final class SegmentFiles {
  private static final String PREFIX = "replies-";
  private static final Pattern NAME_PATTERN =
      Pattern.compile(PREFIX + "v1-([0-7][0-9a-f]{15})-([0-7][0-9a-f]{15})(?:-([0-9]{2}))?");

  private final Disk disk;
  private final Map<PartId, Disk.File> files = new ConcurrentHashMap<>();
  private final Map<Disk.File, Long> unsyncedBytes = new LinkedHashMap<>();
  private volatile Segments segments = new Segments(List.of());
  private volatile long byteCount;
  private volatile long maxByteCount;
  private volatile long deletionEnd;

  /** Opens the segments, and deletes those of other formats and what a power loss has torn. */
  SegmentFiles(Disk disk) throws IOException {
    this.disk = disk;
    for (String name : disk.listFiles()) {
      if (name.startsWith(PREFIX) && !adoptFile(name)) {
        disk.delete(name);
      }
    }
    if (!segments.list().isEmpty()) {
      deletionEnd = segments.list().getLast().getStart();
      truncateSegment(findIntactPrefix(segments.list().getLast()));
    }
    measureDisk();
  }

  /** A main file's name sorts before those of its parts. */
  private boolean adoptFile(String name) throws IOException {
    Matcher matcher = NAME_PATTERN.matcher(name);
    if (!matcher.matches()) {
      return false;
    }
    LogSegment empty =
        Segments.createEmpty(
            Long.parseLong(matcher.group(1), 16), Long.parseLong(matcher.group(2), 16));
    int part = Integer.parseInt(requireNonNullElse(matcher.group(3), "0"));
    if (part == MAIN
        ? empty.getStart() < segments.getEnd()
        : (part > LogParts.TIERS || !segments.contains(empty))) {
      return false;
    }
    long size = openFile(empty, part).size();
    putSegment(Segments.withSize(segments.getCopy(empty), part, size));
    // An empty part shows that its payloads were torn, and not deleted.
    if (size == 0 && part == MAIN) {
      deleteFile(empty, part);
    }
    return true;
  }

  /** Only the last segment can be torn, because each is synced before its successor is created. */
  private LogSegment findIntactPrefix(LogSegment segment) throws IOException {
    LogSegment intact = Segments.createEmpty(segment.getStart(), segment.getEpoch());
    for (Optional<LogEntry> entry = readEntry(segment, intact.getEnd());
        entry.isPresent();
        entry = readEntry(segment, intact.getEnd())) {
      Chunk chunk = entry.get().chunk();
      if (files.containsKey(new PartId(segment.getStart(), chunk.part()))) {
        if (readPayload(chunk).isEmpty()) {
          break;
        }
        long partEnd = entry.get().header().getPartPosition() + (long) chunk.partLength();
        intact = Segments.withSize(intact, chunk.part(), partEnd);
      }
      intact = intact.toBuilder().setEnd(chunk.getEnd()).build();
    }
    return intact;
  }

  /** Returns the location of a record whose header has the final size. */
  static Chunk locateRecord(long offset, LogRecord header, int payloadBytes) {
    int headerLength = Frames.HEADER_BYTES + Integer.BYTES + header.getSerializedSize();
    int payloadLength = Frames.HEADER_BYTES + payloadBytes;
    return header.getPart() == MAIN
        ? new Chunk(offset, headerLength + payloadLength, MAIN, 0)
        : new Chunk(offset, headerLength, header.getPart(), payloadLength);
  }

  Segments getSegments() {
    return segments;
  }

  /** Returns the size of all files. Each append needs it, and a log has thousands of them. */
  long getByteCount() {
    return byteCount;
  }

  private void putSegment(LogSegment segment) {
    long previousBytes =
        segments
            .findNext(segment.getStart())
            .filter(previous -> previous.getStart() == segment.getStart())
            .map(Segments::countBytes)
            .orElse(0L);
    segments = segments.withSegment(segment);
    long addedBytes = segment.getEnd() > segment.getStart() ? Segments.countBytes(segment) : 0;
    byteCount = byteCount + addedBytes - previousBytes;
  }

  /** Returns the offset from which no record has been deleted. */
  long getDeletionEnd() {
    return deletionEnd;
  }

  private static String formatName(LogSegment segment, int part) {
    return PREFIX
        + "v1-%016x-%016x".formatted(segment.getStart(), segment.getEpoch())
        + (part == MAIN ? "" : "-" + part / 10 + part % 10);
  }

  private Disk.File openFile(LogSegment segment, int part) throws IOException {
    Disk.File file = disk.open(formatName(segment, part));
    files.put(new PartId(segment.getStart(), part), file);
    return file;
  }

  private Disk.File getFile(LogSegment segment, int part) throws IOException {
    Disk.File file = files.get(new PartId(segment.getStart(), part));
    if (file == null) {
      throw new IOException(formatName(segment, part) + " has been deleted");
    }
    return file;
  }

  private void deleteFile(LogSegment segment, int part) throws IOException {
    Disk.File file = files.remove(new PartId(segment.getStart(), part));
    if (file != null) {
      unsyncedBytes.remove(file);
      file.close();
      disk.delete(formatName(segment, part));
      // A main file without its parts would look complete.
      if (part == MAIN) {
        disk.syncDirectory();
      }
    }
  }

  /** Cuts each file of a segment to its size in {@code target}, and deletes the empty ones. */
  void truncateSegment(LogSegment target) throws IOException {
    putSegment(target);
    for (int part = MAIN; part <= LogParts.TIERS; part++) {
      long size = getSize(target, part);
      if (size == 0 || getSize(target, MAIN) == 0) {
        deleteFile(target, part);
      } else if (getFile(target, part).size() > size) {
        getFile(target, part).truncate(size);
        getFile(target, part).sync();
      }
    }
  }

  /** Deletes the selected parts. The main file takes the whole segment with it. */
  void deleteParts(BiPredicate<LogSegment, Integer> filter) throws IOException {
    for (LogSegment segment : segments.list()) {
      LogSegment kept = segment;
      for (int part : Segments.listParts(segment)) {
        kept = filter.test(segment, part) ? Segments.withSize(kept, part, 0) : kept;
      }
      if (!kept.equals(segment)) {
        deletionEnd = Math.max(deletionEnd, segment.getEnd());
        truncateSegment(kept);
        measureDisk();
      }
    }
  }

  /** Returns the free space above the reserve, as of the last write or deletion. Does not block. */
  long getSpareBytes() {
    return maxByteCount - byteCount;
  }

  /** A disk without a limit reports about the largest number. */
  private void measureDisk() {
    maxByteCount = Math.min(disk.getSpareBytes(), Long.MAX_VALUE - byteCount) + byteCount;
  }

  void requireFreeSpace() throws IOException {
    measureDisk();
    if (disk.isAlmostFull()) {
      throw new IOException(
          "the disk is almost full; its remaining space is reserved for the cluster state");
    }
  }

  /** Starts a new segment if the last one is full, has another epoch or ends before the offset. */
  void appendRecord(long epoch, long offset, LogRecord header, byte[] payload, long segmentBytes)
      throws IOException {
    LogSegment segment =
        segments
            .findNext(offset - 1)
            .filter(last -> last.getEpoch() == epoch && Segments.countBytes(last) < segmentBytes)
            .orElse(Segments.createEmpty(offset, epoch));
    int part = header.getPart();
    LogRecord stored =
        part == MAIN
            ? header
            : header.toBuilder().setPartPosition(Math.toIntExact(getSize(segment, part))).build();
    ByteBuffer first = ByteBuffer.allocate(Integer.BYTES + stored.getSerializedSize());
    first.putInt(payload.length).put(stored.toByteArray());
    writeRanges(
        segment,
        part == MAIN
            ? List.of(encodeFrames(segment, MAIN, first.array(), payload))
            : List.of(
                encodeFrames(segment, part, payload), encodeFrames(segment, MAIN, first.array())));
  }

  private static LogRange encodeFrames(LogSegment segment, int part, byte[]... payloads) {
    return createRange(part, getSize(segment, part), Frames.encodeFrames(payloads));
  }

  private static LogRange createRange(int part, long position, ByteBuffer content) {
    return LogRange.newBuilder()
        .setPart(part)
        .setPosition(position)
        .setContent(UnsafeByteOperations.unsafeWrap(content))
        .build();
  }

  /** Extends the copy of {@code source}, or overwrites corrupt bytes in it. */
  void writeRanges(LogSegment source, List<LogRange> ranges) throws IOException {
    LogSegment old = segments.getCopy(source);
    if (getSize(old, MAIN) == 0) {
      syncFiles();
    }
    try {
      for (LogRange range : ranges) {
        writeRange(old, range);
      }
    } catch (IOException e) {
      truncateSegment(old);
      throw e;
    }
    putSegment(Segments.withRanges(old, ranges));
  }

  private void writeRange(LogSegment segment, LogRange range) throws IOException {
    Disk.File file = files.get(new PartId(segment.getStart(), range.getPart()));
    if (file == null) {
      file = openFile(segment, range.getPart());
      disk.syncDirectory();
    }
    long byteCount = unsyncedBytes.merge(file, (long) range.getContent().size(), Long::sum);
    file.write(range.getPosition(), range.getContent().asReadOnlyByteBuffer());
    if (byteCount >= Frames.CHUNK_BYTES) {
      file.sync();
      unsyncedBytes.remove(file);
    }
  }

  void syncFiles() throws IOException {
    for (Disk.File file : unsyncedBytes.keySet()) {
      file.sync();
    }
    unsyncedBytes.clear();
  }

  /**
   * Returns at most {@code maxBytes} of {@code segment} that {@code copy} lacks. The headers come
   * after their payloads, except for the first byte, without which the copy has no segment. Of the
   * payloads in {@code keptSums}, which the copy has by their ids, only the frames' headers are
   * read.
   */
  List<LogRange> readMissingRanges(
      LogSegment segment, LogSegment copy, long maxBytes, Map<Long, Chunk> keptSums)
      throws IOException {
    List<LogRange> ranges = new ArrayList<>();
    if (getSize(copy, MAIN) == 0) {
      ranges.add(readRange(segment, MAIN, 0, 1));
    }
    long remainingBytes = maxBytes;
    for (int part : Segments.listParts(segment)) {
      long position = getSize(copy, part);
      NavigableMap<Long, Long> sumIds = locateSums(segment, part, keptSums);
      while (remainingBytes > 0 && position < getSize(segment, part)) {
        Long sumId = sumIds.get(position);
        if (sumId == null) {
          long end =
              Math.min(
                  getSize(segment, part),
                  requireNonNullElse(sumIds.higherKey(position), Long.MAX_VALUE));
          long length = Math.min(remainingBytes, end - position);
          ranges.add(readRange(segment, part, position, length));
          remainingBytes -= length;
          position += length;
        } else {
          ranges.add(
              readRange(segment, part, position, Frames.HEADER_BYTES).toBuilder()
                  .setSumId(sumId)
                  .build());
          position += requireNonNull(keptSums.get(sumId)).partLength();
        }
      }
    }
    return ranges;
  }

  /** Returns the ids of the {@code sums} that are in a part, by their positions there. */
  private NavigableMap<Long, Long> locateSums(LogSegment segment, int part, Map<Long, Chunk> sums)
      throws IOException {
    NavigableMap<Long, Long> sumIds = new TreeMap<>();
    for (Map.Entry<Long, Chunk> sum : sums.entrySet()) {
      Chunk chunk = sum.getValue();
      if (part != MAIN
          && chunk.part() == part
          && chunk.offset() >= segment.getStart()
          && chunk.getEnd() <= segment.getEnd()) {
        readEntry(segment, chunk.offset())
            .ifPresent(entry -> sumIds.put((long) entry.header().getPartPosition(), sum.getKey()));
      }
    }
    return sumIds;
  }

  /**
   * Returns the bytes of the record at {@code chunk}, which must be in a copy of {@code segment}.
   */
  List<LogRange> readRecord(LogSegment segment, Chunk chunk) throws IOException {
    LogEntry entry =
        readEntry(segments.getCopy(segment), chunk.offset())
            .orElseThrow(() -> new IOException("no intact header at offset " + chunk.offset()));
    LogRange main = readRange(segment, MAIN, chunk.offset() - segment.getStart(), chunk.length());
    return chunk.part() == MAIN
        ? List.of(main)
        : List.of(
            readRange(segment, chunk.part(), entry.header().getPartPosition(), chunk.partLength()),
            main);
  }

  private LogRange readRange(LogSegment segment, int part, long position, long length)
      throws IOException {
    Disk.File file = getFile(segment, part);
    if (!segments.contains(segment)) {
      throw new IOException(formatName(segment, MAIN) + " has been replaced");
    }
    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(length));
    file.read(position, content);
    return createRange(part, position, content.clear());
  }

  /** Returns the payload of a record; empty if it is absent or corrupt. */
  Optional<byte[]> readPayload(Chunk chunk) throws IOException {
    LogSegment segment = segments.findContaining(chunk).orElse(null);
    LogEntry entry = segment == null ? null : readEntry(segment, chunk.offset()).orElse(null);
    if (segment == null || entry == null || getSize(segment, chunk.part()) == 0) {
      return Optional.empty();
    }
    int headerLength = Frames.HEADER_BYTES + Integer.BYTES + entry.header().getSerializedSize();
    return Frames.readFrame(
        getFile(segment, chunk.part()),
        chunk.part() == MAIN
            ? chunk.offset() - segment.getStart() + headerLength
            : entry.header().getPartPosition());
  }

  /** Returns up to {@code maxCount} headers. It skips gaps, and a segment's rest if corrupt. */
  List<LogEntry> readEntries(long fromOffset, int maxCount) throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    Segments current = segments;
    long offset = fromOffset;
    while (entries.size() < maxCount && offset < current.getEnd()) {
      LogSegment segment = current.findNext(offset).orElseThrow();
      readSegment(segment, Math.max(offset, segment.getStart()), maxCount, entries);
      offset = segment.getEnd();
    }
    return entries;
  }

  /**
   * Adds the headers from {@code fromOffset} on to {@code entries}, until it has {@code maxCount}.
   */
  void readSegment(LogSegment segment, long fromOffset, int maxCount, List<LogEntry> entries)
      throws IOException {
    Disk.File file = new ReadAheadFile(getFile(segment, MAIN), getSize(segment, MAIN));
    for (long offset = fromOffset; entries.size() < maxCount && offset < segment.getEnd(); ) {
      Optional<LogEntry> entry = readEntry(file, segment, offset);
      entry.ifPresent(entries::add);
      offset = entry.map(found -> found.chunk().getEnd()).orElse(segment.getEnd());
    }
  }

  private Optional<LogEntry> readEntry(LogSegment segment, long offset) throws IOException {
    return readEntry(getFile(segment, MAIN), segment, offset);
  }

  private static Optional<LogEntry> readEntry(Disk.File file, LogSegment segment, long offset)
      throws IOException {
    byte[] first = Frames.readFrame(file, offset - segment.getStart()).orElse(null);
    if (first == null) {
      return Optional.empty();
    }
    ByteBuffer buffer = ByteBuffer.wrap(first);
    int payloadBytes = buffer.getInt();
    LogRecord header = LogRecord.parseFrom(buffer);
    Chunk chunk = locateRecord(offset, header, payloadBytes);
    return chunk.getEnd() > segment.getEnd()
        ? Optional.empty()
        : Optional.of(new LogEntry(chunk, header));
  }
}
