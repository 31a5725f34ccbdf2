package io.bordermine.site.log;

import static io.bordermine.site.SimulatedSite.SITE;
import static io.bordermine.site.SimulatedSite.SMALL_LOG;
import static io.bordermine.site.log.LogBackup.Defect.UNVERIFIED_END;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.ChangeMark;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.runtime.system.PartialDirectory;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import io.bordermine.site.TestBatches;
import io.bordermine.site.log.LogBackup.Defect;
import io.bordermine.site.log.files.CommitFile;
import io.bordermine.site.log.files.StateFile;
import io.bordermine.site.log.format.BatchSummary;
import io.bordermine.site.log.format.Checksums;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.format.LogRecord;
import io.bordermine.site.log.format.ReceiptSummary;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.format.Revision;
import io.bordermine.site.log.format.SegmentFormat;
import io.bordermine.site.log.index.IndexEntry;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.log.wire.RecordFields;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogStoreTest {
  private static final String FIRST_SEGMENT = SegmentFiles.formatName(1);
  private static final RecordFields FIELDS = RecordFields.getDefaultInstance();
  private static final RecordHeader.Stamp STAMP = new RecordHeader.Stamp(0, 0);

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedDisk disk = new SimulatedDisk(random);

  @Test
  void failedSyncLeavesNoReadableRecord() throws IOException {
    AtomicBoolean failNextSync = new AtomicBoolean();
    LogStore store = openStore(injectSyncFailure(Disk.class, disk.mount(), failNextSync));
    appendInsert(store, "a");
    failNextSync.set(true);
    assertThrows(IOException.class, () -> appendInsert(store, "b"));
    assertEquals(1, store.getIndex().getTail().sequence());
    assertEquals(1, openStore(disk.mount()).getIndex().getTail().sequence());

    appendInsert(store, "c");
    disk.losePower();
    assertEquals("c", openStore(disk.mount()).getIndex().getHeader(2).batchId());
  }

  @Test
  void refusesAnotherSiteAndAnotherVersion() throws IOException {
    appendInsert(openStore(disk.mount()), "a");
    LogStore otherSite = new LogStore(disk.mount(), "site-001", SMALL_LOG);
    assertEquals(
        FIRST_SEGMENT + " belongs to a site other than site-001",
        assertThrows(IOException.class, otherSite::recoverIndex).getMessage());

    byte[] bytes = readFirstSegment();
    ByteBuffer.wrap(bytes).putInt(4, 5).putInt(16, Checksums.computeCrc(bytes, 0, 16));
    assertEquals(
        FIRST_SEGMENT + " has format version 5, expected 1 to 4",
        assertThrows(IOException.class, () -> openSegment(bytes)).getMessage());
  }

  @Test
  void mutatedSegmentYieldsOnlyOriginalRecords() throws IOException {
    LogStore original = openStore(disk.mount());
    slideWindow(original, 0, 6, 3);
    byte[] bytes = readFirstSegment();
    for (int iteration = 0; iteration < 5000; iteration++) {
      LogStore store = openSegment(TestBatches.mutateBytes(bytes, random));
      SitePosition tail = store.getIndex().getTail();
      assertEquals(original.getIndex().getPosition(tail.sequence()), tail);
      for (long sequence = 1; sequence <= tail.sequence(); sequence++) {
        if (store.getIndex().hasPayload(sequence)) {
          assertArrayEquals(
              original.readRecord(sequence).payload(), store.readRecord(sequence).payload());
        }
      }
    }
  }

  @Test
  void powerLossAtAnyStepOfCompactionLosesNothing() throws IOException {
    for (int step = 0; step < 60; step++) {
      SimulatedNode node = new Simulation(step).addNode("node");
      LogStore store = openStore(node.start().disk());
      slideWindow(store, 0, 400, 20);
      node.getDisk().scheduleFault(step, node::losePower);
      assertThrows(IOException.class, () -> compactFully(store));

      LogIndex recovered = openStore(node.getDisk().mount()).getIndex();
      assertEquals(store.getIndex().getTail(), recovered.getTail());
      assertEquals(List.of(), recovered.getMissingPayloads());
    }
  }

  @Test
  void commitFileWithOneWrongBitRevealsACorruptLastHeader() throws IOException {
    LogStore store = openStore(disk.mount());
    byte[] commitBytes = appendAndStoreCommit(store, "a");
    byte[] segment = readFirstSegment();
    segment[SegmentFormat.FILE_HEADER_SIZE] ^= 1;
    for (int bit = 0; bit < commitBytes.length * Byte.SIZE; bit++) {
      byte[] corrupt = commitBytes.clone();
      corrupt[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      LogIndex recovered = recoverFiles(segment, corrupt);
      assertEquals(store.getIndex().getCommitted(), recovered.getCommitted());
      assertFalse(recovered.isComplete());
    }
  }

  @Test
  void commitFileWithCorruptBytesKeepsACorruptLastPayload() throws IOException {
    byte[] commitBytes = appendAndStoreCommit(openStore(disk.mount()), "a");
    byte[] segment = readFirstSegment();
    segment[segment.length - 1] ^= 1;
    for (int offset = 0; offset + Long.BYTES <= commitBytes.length; offset++) {
      byte[] corrupt = commitBytes.clone();
      ByteBuffer.wrap(corrupt).putLong(offset, random.nextLong());
      assertEquals(List.of(1L), recoverFiles(segment, corrupt).getMissingPayloads());
    }
  }

  @Test
  void tornCommitFileNeverCommitsATornRecord() throws IOException {
    LogStore store = openStore(disk.mount());
    byte[] first = appendAndStoreCommit(store, "a");
    List<byte[]> versions =
        List.of(new byte[first.length], first, appendAndStoreCommit(store, "b"));
    appendInsert(store, "torn");
    byte[] segment = readFirstSegment();
    segment[segment.length - 1] ^= 1;
    for (byte[] prefix : versions) {
      for (int length = 0; length <= prefix.length; length++) {
        List<byte[]> tornFiles = new ArrayList<>(List.of(Arrays.copyOf(prefix, length)));
        for (byte[] suffix : versions) {
          tornFiles.add(ByteBuffer.wrap(suffix.clone()).put(prefix, 0, length).array());
        }
        for (byte[] torn : tornFiles) {
          LogIndex recovered = recoverFiles(segment, torn);
          assertEquals(2, recovered.getTail().sequence());
          assertTrue(recovered.isComplete());
        }
      }
    }
  }

  /** Returns the bytes of the commit file. */
  private byte[] appendAndStoreCommit(LogStore store, String batchId) throws IOException {
    appendInsert(store, batchId);
    store.storeCommitted();
    return requireNonNull(disk.takeSnapshot().files().get(CommitFile.NAME));
  }

  private LogIndex recoverFiles(byte[] segment, byte[] commitBytes) throws IOException {
    SimulatedDisk other = new SimulatedDisk(random);
    other.restoreSnapshot(
        new SimulatedDisk.Snapshot(Map.of(FIRST_SEGMENT, segment, CommitFile.NAME, commitBytes)));
    return openStore(other.mount()).getIndex();
  }

  @Test
  void unreadablePayloadsPreventOnlyTheRewriteOfTheirSegments() throws IOException {
    LogStore store = openStore(disk.mount());
    LogIndex index = store.getIndex();
    List<IndexEntry> unreadable = new ArrayList<>();
    // The garbage of these segments alone exceeds the tolerated size.
    for (int round = 0; round < 10; round++) {
      appendInsert(store, "unreadable-" + round);
      unreadable.add(index.getEntry(index.getTail().sequence()));
      slideWindow(store, 100 * round, 100 * (round + 1), 0);
    }
    for (IndexEntry entry : unreadable) {
      disk.setUnreadable(SegmentFiles.formatName(entry.segment()), entry.offset());
    }
    long diskBytes = store.getDiskBytes();
    compactFully(store);
    assertTrue(store.getDiskBytes() < diskBytes * 3 / 4, "disk usage is " + store.getDiskBytes());
    disk.clearReadErrors();
    LogIndex recovered = openStore(disk.mount()).getIndex();
    assertEquals(index.getTail(), recovered.getTail());
    assertEquals(List.of(), recovered.getMissingPayloads());
  }

  @Test
  void unreadablePayloadPreventsOnlyTheMergeOfItsSegment() throws IOException {
    for (int restart = 0; restart < 5; restart++) {
      appendInsert(openStore(disk.mount()), "batch-" + restart);
    }
    LogStore store = new LogStore(disk.mount(), SITE, LogSettings.DEFAULT);
    store.recoverIndex();
    disk.setUnreadable(SegmentFiles.formatName(3), SegmentFormat.FILE_HEADER_SIZE);
    compactFully(store);
    assertEquals(
        List.of(SegmentFiles.formatName(2), SegmentFiles.formatName(3), SegmentFiles.formatName(5)),
        disk.mount().listFiles());
  }

  @Test
  void backupHasTheLaterMarkOfAFormerCopy(@TempDir Path directory) throws IOException {
    Disk source = new FileDisk(directory.resolve("log"));
    try (LogStore store = openStore(source)) {
      appendInsert(store, "a");
      store.storeCommitted();
    }
    new StateFile(source, LogBackup.BACKUP_MARK_FILE).writeContent(encodeMark(9));
    new StateFile(source, LogBackup.MARK_FILE).writeContent(encodeMark(2));
    for (int followedNumber : new int[] {1, 3}) {
      new StateFile(source, LogBackup.FOLLOWED_MARK_FILE).writeContent(encodeMark(followedNumber));
      Path backup = directory.resolve("backup-" + followedNumber);
      LogBackup.copyLog(SITE, directory.resolve("log"), backup, Set.of(), _ -> false);
      assertArrayEquals(
          encodeMark(Math.max(2, followedNumber)),
          new StateFile(new FileDisk(backup), LogBackup.BACKUP_MARK_FILE).readContent());
    }
  }

  private static byte[] encodeMark(int number) {
    return ChangeMark.newBuilder().setNumber(number).build().toByteArray();
  }

  @Test
  void corruptPayloadOfAReplacedDateIsRefusedUnlessAccepted(@TempDir Path directory)
      throws IOException {
    Path source = directory.resolve("log");
    Path backup = directory.resolve("backup");
    try (LogStore store = openStore(new FileDisk(source))) {
      appendInsert(store, "a");
      store.storeCommitted();
      byte[] segment = Files.readAllBytes(source.resolve(FIRST_SEGMENT));
      segment[segment.length - 1] ^= 1;
      Files.write(source.resolve(FIRST_SEGMENT), segment);
      Set<Defect> accepted = Set.of(Defect.CORRUPT_OVERWRITTEN_BATCH);
      assertThrows(
          IOException.class, () -> LogBackup.copyLog(SITE, source, backup, accepted, _ -> false));

      EncodedBatch batch = EncodedBatch.of(TestBatches.addIds(TestBatches.createBatch("b"), "r"));
      int basketCount = store.getIndex().getHeader(1).summary().basketCount();
      BatchSummary summary =
          addRevision(batch, new Revision(1, Revision.Kind.CLEAR, basketCount, IntList.of()));
      var header =
          RecordHeader.createInsert(store.getIndex().getTail(), STAMP, "b", 0, summary, FIELDS);
      commitRecord(store, new LogRecord(header, batch.payload()));
      store.storeCommitted();
      assertThrows(
          IOException.class, () -> LogBackup.copyLog(SITE, source, backup, Set.of(), _ -> false));
      LogBackup.copyLog(SITE, source, backup, accepted, _ -> false);
      Path restored = directory.resolve("restored");
      assertThrows(IOException.class, () -> LogBackup.restoreLog(SITE, backup, restored, Set.of()));
      assertEquals(
          new LogBackup.Restored(header.position(), true),
          LogBackup.restoreLog(SITE, backup, restored, accepted));
    }
  }

  @Test
  void backupEndsAtTheCommittedRecord(@TempDir Path directory) throws IOException {
    createBackup(directory);
    Path source = directory.resolve("log");
    // The second uncommitted record supersedes the first, which must not return either.
    for (String batchId : List.of("superseded", "abandoned")) {
      try (LogStore store = openStore(new FileDisk(source))) {
        EncodedBatch batch = EncodedBatch.of(TestBatches.createBatch(batchId));
        var header =
            RecordHeader.createInsert(
                store.getIndex().getPosition(2), STAMP, batchId, 0, batch.summary(), FIELDS);
        store.appendRecords(List.of(new LogRecord(header, batch.payload())));
      }
    }
    Path backup = directory.resolve("committed");
    SitePosition end = LogBackup.copyLog(SITE, source, backup, Set.of(), _ -> false);
    assertEquals(2, end.sequence());
    assertEquals(
        new LogBackup.Restored(end, true),
        LogBackup.restoreLog(SITE, backup, directory.resolve("restored"), Set.of()));

    Files.delete(source.resolve("committed"));
    assertEquals(
        end, LogBackup.copyLog(SITE, source, directory.resolve("confirmed"), Set.of(), _ -> true));
    assertEquals(
        3,
        LogBackup.copyLog(SITE, source, directory.resolve("unknown"), Set.of(), _ -> false)
            .sequence());
  }

  @Test
  void retainsOneTenthOfTheWindow() throws IOException {
    LogStore store = openStore(disk.mount());
    slideWindow(store, 0, 2000, 1000);
    assertTrue(compactFully(store) > 0);
    LogIndex index = store.getIndex();
    long retainedBytes = 0;
    for (int batch = 999; retainedBytes < index.getLiveBytes() / 10; batch--) {
      RecordHeader insert = requireNonNull(index.findInsert("batch-" + batch));
      retainedBytes += requireNonNull(store.readRecord(insert.getSequence()).payload()).length;
    }
    assertFalse(index.hasPayload(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bulkExpiryIsHeldForADayOrUntilTheDiskIsAlmostFull(boolean fillsDisk) throws IOException {
    LogStore store = expireOldestBatches(600);
    store.observeCommit(0);
    compactFully(store);
    assertTrue(store.getIndex().hasPayload(1));
    assertTrue(store.holdsExpiredPayloads());
    assertFalse(store.compactOnce(Duration.ofHours(23).toMillis()));

    disk.setAlmostFull(fillsDisk);
    assertTrue(store.compactOnce(Duration.ofHours(fillsDisk ? 23 : 24).toMillis()));
  }

  @Test
  void holdKeepsAtMostHalfOfTheWindow() throws IOException {
    LogStore store = expireOldestBatches(1500);
    compactFully(store);
    assertFalse(store.getIndex().hasPayload(1));
    assertTrue(store.getIndex().hasPayload(1300));
  }

  /** Returns a log with a hold of one day, from whose 2,000 batches some have expired. */
  private LogStore expireOldestBatches(int expiredCount) throws IOException {
    var store = new LogStore(disk.mount(), SITE, SMALL_LOG.withExpiryHold(Duration.ofDays(1)));
    store.recoverIndex();
    slideWindow(store, 0, 2000, 2000);
    for (int batch = 0; batch < expiredCount; batch++) {
      appendExpiry(store, requireNonNull(store.getIndex().findInsert("batch-" + batch)));
    }
    return store;
  }

  @Test
  void mergesTheSmallSegmentsOfManyRestarts() throws IOException {
    for (int restart = 0; restart < 10; restart++) {
      appendInsert(openStore(disk.mount()), "batch-" + restart);
    }
    LogStore store = new LogStore(disk.mount(), SITE, LogSettings.DEFAULT);
    store.recoverIndex();
    compactFully(store);
    assertEquals(List.of(SegmentFiles.formatName(10)), disk.mount().listFiles());
    assertEquals(10, openStore(disk.mount()).getIndex().getTail().sequence());
  }

  @Test
  void backupDuringWritesAndCompactionIsComplete(@TempDir Path directory) throws Exception {
    Path source = directory.resolve("log");
    try (LogStore store = openStore(new FileDisk(source))) {
      slideWindow(store, 0, 20, 20);
      FutureTask<Integer> writer =
          new FutureTask<>(() -> {
            int rewriteCount = 0;
            for (int batch = 20; batch < 200; batch++) {
              slideWindow(store, batch, batch + 1, 20);
              rewriteCount += compactFully(store);
            }
            return rewriteCount;
          });
      Thread.ofPlatform().start(writer);
      for (int backup = 0; backup == 0 || !writer.isDone(); backup++) {
        long startSequence = store.getIndex().getTail().sequence();
        SitePosition tail =
            LogBackup.copyLog(
                SITE, source, directory.resolve("backup-" + backup), Set.of(), _ -> false);
        assertTrue(tail.sequence() >= startSequence);
      }
      assertTrue(writer.get() > 0);
    }
    Path backup = directory.resolve("backup-0");
    assertThrows(
        BordermineException.class, () -> LogBackup.restoreLog(SITE, backup, source, Set.of()));
    Files.delete(backup.resolve(FIRST_SEGMENT));
    Path restored = directory.resolve("restored");
    assertThrows(IOException.class, () -> LogBackup.restoreLog(SITE, backup, restored, Set.of()));
    assertFalse(Files.exists(restored));
  }

  @Test
  void restoreRefusesABackupThatLacksItsLastRecord(@TempDir Path directory) throws IOException {
    Path backup = createBackup(directory);
    Path lastSegment = backup.resolve(SegmentFiles.formatName(2));
    Path restored = directory.resolve("restored");
    byte[] bytes = Files.readAllBytes(lastSegment);
    assertCorruptFrameIsRefused(backup, restored);
    Files.write(lastSegment, Arrays.copyOf(bytes, bytes.length - 1));
    assertThrows(IOException.class, () -> LogBackup.restoreLog(SITE, backup, restored, Set.of()));
    Files.delete(lastSegment);
    assertThrows(IOException.class, () -> LogBackup.restoreLog(SITE, backup, restored, Set.of()));

    Files.write(lastSegment, bytes);
    assertTrue(LogBackup.restoreLog(SITE, backup, restored, Set.of()).endVerified());
    try (LogStore store = openStore(new FileDisk(restored))) {
      appendInsert(store, "c");
    }
    Path later = directory.resolve("later");
    LogBackup.copyLog(SITE, restored, later, Set.of(), _ -> false);
    LogBackup.Restored result =
        LogBackup.restoreLog(SITE, later, directory.resolve("again"), Set.of());
    assertTrue(result.endVerified());
    assertEquals(3, result.tail().sequence());
  }

  @Test
  void backupOfAnEarlierReleaseIsRestoredUnlessItsEndIsCorrupt(@TempDir Path directory)
      throws IOException {
    Path backup = createBackup(directory);
    Files.delete(backup.resolve(SegmentFiles.formatName(0)));
    assertCorruptFrameIsRefused(backup, directory.resolve("restored"));
    LogBackup.Restored result =
        LogBackup.restoreLog(SITE, backup, directory.resolve("restored"), Set.of(UNVERIFIED_END));
    assertFalse(result.endVerified());
    assertEquals(2, result.tail().sequence());

    Path lastSegment = backup.resolve(SegmentFiles.formatName(2));
    Files.write(
        lastSegment,
        Arrays.copyOf(Files.readAllBytes(lastSegment), (int) Files.size(lastSegment) - 1));
    assertEquals(
        1,
        LogBackup.restoreLog(SITE, backup, directory.resolve("cut-off"), Set.of(UNVERIFIED_END))
            .tail()
            .sequence());
  }

  @Test
  void restoreRefusesAShortBackupWhoseEndSegmentIsDamaged(@TempDir Path directory)
      throws IOException {
    Path backup = createBackup(directory);
    Path restored = directory.resolve("restored");
    Path endSegment = backup.resolve(SegmentFiles.formatName(0));
    byte[] bytes = Files.readAllBytes(endSegment);
    byte[] corrupt = bytes.clone();
    corrupt[bytes.length - 1] ^= 1;
    for (long lostSegment = 2; lostSegment > 0; lostSegment--) {
      Files.delete(backup.resolve(SegmentFiles.formatName(lostSegment)));
      for (byte[] damaged : List.of(corrupt, new byte[0], Arrays.copyOf(bytes, bytes.length - 1))) {
        Files.write(endSegment, damaged);
        assertThrows(
            IOException.class,
            () -> LogBackup.restoreLog(SITE, backup, restored, Set.of(UNVERIFIED_END)));
      }
    }
  }

  /** The rest equals a valid earlier backup. */
  @Test
  void backupOfAnEarlierReleaseWithoutItsLastSegmentIsRefused(@TempDir Path directory)
      throws IOException {
    Path backup = createBackup(directory);
    Files.delete(backup.resolve(SegmentFiles.formatName(0)));
    Files.delete(backup.resolve(SegmentFiles.formatName(2)));
    Path restored = directory.resolve("restored");
    var refusal =
        assertThrows(
            BordermineException.class,
            () -> LogBackup.restoreLog(SITE, backup, restored, Set.of()));
    assertTrue(
        String.valueOf(refusal.getMessage()).matches(".*sequence 1;.*--accept-unverified-end.*"));
    assertFalse(Files.exists(restored));
  }

  @Test
  void backupRefusesAStoppedLogThatLacksItsCommittedRecord(@TempDir Path directory)
      throws IOException {
    createBackup(directory);
    Path source = directory.resolve("log");
    Files.delete(source.resolve(SegmentFiles.formatName(2)));
    assertThrows(
        IOException.class,
        () -> LogBackup.copyLog(SITE, source, directory.resolve("short"), Set.of(), _ -> false));
  }

  @Test
  void siteWithoutWritesHasABackup(@TempDir Path directory) throws IOException {
    Path backup = directory.resolve("backup");
    openStore(new FileDisk(directory.resolve("log"))).startGeneration(1);
    LogBackup.copyLog(SITE, directory.resolve("log"), backup, Set.of(), _ -> false);
    assertEquals(
        new LogBackup.Restored(SitePosition.ORIGIN, true),
        LogBackup.restoreLog(SITE, backup, directory.resolve("restored"), Set.of()));
  }

  @Test
  void backupDeletesWhatAKilledOneHasLeft(@TempDir Path directory) throws IOException {
    Path abandoned = Files.createDirectory(directory.resolve(".partial-1"));
    Files.createFile(abandoned.resolve("partial.lock"));
    Files.createFile(abandoned.resolve(FIRST_SEGMENT));
    try (var running = new PartialDirectory(directory.resolve("other"))) {
      createBackup(directory);
      assertTrue(Files.exists(running.getPath()));
    }
    assertFalse(Files.exists(abandoned));
  }

  /** Returns the backup of a log that has one record in each of two segments. */
  private static Path createBackup(Path directory) throws IOException {
    Path source = directory.resolve("log");
    for (String batchId : List.of("a", "b")) {
      try (LogStore store = openStore(new FileDisk(source))) {
        appendInsert(store, batchId);
        store.storeCommitted();
      }
    }
    LogBackup.copyLog(SITE, source, directory.resolve("backup"), Set.of(), _ -> false);
    return directory.resolve("backup");
  }

  private static void assertCorruptFrameIsRefused(Path backup, Path target) throws IOException {
    Path segment = backup.resolve(SegmentFiles.formatName(2));
    byte[] bytes = Files.readAllBytes(segment);
    for (int offset = SegmentFormat.FILE_HEADER_SIZE; offset < bytes.length; offset += 17) {
      byte[] corrupt = bytes.clone();
      corrupt[offset] ^= 1;
      Files.write(segment, corrupt);
      assertThrows(
          IOException.class,
          () -> LogBackup.restoreLog(SITE, backup, target, Set.of(UNVERIFIED_END)));
    }
    Files.write(segment, bytes);
  }

  private byte[] readFirstSegment() {
    return requireNonNull(disk.takeSnapshot().files().get(FIRST_SEGMENT));
  }

  private LogStore openSegment(byte[] bytes) throws IOException {
    SimulatedDisk other = new SimulatedDisk(random);
    other.restoreSnapshot(new SimulatedDisk.Snapshot(Map.of(FIRST_SEGMENT, bytes)));
    return openStore(other.mount());
  }

  private static LogStore openStore(Disk disk) throws IOException {
    LogStore store = new LogStore(disk, SITE, SMALL_LOG);
    store.recoverIndex();
    return store;
  }

  private static void slideWindow(LogStore store, int from, int to, int windowSize)
      throws IOException {
    LogIndex index = store.getIndex();
    for (int batch = from; batch < to; batch++) {
      appendInsert(store, "batch-" + batch);
      RecordHeader oldest = index.findInsert("batch-" + (batch - windowSize));
      if (oldest != null) {
        appendExpiry(store, oldest);
      }
    }
  }

  private static void appendExpiry(LogStore store, RecordHeader insert) throws IOException {
    RecordHeader expiry =
        insert.createExpiry(store.getIndex().getTail(), STAMP, insert.summary().basketCount());
    commitRecord(store, new LogRecord(expiry, null));
  }

  @Test
  void memoryDoesNotFollowTheRequestCount(@TempDir Path directory) throws IOException {
    EncodedBatch batch = EncodedBatch.of(TestBatches.createBatch("a"));
    for (int round = 0; round < 3; round++) {
      try (LogStore store = new LogStore(new FileDisk(directory), SITE, LogSettings.DEFAULT)) {
        store.recoverIndex();
        LogIndex index = store.getIndex();
        for (int group = 0; group < 10; group++) {
          List<LogRecord> records = new ArrayList<>();
          for (SitePosition tail = index.getTail(); records.size() < 10_000; ) {
            var insert =
                RecordHeader.createInsert(
                    tail, STAMP, "id-" + (tail.sequence() + 1), 0, batch.summary(), FIELDS);
            var expiry =
                insert.createExpiry(insert.position(), STAMP, batch.summary().basketCount());
            records.addAll(
                List.of(new LogRecord(insert, batch.payload()), new LogRecord(expiry, null)));
            tail = expiry.position();
          }
          store.appendRecords(records);
          index.truncateChain(index.getTail().sequence() - 2L * random.nextInt(1000));
          // A nearly full disk gets no mapped files.
          assertTrue(index.getOffHeapBytes() < 4 << 20 || new FileDisk(directory).isAlmostFull());
        }
        for (long sequence = 1; sequence < index.getTail().sequence(); sequence += 2) {
          assertEquals(sequence, requireNonNull(index.findInsert("id-" + sequence)).getSequence());
          assertTrue(index.isExpiredAt(sequence, sequence + 1));
        }
      }
    }
    assertTrue(new FileDisk(directory).listFiles().stream().allMatch(SegmentFiles::isSegmentName));
  }

  @Test
  void revisionsOfAnExpiredBatchLeaveTheHeap() throws IOException {
    LogStore store = openStore(disk.mount());
    LogIndex index = store.getIndex();
    appendInsert(store, "a");
    EncodedBatch batch = EncodedBatch.of(TestBatches.addIds(TestBatches.createBatch("b"), "r"));
    List<WeakReference<Revision>> references = new ArrayList<>();
    for (int basket = 0; basket < 100; basket++) {
      Revision revision = Revision.createRemoval(1, IntList.of(basket));
      references.add(new WeakReference<>(revision));
      BatchSummary summary = addRevision(batch, revision);
      var header =
          RecordHeader.createInsert(index.getTail(), STAMP, "fix-" + basket, 0, summary, FIELDS);
      commitRecord(store, new LogRecord(header, batch.payload()));
    }
    String expected = index.getRevisions(1).toString();
    store.appendRecords(
        List.of(new LogRecord(index.getHeader(1).createExpiry(index.getTail(), STAMP, 0), null)));
    System.gc();
    assertTrue(references.getFirst().refersTo(null));
    assertEquals(expected, index.getRevisions(1).toString());
    for (int sequence = 2; sequence <= 102; sequence++) {
      assertEquals(sequence - 2, index.countRevisionsBefore(1, sequence));
    }
    index.truncateChain(100);
    assertEquals(99, index.getRevisions(1).size());
  }

  private static BatchSummary addRevision(EncodedBatch batch, Revision revision) {
    BatchSummary summary = batch.summary();
    ReceiptSummary receipts = summary.receipts();
    return new BatchSummary(
        summary.basketCount(),
        summary.contentHash(),
        summary.payloadSize(),
        summary.payloadCrc(),
        new ReceiptSummary(receipts.hash(), 0, List.of(revision), receipts.corrections()));
  }

  private static void appendInsert(LogStore store, String batchId) throws IOException {
    EncodedBatch batch = EncodedBatch.of(TestBatches.createBatch(batchId));
    RecordHeader header =
        RecordHeader.createInsert(
            store.getIndex().getTail(), STAMP, batchId, 0, batch.summary(), FIELDS);
    commitRecord(store, new LogRecord(header, batch.payload()));
  }

  private static void commitRecord(LogStore store, LogRecord record) throws IOException {
    store.appendRecords(List.of(record));
    store.getIndex().advanceCommitted(record.header().getId());
  }

  private static int compactFully(LogStore store) throws IOException {
    int rewriteCount = 0;
    while (store.compactOnce(0)) {
      rewriteCount++;
    }
    return rewriteCount;
  }

  private static <T> T injectSyncFailure(Class<T> type, T delegate, AtomicBoolean failNextSync) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (method.getName().equals("sync") && failNextSync.getAndSet(false)) {
                throw new IOException("Input/output error");
              }
              Object result = method.invoke(delegate, arguments);
              return result instanceof Disk.File file
                  ? injectSyncFailure(Disk.File.class, file, failNextSync)
                  : result;
            }));
  }
}
