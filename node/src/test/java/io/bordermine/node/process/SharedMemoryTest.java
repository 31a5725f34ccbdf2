package io.bordermine.node.process;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class SharedMemoryTest {
  @Test
  void deletedDirectoryIsCreatedAgain(@TempDir Path root) throws IOException {
    Path directory = root.resolve("memory");
    var memory = new SharedMemory(directory);
    Files.delete(directory);
    assertEquals(List.of(), memory.listFiles());
    Files.delete(directory);
    memory.open("leadership").close();
    assertEquals(List.of("leadership"), memory.listFiles());
    assertEquals(
        "rwx------", PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)));
  }
}
