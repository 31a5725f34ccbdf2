package io.bordermine.node.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryIdentityTest {
  private static final List<String> OWNERS = List.of("north");

  @ParameterizedTest
  @ValueSource(strings = {"identity.json", "identity.crc"})
  void oneUnreadableFileStopsOnlyAForeignProcess(String name, @TempDir Path directory)
      throws IOException {
    DirectoryIdentity.claimDirectory(directory, "cluster", OWNERS);
    String expected = Files.readString(directory.resolve("identity.json"));
    // Reading a directory fails also for root.
    Files.delete(directory.resolve(name));
    Files.createSymbolicLink(directory.resolve(name), directory);

    Exception refusal =
        assertThrows(
            Exception.class, () -> DirectoryIdentity.claimDirectory(directory, "other", OWNERS));
    assertTrue(refusal.toString().contains("belongs to"), refusal::toString);
    DirectoryIdentity.claimDirectory(directory, "cluster", OWNERS);
    assertEquals(expected, Files.readString(directory.resolve("identity.json")));
  }

  @Test
  void retiredSiteReturnsToItsDirectory(@TempDir Path packed) throws Exception {
    DirectoryIdentity.claimDirectory(packed, "cluster", List.of("north", "south"));
    Files.createDirectories(packed.resolve("sites", "north"));
    DirectoryIdentity.claimDirectory(packed, "cluster", List.of("south"));
    assertThrows(
        Exception.class,
        () -> DirectoryIdentity.claimDirectory(packed, "cluster", List.of("west")));
    DirectoryIdentity.claimDirectory(packed, "cluster", List.of("north"));
    assertTrue(Files.readString(packed.resolve(DirectoryIdentity.FILE_NAME)).contains("north"));
  }
}
