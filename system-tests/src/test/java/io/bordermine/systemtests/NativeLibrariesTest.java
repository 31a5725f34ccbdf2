package io.bordermine.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.cli.cluster.LocalCluster;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeLibrariesTest {
  /** A regular file fails like a directory that is mounted noexec, and needs no privilege. */
  @Test
  void siteAcceptsWritesWithAnUnusableTemporaryDirectory(@TempDir Path directory) throws Exception {
    assertRestartedSiteAcceptsWrites(
        directory, file -> LocalCluster.createJavaCommand("-DZstdTempFolder=" + file));
  }

  /** The limit on the size of a file is below that of the library. */
  @Test
  void siteRestartsWithoutSpaceForTheLibrary(@TempDir Path directory) throws Exception {
    assertRestartedSiteAcceptsWrites(
        directory,
        _ -> {
          List<String> command = LocalCluster.createJavaCommand("-Djava.io.tmpdir=" + directory);
          command.addAll(0, List.of("prlimit", "--fsize=500000"));
          return command;
        });
  }

  /** {@code createCommand} receives the path of {@code cluster.json}. */
  private static void assertRestartedSiteAcceptsWrites(
      Path directory, Function<Path, List<String>> createCommand) throws Exception {
    try (var cluster = ClusterFixture.startCluster(directory, "--sites=1", "--no-count-ahead");
        BordermineClient client = cluster.createClient()) {
      cluster.killProcess("site-000-primary");
      List<String> command = createCommand.apply(cluster.getClusterFile());
      command.addAll(
          List.of("node", "--cluster=" + cluster.getClusterFile(), "--id=site-000-primary"));
      Process primary =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("logs/restarted.log").toFile())
              .start();
      try {
        RequestBody body = RequestBody.ofText("1 2\n".getBytes(UTF_8));
        assertEquals(1, client.insertBatch("site-000", "first", null, body).sequence());
      } finally {
        primary.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void readsBrotliWithAnUnusableTemporaryDirectory(@TempDir Path directory) throws Exception {
    Path file = Commands.ROOT.resolve("formats/src/test/resources/brotli.parquet");
    List<String> arguments = LocalCluster.createJavaCommand("-Djava.io.tmpdir=" + file);
    arguments.add(1, "-DZstdTempFolder=" + directory);
    arguments.addAll(List.of("mine", file.toString(), "--min-count=1"));
    var command = new ProcessBuilder(arguments);
    assertTrue(Commands.runProcess(command).assertSuccess().contains("egg"));
  }
}
