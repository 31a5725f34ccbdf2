package io.bordermine.site.log;

import io.bordermine.runtime.Disk;
import io.bordermine.site.log.files.UnreadableException;
import io.bordermine.site.log.format.LogRecord;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.format.SegmentFormat;
import io.bordermine.site.log.index.IndexEntry;
import io.bordermine.site.log.index.LogIndex;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The segment files of one log, numbered in order of creation. Thread-safe. */
final class SegmentFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentFiles.class);
  private static final Pattern NAME = Pattern.compile("[0-9]{12}\\.log");
  private static final String TEMPORARY_NAME = "compaction.tmp";
  private static final int PAGE_BYTES = 4096;

  private final Disk disk;
  private final String site;
  private final SegmentFormat format;
  private final LogIndex index;
  private final NavigableMap<Long, Integer> sealedSizes = new ConcurrentSkipListMap<>();

  /** Makes "locate a frame and open its file" atomic with "replace the file and relocate". */
  private final Object locationLock = new Object();

  SegmentFiles(Disk disk, String site, LogIndex index) {
    this.disk = disk;
    this.site = site;
    this.index = index;
    format = new SegmentFormat(site);
  }

  static String formatName(long segment) {
    // String.format would take as long as reading a record.
    String digits = Long.toString(segment);
    return "0".repeat(12 - digits.length()) + digits + ".log";
  }

  static boolean isSegmentName(String name) {
    return NAME.matcher(name).matches();
  }

  List<Long> listSegments() throws IOException {
    return disk.listFiles().stream()
        .filter(SegmentFiles::isSegmentName)
        .map(name -> Long.parseLong(name, 0, name.indexOf('.'), 10))
        .toList();
  }

  String getSite() {
    return site;
  }

  SegmentFormat getFormat() {
    return format;
  }

  /** Returns the live map from each segment that takes no more appends to its size. */
  NavigableMap<Long, Integer> getSealedSizes() {
    return sealedSizes;
  }

  /**
   * Syncs, seals and reads a segment: after a crash it may exist only in the page cache.
   *
   * @param skipUnreadable whether a page that the disk cannot read counts as corrupt
   */
  SegmentFormat.Content scanSegment(long segment, boolean skipUnreadable) throws IOException {
    String name = formatName(segment);
    try (Disk.File file = disk.open(name)) {
      file.sync();
      byte[] bytes = new byte[Math.toIntExact(file.size())];
      try {
        file.read(0, ByteBuffer.wrap(bytes));
      } catch (IOException e) {
        if (!skipUnreadable) {
          throw new UnreadableException(name, e);
        }
        LOGGER.warn("{}: skipping the unreadable pages of {}: {}", site, name, e.toString());
        readPages(file, bytes);
      }
      sealedSizes.put(segment, bytes.length);
      return format.scanFile(name, bytes);
    }
  }

  private static void readPages(Disk.File file, byte[] bytes) {
    for (int offset = 0; offset < bytes.length; offset += PAGE_BYTES) {
      int length = Math.min(PAGE_BYTES, bytes.length - offset);
      try {
        file.read(offset, ByteBuffer.wrap(bytes, offset, length));
      } catch (IOException e) {
        Arrays.fill(bytes, offset, offset + length, (byte) 0);
      }
    }
  }

  /** Returns the verified payload, or null after recording in the index that there is none. */
  byte @Nullable [] readPayload(long sequence) throws IOException {
    try {
      return readPayloadOrThrow(sequence);
    } catch (UnreadableException e) {
      return null;
    }
  }

  /**
   * Like {@link #readPayload}, but throws {@link UnreadableException} if the payload may still be
   * intact. A payload that failed an earlier read is tried again.
   */
  byte @Nullable [] readPayloadOrThrow(long sequence) throws IOException {
    IndexEntry entry;
    Disk.File file;
    synchronized (locationLock) {
      entry = index.findEntry(sequence);
      if (entry == null || !entry.storesPayload()) {
        return null;
      }
      file = disk.open(formatName(entry.segment()));
    }
    byte[] payload = null;
    try (file) {
      payload = readFrame(file, entry);
      return payload;
    } finally {
      if (payload == null && entry.hasPayload()) {
        LOGGER.warn("{}: record {} in {} is corrupt", site, sequence, formatName(entry.segment()));
        index.replaceEntry(entry, entry.withoutPayload());
      } else if (payload != null && !entry.hasPayload()) {
        index.replaceEntry(entry, entry.withPayload());
      }
    }
  }

  /**
   * Returns the payload of a record that is on this disk but outside the chain, if it is intact.
   */
  byte @Nullable [] readDetachedPayload(RecordHeader header) throws IOException {
    IndexEntry entry;
    Disk.File file;
    synchronized (locationLock) {
      entry = index.findLastLocation(header);
      if (entry == null || !entry.storesPayload() || !listSegments().contains(entry.segment())) {
        return null;
      }
      file = disk.open(formatName(entry.segment()));
    }
    try (file) {
      return readFrame(file, entry);
    } catch (UnreadableException e) {
      return null;
    }
  }

  private static byte @Nullable [] readFrame(Disk.File file, IndexEntry entry) throws IOException {
    byte[] bytes = new byte[entry.size()];
    try {
      file.read(entry.offset(), ByteBuffer.wrap(bytes));
    } catch (EOFException e) {
      return null;
    } catch (IOException e) {
      throw new UnreadableException(formatName(entry.segment()), e);
    }
    SegmentFormat.Frame frame = SegmentFormat.parseFrame(bytes, 0);
    if (frame == null
        || frame.payload() != SegmentFormat.Payload.INTACT
        || !frame.header().equals(entry.header())) {
      return null;
    }
    return Arrays.copyOfRange(
        bytes, SegmentFormat.computeSizeWithoutPayload(entry.header()), bytes.length);
  }

  /**
   * Replaces consecutive sealed {@code segments}, which hold {@code entries}, by one that holds
   * {@code records}. It takes the last number, so it supersedes any that a crash leaves behind.
   */
  void replaceSegments(List<Long> segments, List<IndexEntry> entries, List<LogRecord> records)
      throws IOException {
    long target = segments.getLast();
    SegmentFormat.Block block =
        format.encodeBlock(0, records, index.getCommitted(), index.getBase());
    int size = block.bytes().remaining();
    try (Disk.File file = disk.open(TEMPORARY_NAME)) {
      file.truncate(0);
      file.write(0, block.bytes());
      file.sync();
    } catch (IOException e) {
      disk.delete(TEMPORARY_NAME);
      throw e;
    }
    synchronized (locationLock) {
      disk.rename(TEMPORARY_NAME, formatName(target));
      for (int i = 0; i < entries.size(); i++) {
        index.replaceEntry(entries.get(i), IndexEntry.of(target, block.frames().get(i)));
      }
    }
    sealedSizes.put(target, size);
    disk.syncDirectory();
    deleteSegments(segments.subList(0, segments.size() - 1));
  }

  void deleteSegments(List<Long> segments) throws IOException {
    for (long segment : segments) {
      disk.delete(formatName(segment));
      sealedSizes.remove(segment);
    }
  }

  /** Deletes the file that an interrupted compaction has left. */
  void deleteTemporaryFile() throws IOException {
    disk.delete(TEMPORARY_NAME);
  }

  /** Puts {@code prefix} before the names of all segments. */
  void archiveSegments(String prefix) throws IOException {
    LOGGER.warn("{}: the site has abandoned this log's history; archiving it as {}*", site, prefix);
    for (long segment : listSegments()) {
      disk.rename(formatName(segment), prefix + formatName(segment));
      sealedSizes.remove(segment);
    }
    disk.syncDirectory();
  }
}
