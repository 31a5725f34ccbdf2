package io.bordermine.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherTest {
  /** Creates a cache as a copy of the jar, and prints the AOT cache that it is given. */
  private static final String MOCK_JAVA =
      """
      #!/bin/sh
      for argument; do
        case $argument in
          -XX:AOTCacheOutput=* | -XX:ArchiveClassesAtExit=*) cp bordermine.jar "${argument#*=}" ;;
          -XX:AOTCache=*) cat "${argument#*=}" ;;
        esac
      done
      """;

  @TempDir private Path directory;

  @Test
  void neverUsesCacheOfAnotherJar() throws IOException, InterruptedException {
    Files.createDirectory(directory.resolve("bin"));
    for (String script : List.of("bin/bordermine", "bin/common.sh")) {
      Files.copy(Path.of(System.getProperty("bordermine.root"), script), directory.resolve(script));
    }
    Files.writeString(directory.resolve("release"), "JAVA_VERSION=\"25\"\n");
    assertTrue(
        Files.writeString(directory.resolve("bin/java"), MOCK_JAVA).toFile().setExecutable(true));

    assertEquals("first", launchJar("first", "2020-02-01T00:00:00Z"));
    assertEquals("newer", launchJar("newer", "2020-03-01T00:00:00Z"));
    assertEquals("older", launchJar("older", "2020-01-01T00:00:00Z"));
    // Another process is creating the cache.
    Files.createDirectory(directory.resolve("mine.aot.tmp"));
    assertEquals("", launchJar("newest", "2020-04-01T00:00:00Z"));
  }

  private String launchJar(String content, String modificationTime)
      throws IOException, InterruptedException {
    Files.setLastModifiedTime(
        Files.writeString(directory.resolve("bordermine.jar"), content),
        FileTime.from(Instant.parse(modificationTime)));
    var builder =
        new ProcessBuilder("bash", "bin/bordermine", "mine").directory(directory.toFile());
    builder.environment().put("JAVA_HOME", directory.toString());
    Process process = builder.redirectError(ProcessBuilder.Redirect.DISCARD).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, process.waitFor());
    return output;
  }
}
