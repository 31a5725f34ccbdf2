package io.bordermine.coordinator.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.DocumentStore.Document;
import io.bordermine.coordinator.state.log.LocalStateLog;
import io.bordermine.coordinator.state.model.LossNotice;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.runtime.Disk;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A failed call of a single coordinator's disk costs no document. */
class SingleDiskErrorTest {
  private static final byte[] OLD_ROWS = {1};
  private static final byte[] NEW_ROWS = {2};

  private static SingleStoreFixture createFixture() throws IOException {
    var fixture = new SingleStoreFixture(1, 1);
    fixture.waitFor(saveRows(fixture, OLD_ROWS));
    return fixture;
  }

  /** The content of the document equals its attachment. */
  private static CompletableFuture<?> saveRows(SingleStoreFixture fixture, byte[] rows) {
    return fixture
        .store
        .getDocuments()
        .saveDocument("result", rows, new ByteArrayInputStream(rows));
  }

  private static void assertRowsMatchDocument(SingleStoreFixture fixture) {
    assertArrayEquals(
        fixture.store.getDocuments().findDocument("result").orElseThrow().content().toByteArray(),
        fixture.waitFor(StoreFixtures.readResult(fixture.store, "result")));
  }

  private static void assertUnavailable(SingleStoreFixture fixture, CompletableFuture<?> future) {
    Throwable cause =
        assertThrows(CompletionException.class, () -> fixture.waitFor(future)).getCause();
    assertEquals(
        ErrorCode.UNAVAILABLE, assertInstanceOf(BordermineException.class, cause).getCode());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 1000})
  void failedReplacementKeepsTheOldOrTheNewRows(int failingSyncCount) throws IOException {
    for (int syncIndex = 0; syncIndex < 8; syncIndex++) {
      for (boolean corruptLogFile : new boolean[] {false, true}) {
        SingleStoreFixture fixture = createFixture();
        fixture.faults.successfulSyncCount = syncIndex;
        fixture.faults.failingSyncCount = failingSyncCount;
        var _ = saveRows(fixture, NEW_ROWS);
        fixture.simulation.runFor(Duration.ofSeconds(1));
        fixture.faults.failingSyncCount = 0;
        if (corruptLogFile) {
          fixture.node.getDisk().corruptFile(LocalStateLog.LOG_FILE, 20);
        }
        fixture.restartStore();
        assertRowsMatchDocument(fixture);
      }
    }
  }

  @Test
  void saveOnAFailingOrFullDiskIsUnavailable() throws IOException {
    SingleStoreFixture fixture = createFixture();
    fixture.faults.failingSyncCount = 1;
    assertUnavailable(fixture, saveRows(fixture, NEW_ROWS));
    fixture.node.getDisk().setAlmostFull(true);
    assertUnavailable(fixture, saveRows(fixture, NEW_ROWS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreadableRowsReturnWithTheDisk(boolean restart) throws IOException {
    SingleStoreFixture fixture = createFixture();
    fixture.faults.isUnreadable = name -> name.startsWith("attachment-");
    if (restart) {
      fixture.restartStore();
    }
    assertUnavailable(fixture, StoreFixtures.readResult(fixture.store, "result"));
    fixture.faults.isUnreadable = _ -> false;
    assertRowsMatchDocument(fixture);
  }

  @Test
  void unreadableRowsAreDeletedWithTheirDocument() throws IOException {
    SingleStoreFixture fixture = createFixture();
    fixture.faults.isUnreadable = name -> name.startsWith("attachment-");
    assertUnavailable(fixture, StoreFixtures.readResult(fixture.store, "result"));
    fixture.waitFor(fixture.store.getDocuments().deleteDocument("result"));
    fixture.simulation.runFor(Duration.ofSeconds(1));
    assertTrue(
        fixture.node.getDisk().mount().listFiles().stream()
            .noneMatch(name -> name.startsWith("attachment-")));
  }

  @Test
  void oneUnreadableStateFileIsReplacedByTheOtherAndTwoAreRefused() throws IOException {
    SingleStoreFixture fixture = createFixture();
    fixture.faults.isUnreadable = name -> name.startsWith(LocalStateLog.LOG_FILE);
    assertThrows(IOException.class, fixture::restartStore);
    fixture.faults.isUnreadable = LocalStateLog.LOG_FILE::equals;
    fixture.restartStore();
    assertRowsMatchDocument(fixture);
  }

  @Test
  void oldDiskIsRecordedAsALossUntilTheOperatorConfirmsIt() throws IOException {
    SingleStoreFixture fixture = createFixture();
    var backup = fixture.node.getDisk().takeSnapshot();
    fixture.restartStore();
    assertEquals(Optional.empty(), LossNotice.findWarning(fixture.store.getDocuments()));
    fixture.node.getDisk().restoreSnapshot(backup);
    fixture.restartStore();
    fixture.restartStore();
    fixture.store.reportEvidence(StoreFixtures.createEchoes(1, fixture.echoedLeadershipId));
    for (int call = 0; call < 2; call++) {
      fixture.waitFor(fixture.store.confirmCut(Set.of("site-0")));
      assertTrue(LossNotice.findWarning(fixture.store.getDocuments()).isPresent());
    }
    fixture.waitFor(fixture.store.deleteLossNotice(Set.of()));
    assertEquals(Optional.empty(), LossNotice.findWarning(fixture.store.getDocuments()));
  }

  @Test
  void restoreKeepsOtherContentAndRaisesTheVersionAboveThoseOfALostDisk() throws IOException {
    SingleStoreFixture fixture = createFixture();
    Document backup = fixture.waitFor(StoreFixtures.saveCatalog(fixture.store, OLD_ROWS));
    Document latest = fixture.waitFor(StoreFixtures.saveCatalog(fixture.store, NEW_ROWS));
    Supplier<Document> restoreBackup =
        () ->
            fixture.waitFor(
                fixture
                    .store
                    .getDocuments()
                    .restoreDocument(backup, InputStream.nullInputStream(), false));
    assertEquals(latest, restoreBackup.get());
    fixture.node.getDisk().wipe();
    fixture.restartStore();
    Document restored = restoreBackup.get();
    assertEquals(backup.content(), restored.content());
    assertTrue(restored.version() > latest.version());
  }

  @Test
  void missingStateFilesBesideSavedRowsAreRefused() throws IOException {
    SingleStoreFixture fixture = createFixture();
    Disk disk = fixture.node.getDisk().mount();
    disk.delete(LocalStateLog.LOG_FILE);
    disk.delete(LocalStateLog.BACKUP_FILE);
    String message = assertThrows(IOException.class, fixture::restartStore).toString();
    assertTrue(message.contains("empty data directory"), message);
  }
}
