package io.bordermine.node.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ClusterSettings;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberIdentityTest {
  private @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"", " \n", "uninitialized\n"})
  void blankMachineIdIsRefused(String content) throws IOException {
    Path file = Files.writeString(directory.resolve("machine-id"), content);
    String message =
        assertThrows(BordermineException.class, () -> MemberIdentity.readMachineId(null, file))
            .toString();
    assertTrue(message.contains("BORDERMINE_MACHINE_ID"), message);
    Files.writeString(file, "abc\n");
    assertThrows(BordermineException.class, () -> MemberIdentity.readMachineId(content, file));
  }

  @Test
  void containerGetsTheIdOfItsMachineFromTheVariable() throws IOException {
    Path file = directory.resolve("machine-id");
    assertThrows(BordermineException.class, () -> MemberIdentity.readMachineId(null, file));
    assertEquals("abc", MemberIdentity.readMachineId("abc", file));
    Files.writeString(file, "abc\n");
    assertEquals("abc", MemberIdentity.readMachineId(null, file));
  }

  @Test
  void idIsFixedByTheMachineAndTheDirectory() {
    long id = MemberIdentity.computeMemberId("abc", Path.of("/data/north"));
    assertEquals(-4748514311863840093L, id);
    assertNotEquals(id, MemberIdentity.computeMemberId("abd", Path.of("/data/north")));
    assertNotEquals(id, MemberIdentity.computeMemberId("abc", Path.of("/data/north-2")));
  }

  @Test
  void localClusterKeepsItsIdsThroughALinkAndAMove() throws IOException {
    var coordinator =
        new ProcessConfiguration(
            "c", Role.COORDINATOR, URI.create("http://127.0.0.1:1"), 2, null, "c", "c.pid");
    var cluster =
        ClusterConfiguration.create(
            "local", null, ClusterSettings.DEFAULT, List.of(coordinator), List.of());
    Path root = Files.createDirectory(directory.resolve("first"));
    long id =
        MemberIdentity.readMemberId(cluster, root.resolve("cluster.json"), root.resolve("data/p"));
    Path link = Files.createSymbolicLink(directory.resolve("link"), root);
    assertEquals(
        id,
        MemberIdentity.readMemberId(cluster, link.resolve("cluster.json"), root.resolve("data/p")));
    Path movedFile = Files.move(root, directory.resolve("second")).resolve("cluster.json");
    assertEquals(
        id, MemberIdentity.readMemberId(cluster, movedFile, movedFile.resolveSibling("data/p")));
    assertNotEquals(
        id, MemberIdentity.readMemberId(cluster, movedFile, movedFile.resolveSibling("data/r")));
  }
}
