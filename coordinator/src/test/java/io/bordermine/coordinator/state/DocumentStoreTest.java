package io.bordermine.coordinator.state;

import static io.bordermine.coordinator.state.RaftGroupFixture.waitUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.DocumentStore.Document;
import io.bordermine.coordinator.state.RaftGroupFixture.Member;
import io.bordermine.coordinator.state.documents.ValueFiles;
import io.bordermine.core.BordermineException;
import io.bordermine.runtime.transport.LinkLimit;
import io.bordermine.simulation.SimulatedDisk;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DocumentStoreTest {
  @TempDir Path directory;

  private static byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }

  @Test
  void versionsRiseAcrossDeletionsAndRestarts() throws IOException {
    var fixture = new SingleStoreFixture(1, 1);
    long expectedVersion = 0;
    for (int length : new int[] {0, 1, 128 << 10, (128 << 10) + 1, 1_000_000}) {
      Document saved =
          fixture.waitFor(
              fixture.store.getDocuments().saveDocument("group/a", createBytes(length)));
      assertEquals(++expectedVersion, saved.version());
      fixture.node.losePower();
      fixture.restartStore();
      assertEquals(List.of(saved), fixture.store.getDocuments().listDocuments("group/"));
      assertEquals(List.of(), fixture.store.getDocuments().listDocuments("catalog"));
      assertArrayEquals(createBytes(length), saved.content().toByteArray());
      fixture.waitFor(fixture.store.getDocuments().deleteDocument("group/a"));
      fixture.restartStore();
      assertEquals(Optional.empty(), fixture.store.getDocuments().findDocument("group/a"));
    }
  }

  @Test
  void oldDiskReusesNoId() throws IOException {
    var fixture = new SingleStoreFixture(1, 1);
    SimulatedDisk.Snapshot backup = fixture.node.getDisk().takeSnapshot();
    Document lost = fixture.waitFor(fixture.store.getDocuments().saveDocument("a", createBytes(1)));
    fixture.node.getDisk().restoreSnapshot(backup);
    fixture.restartStore();
    Document saved =
        fixture.waitFor(fixture.store.getDocuments().saveDocument("a", createBytes(2)));
    assertNotEquals(lost.id(), saved.id());
  }

  @Test
  void catalogFieldOfTheFirstFormatBecomesADocument() throws IOException {
    var fixture = new SingleStoreFixture(1, 1);
    fixture.waitFor(
        fixture.store.changeMembership(editor ->
            editor
                .addSite(StoreFixtures.createSite("new"))
                .setCatalog(ByteString.copyFrom(createBytes(9)))));
    fixture.restartStore();
    assertArrayEquals(createBytes(9), StoreFixtures.getCatalog(fixture.store));
    assertEquals(
        2,
        fixture
            .waitFor(fixture.store.getDocuments().saveDocument("catalog", createBytes(1)))
            .version());
  }

  @Test
  void documentsAboveTheLimitsAreRefused() throws IOException {
    var fixture = new SingleStoreFixture(1, 1);
    DocumentStore documents = fixture.store.getDocuments();
    for (String name : List.of("a", "b", "c", "c")) {
      fixture.waitFor(documents.saveDocument(name, new byte[DocumentStore.MAX_DOCUMENT_BYTES]));
    }
    Map.of("a", 1, "d", 0)
        .forEach((name, excess) -> {
          var save =
              documents.saveDocument(name, new byte[DocumentStore.MAX_DOCUMENT_BYTES + excess]);
          String failure =
              assertThrows(CompletionException.class, () -> fixture.waitFor(save)).toString();
          assertTrue(failure.contains("the limit is"), failure);
        });
  }

  @Test
  void documentAndAttachmentChangeTogetherDespitePowerLoss() throws IOException {
    for (int seed = 0; seed < 200; seed++) {
      var fixture = new SingleStoreFixture(seed, 1);
      IntFunction<CompletableFuture<Document>> saveResult =
          length ->
              fixture
                  .store
                  .getDocuments()
                  .saveDocument(
                      "result", createBytes(length), new ByteArrayInputStream(createBytes(length)));
      fixture.waitFor(saveResult.apply(10));
      fixture.node.getDisk().scheduleFault(seed % 30, fixture.node::losePower);
      CompletableFuture<Document> save = saveResult.apply(20);
      fixture.simulation.runFor(Duration.ofSeconds(1));
      fixture.node.losePower();
      fixture.restartStore();
      fixture.simulation.runFor(Duration.ofSeconds(1));
      Document document = fixture.store.getDocuments().findDocument("result").orElseThrow();
      assertEquals(save.exceptionally(_ -> document).getNow(document), document, "seed " + seed);
      try (InputStream input =
          fixture.waitFor(fixture.store.getDocuments().openAttachment(document))) {
        assertArrayEquals(document.content().toByteArray(), input.readAllBytes(), "seed " + seed);
      }
      assertEquals(
          1,
          fixture.node.getDisk().mount().listFiles().stream()
              .filter(name -> name.startsWith("attachment-"))
              .count());
    }
  }

  @Test
  void confirmedAttachmentSurvivesTheImmediateLossOfTheLeader() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      byte[] attachment = createBytes(64 * ValueFiles.CHUNK_BYTES);
      Member leader = group.waitForLeader();
      Document saved =
          leader
              .getStore()
              .getDocuments()
              .saveDocument("result", createBytes(9), new ByteArrayInputStream(attachment))
              .join();
      leader.isolated = true;
      leader.stop();
      leader.wipeDisk();
      DocumentStore successor = group.waitForLeader().getStore().getDocuments();
      assertEquals(Optional.of(saved), successor.findDocument("result"));
      try (InputStream input = successor.openAttachment(saved).join()) {
        assertArrayEquals(attachment, input.readAllBytes());
      }
      leader.isolated = false;
      leader.start();
      waitUntil(
          () -> group.members.stream().allMatch(member -> member.countFiles("attachment-") == 1));
      successor.deleteDocument("result").join();
      waitUntil(
          () -> group.members.stream().allMatch(member -> member.countFiles("attachment-") == 0));
    }
  }

  @Test
  void readyCoordinatorHasEveryAttachment() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3, new LinkLimit(0, 50))) {
      group.waitUntilReady();
      Member leader = group.waitForLeader();
      for (int index = 0; index < 12; index++) {
        StoreFixtures.saveResult(
                leader.getStore(), "result-" + index, createBytes(2 * ValueFiles.CHUNK_BYTES))
            .join();
      }
      Member follower = group.getOthers(leader).getFirst();
      follower.stop();
      follower.wipeDisk();
      follower.start();
      waitUntil(follower::isReady);
      assertEquals(12, follower.countFiles("attachment-"));
    }
  }

  @Test
  void readContinuesFromAPeerAfterACorruptChunk() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      Member leader = group.waitForLeader();
      byte[] attachment = createBytes(3 * ValueFiles.CHUNK_BYTES);
      Document saved = StoreFixtures.saveResult(leader.getStore(), "result", attachment).join();
      waitUntil(
          () -> group.members.stream().allMatch(member -> member.countFiles("attachment-") == 1));
      corruptAttachment(leader);
      try (InputStream input = leader.getStore().getDocuments().openAttachment(saved).join()) {
        assertArrayEquals(attachment, input.readAllBytes());
      }
    }
  }

  @Test
  void attachmentThatIsCorruptOnAllDisksKeepsNoCoordinatorUnready() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      Member leader = group.waitForLeader();
      byte[] attachment = createBytes(ValueFiles.CHUNK_BYTES / 2);
      Document saved = StoreFixtures.saveResult(leader.getStore(), "result", attachment).join();
      waitUntil(
          () -> group.members.stream().allMatch(member -> member.countFiles("attachment-") == 1));
      // Lets the followers learn of each other's file.
      Thread.sleep(1000);
      for (Member member : group.members) {
        corruptAttachment(member);
      }
      try (InputStream input = leader.getStore().getDocuments().openAttachment(saved).join()) {
        assertThrows(BordermineException.class, input::readAllBytes);
      }
      group.waitUntilReady();
    }
  }

  private static void corruptAttachment(Member member) throws IOException {
    try (var files = Files.newDirectoryStream(member.dataDirectory, "attachment-*")) {
      Path file = files.iterator().next();
      byte[] content = Files.readAllBytes(file);
      content[content.length / 2] ^= 1;
      Files.write(file, content);
    }
  }

  @Test
  void isolatedLeaderCannotConfirmItsLeadership() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      Member leader = group.waitForLeader();
      leader.getStore().getDocuments().confirmLeadership().join();
      leader.isolated = true;
      assertThrows(
          CompletionException.class, leader.getStore().getDocuments().confirmLeadership()::join);
    }
  }

  @Test
  void skipLandsAtTheSameByteAsARead() throws IOException {
    var fixture = new SingleStoreFixture(1, 1);
    byte[] attachment = createBytes(3 * ValueFiles.CHUNK_BYTES + 5);
    DocumentStore documents = fixture.store.getDocuments();
    Document saved =
        fixture.waitFor(
            documents.saveDocument("a", new byte[0], new ByteArrayInputStream(attachment)));
    for (int offset :
        new int[] {
          0, 7, ValueFiles.CHUNK_BYTES, 2 * ValueFiles.CHUNK_BYTES + 1, attachment.length
        }) {
      try (InputStream input = fixture.waitFor(documents.openAttachment(saved))) {
        input.skipNBytes(offset);
        assertArrayEquals(
            Arrays.copyOfRange(attachment, offset, attachment.length), input.readAllBytes());
      }
    }
  }

  @Test
  void attachmentsTakeAtMostAQuarterOfTheDisk() throws IOException {
    var fixture = new SingleStoreFixture(1, 1);
    fixture.node.getDisk().setCapacityBytes(4 * 2500);
    DocumentStore documents = fixture.store.getDocuments();
    Function<String, Document> saveResult =
        name ->
            fixture.waitFor(
                documents.saveDocument(
                    name, new byte[0], new ByteArrayInputStream(createBytes(1000))));
    assertEquals(
        List.of("a", "b"), Stream.of("a", "b").map(saveResult).map(Document::name).toList());
    String failure =
        assertThrows(CompletionException.class, () -> saveResult.apply("c")).toString();
    assertTrue(failure.contains("would exceed 2500 bytes"), failure);
    fixture.waitFor(documents.deleteDocument("a"));
    fixture.simulation.runFor(Duration.ofSeconds(1));
    assertEquals("c", saveResult.apply("c").name());
  }

  @Test
  void returningFollowerCatchesUpAndOneIntactDiskRestoresTheOthers() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      Member leader = group.waitForLeader();
      Member follower = group.getOthers(leader).getFirst();
      byte[] attachment = createBytes(ValueFiles.CHUNK_BYTES + 1);
      StoreFixtures.saveResult(leader.getStore(), "deleted", attachment).join();
      waitUntil(() -> follower.countFiles("attachment-") == 1);
      follower.stop();
      List<String> names = IntStream.range(0, 30).mapToObj(index -> "result-" + index).toList();
      leader.getStore().getDocuments().deleteDocument("deleted").join();
      names.forEach(name -> StoreFixtures.saveResult(leader.getStore(), name, attachment).join());
      follower.start();
      waitUntil(() -> follower.isReady() && follower.countFiles("attachment-") == names.size());

      for (Member member : group.getOthers(follower)) {
        member.stop();
        member.wipeDisk();
      }
      for (Member member : group.getOthers(follower)) {
        member.start();
      }
      group.waitUntilReady();
      for (Member member : group.members) {
        assertEquals(names.size(), member.countFiles("attachment-"));
        names.forEach(name ->
            assertArrayEquals(
                attachment, StoreFixtures.readResult(member.getStore(), name).join()));
      }
    }
  }
}
