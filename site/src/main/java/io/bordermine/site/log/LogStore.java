package io.bordermine.site.log;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.PackedNames;
import io.bordermine.runtime.Disk;
import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.batch.BatchCodec;
import io.bordermine.site.batch.BatchContent;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.files.CommitFile;
import io.bordermine.site.log.files.GenerationFiles;
import io.bordermine.site.log.files.GenerationFiles.Generation;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.format.LogBase;
import io.bordermine.site.log.format.LogRecord;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.log.format.Redaction;
import io.bordermine.site.log.format.Relocation;
import io.bordermine.site.log.format.SegmentFormat;
import io.bordermine.site.log.format.SegmentFormat.Frame;
import io.bordermine.site.log.index.EntryTable;
import io.bordermine.site.log.index.Erasures;
import io.bordermine.site.log.index.IndexEntry;
import io.bordermine.site.log.index.LogIndex;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log on one disk. Methods block. The caller serializes recovery, appends, generations,
 * deletion and closing; reads and compaction may run concurrently with them.
 */
public final class LogStore implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogStore.class);

  /** A read error may pass, so it fails this many recoveries before it counts as corruption. */
  private static final int STRICT_RECOVERY_COUNT = 5;

  private final Disk disk;
  private final LogIndex index;
  private final SegmentFiles files;
  private final SegmentWriter writer;
  private final Compactor compactor;
  private final RecordAges ages;
  private final Duration expiryHold;
  private final GenerationFiles generationFiles;
  private final CommitFile commitFile;
  private volatile long generation;
  private volatile long ambiguousSequence;
  private int recoveryCount;

  /** The committed sequence that a recovery after a power loss would find. */
  private volatile long storedCommittedSequence;

  /** Counts the changes that may have brought erased items back: repairs, and new logs. */
  private final AtomicLong repairCount = new AtomicLong();

  private volatile List<String> unsweptArchives = List.of();
  private volatile Sweep lastSweep = new Sweep(0, 0);

  /** Names a removal of erased items. It covers the segments that were sealed at its start. */
  public record Sweep(long erasureSequence, long repairCount) {}

  public LogStore(Disk disk, String site, LogSettings settings) {
    this.disk = disk;
    index = new LogIndex(disk);
    files = new SegmentFiles(disk, site, index);
    writer = new SegmentWriter(disk, files, settings.segmentBytes());
    compactor = new Compactor(files, index, settings);
    ages = new RecordAges(disk, index, settings.retention());
    expiryHold = settings.expiryHold();
    generationFiles = new GenerationFiles(disk);
    commitFile = new CommitFile(disk);
  }

  /** Syncs and verifies every segment, and builds the index. It needs no free disk space. */
  public void recoverIndex() throws IOException {
    disk.syncDirectory();
    boolean skipUnreadable = ++recoveryCount > STRICT_RECOVERY_COUNT;
    EntryTable entries = new EntryTable(disk);
    LongSet corruptSequences = new LongOpenHashSet();
    Generation stored = generationFiles.readGeneration();
    generation = stored.number();
    byte[] commitBytes = commitFile.readBytes(skipUnreadable);
    RecordId decoded = commitFile.decodeRecord(commitBytes);
    RecordId committed =
        decoded == null ? stored.committed() : RecordId.selectLater(stored.committed(), decoded);
    LogBase base = LogBase.ORIGIN;
    for (long segment : files.listSegments()) {
      SegmentFormat.Content content = files.scanSegment(segment, skipUnreadable);
      base = content.base().getSequence() > base.getSequence() ? content.base() : base;
      for (Frame frame : content.frames()) {
        recoverFrame(segment, frame, entries, corruptSequences);
        committed = RecordId.selectLater(committed, frame.committed());
        if (frame.header().getSequence() > committed.sequence()
            && CommitFile.matchesRecord(commitBytes, frame.header().getId())) {
          committed = frame.header().getId();
        }
      }
    }
    // A committed record awaits repair. Any other may be torn, and must not count as durable.
    for (long sequence : corruptSequences) {
      if (sequence > committed.sequence()) {
        entries.removeEntry(sequence);
      }
    }
    index.resetEntries(entries, committed, base);
    boolean commitFileLost =
        stored.hasCommitFile()
            && decoded == null
            && !CommitFile.matchesRecord(commitBytes, committed);
    ambiguousSequence =
        commitFileLost && TrailingBytes.findAfterTail(files, index, _ -> false).isPresent()
            ? index.getTail().sequence() + 1
            : 0;
    storedCommittedSequence = committed.sequence();
    index.unloadMappedBlocks();
  }

  /** A later frame supersedes an earlier one, unless it is a worse copy of the same record. */
  private static void recoverFrame(
      long segment, Frame frame, EntryTable entries, LongSet corruptSequences) {
    long sequence = frame.header().getSequence();
    boolean corrupt = frame.payload() == SegmentFormat.Payload.CORRUPT;
    IndexEntry entry = IndexEntry.of(segment, frame);
    if (!entry.hasPayload() && entries.containsEntry(sequence)) {
      IndexEntry earlier = entries.getEntry(sequence);
      if (earlier.header().equals(frame.header())
          && (earlier.hasPayload() || (corrupt && !corruptSequences.contains(sequence)))) {
        return;
      }
    }
    entries.putEntry(entry);
    if (corrupt) {
      corruptSequences.add(sequence);
    } else {
      corruptSequences.remove(sequence);
    }
  }

  public LogIndex getIndex() {
    return index;
  }

  /** Returns the number of the last reconciliation that this disk completed, or 0. */
  public long getGeneration() {
    return generation;
  }

  /** Returns whether this disk has completed no reconciliation, as opposed to having lost it. */
  public boolean hasNeverReconciled() throws IOException {
    return generation == 0 && !generationFiles.areBothCorrupt();
  }

  /**
   * Returns whether damaged bytes follow the tail, and the commit file that would tell a committed
   * record from a torn one is lost. The next record or generation ends that.
   */
  public boolean hasAmbiguousTail() {
    return index.getTail().sequence() < ambiguousSequence;
  }

  /** Durably records that reconciliation {@code number} ended at the committed record. */
  public void startGeneration(long number) throws IOException {
    RecordId committed = index.getCommitted();
    generationFiles.writeGeneration(
        new Generation(number, committed, commitFile.writeRecord(committed)));
    generation = number;
    storedCommittedSequence = committed.sequence();
    ambiguousSequence = 0;
  }

  /** Returns whether {@link #storeCommitted} has work to do. Any thread may call it. */
  public boolean hasUnstoredCommit() {
    // A new commit file would make the next recovery take an ambiguous tail for a torn one.
    return index.getCommitted().sequence() > storedCommittedSequence && !hasAmbiguousTail();
  }

  /** Durably stores the committed record, so that it is never taken for a torn one. */
  public void storeCommitted() throws IOException {
    if (!hasUnstoredCommit()) {
      return;
    }
    RecordId committed = index.getCommitted();
    if (commitFile.writeRecord(committed)) {
      storedCommittedSequence = committed.sequence();
    } else {
      // The generation files need no free space.
      startGeneration(generation);
    }
  }

  /**
   * Makes {@code records} durable and then indexes them. Each must follow a record of the log or
   * its predecessor in the list. One that the log already holds repairs it; one with another hash
   * replaces the log from its sequence on.
   */
  public void appendRecords(List<LogRecord> records) throws IOException {
    List<LogRecord> completed = new ArrayList<>();
    for (LogRecord record : records) {
      RecordHeader header = record.header();
      // The frame that this one supersedes may have the only intact payload.
      boolean lacksPayload = header.isInsert() && record.payload() == null;
      completed.add(
          lacksPayload ? new LogRecord(header, files.readDetachedPayload(header)) : record);
    }
    if (!completed.isEmpty()) {
      if (completed.getFirst().header().getSequence() <= index.getTail().sequence()) {
        repairCount.incrementAndGet();
      }
      index.addEntries(writer.writeRecords(completed, index.getCommitted(), index.getBase()));
    }
  }

  /** Durably restarts the log at the other copy's {@code base}, which this log does not contain. */
  public void adoptBase(LogBase base) throws IOException {
    synchronized (compactor) {
      writer.sealSegment();
      var _ = writer.writeRecords(List.of(), index.getCommitted(), base);
      index.adoptBase(base);
      repairCount.incrementAndGet();
    }
  }

  /** Reads a record. A payload that fails its checksum is omitted and is indexed as missing. */
  public LogRecord readRecord(long sequence) throws IOException {
    return new LogRecord(index.getHeader(sequence), files.readPayload(sequence));
  }

  /**
   * Reads what {@code revisionCount} revisions leave of a batch, or null if that is reclaimed,
   * corrupt or erased.
   */
  public @Nullable BasketBatch readBaskets(long insertSequence, int revisionCount)
      throws IOException {
    return decodeBaskets(insertSequence, index.findAbsentBaskets(insertSequence, revisionCount));
  }

  /**
   * Reads the baskets that a batch has after {@code revisionCount} but not {@code otherCount}
   * revisions.
   */
  public @Nullable BasketBatch readDifference(
      long insertSequence, int revisionCount, int otherCount) throws IOException {
    BitSet selected = index.findAbsentBaskets(insertSequence, otherCount);
    selected.andNot(index.findAbsentBaskets(insertSequence, revisionCount));
    IndexEntry entry = index.findEntry(insertSequence);
    if (entry == null) {
      return null;
    }
    selected.flip(0, entry.header().summary().getStoredCount());
    return decodeBaskets(insertSequence, selected);
  }

  private @Nullable BasketBatch decodeBaskets(long insertSequence, BitSet absentBaskets)
      throws IOException {
    IndexEntry entry = index.findEntry(insertSequence);
    if (entry != null && absentBaskets.cardinality() == entry.header().summary().getStoredCount()) {
      // The payload may be corrupt, and no count depends on it.
      return new BasketBatch(new String[0], new int[1], new int[0]);
    }
    byte[] payload = files.readPayload(insertSequence);
    if (payload == null) {
      return null;
    }
    Redaction stored = Redaction.of(payload);
    return stored.erasedBaskets().stream().allMatch(absentBaskets::get)
        ? BatchCodec.decodeBatch(stored.content(), false).removeBaskets(absentBaskets).baskets()
        : null;
  }

  /** Hashes the whole payload of a batch, whatever its revisions; null if it has none. */
  public @Nullable BasketHashes readHashes(long insertSequence, IdFields idFields)
      throws IOException {
    BatchContent content = readContent(insertSequence);
    return content == null ? null : BasketHashes.of(content, idFields);
  }

  /** Returns the item names of a batch, whatever its revisions; null if it has no payload. */
  public @Nullable PackedNames readItemNames(long insertSequence) throws IOException {
    byte[] payload = files.readPayload(insertSequence);
    return payload == null ? null : BatchCodec.decodeItemNames(Redaction.of(payload).content());
  }

  /** Decodes the whole payload of a batch, whatever its revisions; null if it has none. */
  public @Nullable BatchContent readContent(long insertSequence) throws IOException {
    byte[] payload = files.readPayload(insertSequence);
    return payload == null ? null : BatchCodec.decodeBatch(Redaction.of(payload).content());
  }

  public BasketHashes requireHashes(long insertSequence, IdFields idFields) throws IOException {
    return BasketHashes.of(requireContent(insertSequence), idFields);
  }

  public BatchContent requireContent(long insertSequence) throws IOException {
    BatchContent content = readContent(insertSequence);
    if (content == null) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE,
          "receipts of this date cannot be checked until the corrupt batch at sequence %d is repaired or expired"
              .formatted(insertSequence));
    }
    return content;
  }

  /** Rewrites at most one segment to reclaim space, and returns whether it did. */
  public boolean compactOnce(long uptimeMillis) throws IOException {
    synchronized (compactor) {
      boolean rewroteSegment =
          index.isComplete()
              && compactor.compactOnce(
                  ages.advanceAges(uptimeMillis), findLastReleasedSequence(uptimeMillis));
      index.unloadMappedBlocks();
      return rewroteSegment;
    }
  }

  private long findLastReleasedSequence(long uptimeMillis) throws IOException {
    return ages.findLastOlderThan(disk.isAlmostFull() ? Duration.ZERO : expiryHold, uptimeMillis);
  }

  /** Returns whether time or a lack of space, without any write, may make a compaction due. */
  public boolean holdsExpiredPayloads() {
    return compactor.holdsPayloads();
  }

  /** Starts the age of the newly committed records, without blocking. */
  public void observeCommit(long uptimeMillis) {
    ages.observeCommit(uptimeMillis);
  }

  /** Lets the records of an idle log age across restarts. */
  public void advanceRecordAges(long uptimeMillis) {
    synchronized (compactor) {
      if (index.isComplete()) {
        var _ = ages.advanceAges(uptimeMillis);
      }
    }
  }

  /** Returns the last erasure whose items are in no file, or 0. Any thread may call it. */
  public long getErasedSequence() {
    Sweep sweep = lastSweep;
    return sweep.repairCount == repairCount.get() ? sweep.erasureSequence : 0;
  }

  /** Must not run concurrently with an append. */
  public Sweep startSweep() throws IOException {
    writer.sealSegment();
    return new Sweep(index.findLastErasure(), repairCount.get());
  }

  /**
   * Removes the items of erased receipts from all files. It stores no state, so each start repeats
   * it.
   */
  public void runSweep(Sweep sweep) throws IOException {
    synchronized (compactor) {
      if (!index.isComplete() || sweep.repairCount != repairCount.get()) {
        return;
      }
      compactor.removeErasedItems(sweep.erasureSequence);
      String suffix = Erasures.formatCheckpointSuffix(sweep.erasureSequence);
      for (String name : disk.listFiles()) {
        if (name.startsWith(Erasures.CHECKPOINT_PREFIX)
            && !name.endsWith(suffix)
            && !name.endsWith(suffix + ".tmp")) {
          disk.delete(name);
        }
      }
      disk.syncDirectory();
      index.unloadMappedBlocks();
      checkArchives();
      lastSweep = sweep;
    }
  }

  /** Updates {@link #getUnsweptArchives}, as after an operator has removed one. */
  public void checkArchives() throws IOException {
    synchronized (compactor) {
      unsweptArchives =
          new Archives(disk).listUnswept(index.getErasures().collectIds(index.findLastErasure()));
    }
  }

  /** Returns the prefixes of the archives that may have erased items. Any thread may call it. */
  public List<String> getUnsweptArchives() {
    return unsweptArchives;
  }

  /** Returns true if it cannot tell. */
  public boolean mayHaveArchive() {
    try {
      return !new Archives(disk).listPrefixes().isEmpty();
    } catch (IOException _) {
      return true;
    }
  }

  /** Returns, once, the inserts that the last compaction has found worth relocating. */
  public LongList takeRelocations() {
    synchronized (compactor) {
      return compactor.takeRelocations();
    }
  }

  /** Returns the batch that supersedes an insert, or null if it cannot be relocated now. */
  public @Nullable EncodedBatch prepareRelocation(long insertSequence) throws IOException {
    byte[] payload = index.isRelocatable(insertSequence) ? files.readPayload(insertSequence) : null;
    if (payload == null) {
      return null;
    }
    RecordHeader insert = index.getHeader(insertSequence);
    return new EncodedBatch(
        Relocation.createSummary(insert, index.awaitsActivation(insert)), payload, null);
  }

  /** A read error may have passed. */
  public void rereadMissingPayloads() throws IOException {
    for (long sequence : index.getMissingPayloads()) {
      files.readPayload(sequence);
    }
  }

  /** Verifies one sealed segment, so that corruption is found while the other copy is intact. */
  public void scrubNextSegment(long uptimeMillis) throws IOException {
    synchronized (compactor) {
      if (index.isComplete()) {
        rereadMissingPayloads();
        compactor.scrubNextSegment(findLastReleasedSequence(uptimeMillis));
        index.unloadMappedBlocks();
      }
    }
  }

  /** Durably empties the log. Its segments remain on the disk under other names. */
  public void archiveRecords() throws IOException {
    synchronized (compactor) {
      sweepBeforeArchive();
      writer.sealSegment();
      String prefix =
          new Archives(disk).startArchive(index.getErasures().collectIds(getErasedSequence()));
      commitFile.deleteFile();
      files.archiveSegments(prefix);
      repairCount.incrementAndGet();
      generationFiles.writeGeneration(Generation.NONE);
      generation = 0;
      storedCommittedSequence = 0;
      ambiguousSequence = 0;
      index.resetEntries(new EntryTable(disk), RecordId.ORIGIN, LogBase.ORIGIN);
    }
  }

  private void sweepBeforeArchive() {
    try {
      if (getErasedSequence() < index.findLastErasure()) {
        runSweep(startSweep());
      }
    } catch (IOException e) {
      // The log may be abandoned because it is corrupt. Its archive then counts as unswept.
      LOGGER.warn("cannot remove an erased receipt before archiving the log: {}", e.toString());
    }
  }

  public long getDiskBytes() {
    return writer.getActiveSize()
        + index.getMappedBytes()
        + files.getSealedSizes().values().stream().mapToLong(Integer::longValue).sum();
  }

  @Override
  public void close() throws IOException {
    synchronized (compactor) {
      writer.sealSegment();
    }
  }
}
