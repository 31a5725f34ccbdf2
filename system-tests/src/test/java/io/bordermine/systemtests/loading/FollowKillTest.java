package io.bordermine.systemtests.loading;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.cli.cluster.LocalCluster;
import io.bordermine.systemtests.ClusterFixture;
import io.bordermine.systemtests.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Kills {@code ingest --follow} while it loads and moves files, and a site's primary meanwhile. */
@Tag("slow")
final class FollowKillTest {
  private static final int FILE_COUNT = 120;
  private static final int KILL_COUNT = 12;

  @TempDir private Path directory;

  @Test
  void everyFileCountsOnceAndTheLastCorrectionStays() throws Exception {
    Path input = Files.createDirectory(directory.resolve("in"));
    for (int index = 0; index < FILE_COUNT; index++) {
      // Each file has a new receipt and a correction. Every third one has both sites.
      String rows = "%1$s,2024-03-01,r%2$d,tea\n%1$s,2024-03-01,corrected,version-%2$d\n";
      Files.writeString(
          input.resolve("%03d.csv".formatted(index)),
          "site,date,receipt,item\n"
              + rows.formatted("site-000", index)
              + (index % 3 == 0 ? rows.formatted("site-001", index) : ""));
    }
    try (var cluster = ClusterFixture.startCluster(directory.resolve("cluster"), "--sites=2")) {
      Random random = new Random(1);
      for (int round = 0; round <= KILL_COUNT; round++) {
        if (round == KILL_COUNT / 4) {
          cluster.killProcess("site-001-primary");
        } else if (round == 3 * KILL_COUNT / 4) {
          cluster.startProcesses("site-001-primary");
        }
        int expectedCount =
            round == KILL_COUNT ? FILE_COUNT : Math.min(countDoneFiles() + 1, FILE_COUNT / 2);
        Process process = startFeed(cluster);
        try {
          ClusterFixture.waitUntil(
              expectedCount + " files are done",
              () -> {
                assertTrue(process.isAlive(), Files.readString(directory.resolve("feed.log")));
                return countDoneFiles() >= expectedCount;
              });
          Thread.sleep(random.nextInt(100));
        } finally {
          process.destroyForcibly().waitFor();
        }
      }
      String rows =
          Commands.runBordermine(
                  "query",
                  "--cluster=" + cluster.getClusterFile(),
                  "--min-count=1",
                  "--allow-lag=none",
                  "--format=ndjson")
              .assertSuccess();
      assertEquals(
          Set.of(
              "tea=" + (FILE_COUNT + FILE_COUNT / 3),
              "version-" + (FILE_COUNT - 1) + "=1",
              "version-" + (FILE_COUNT - 3) + "=1"),
          rows.lines()
              .map(JsonMapper.shared()::readTree)
              .map(row -> row.at("/items/0").asString() + "=" + row.get("count"))
              .collect(Collectors.toSet()));
      assertEquals(FILE_COUNT, countDoneFiles());
    }
  }

  private Process startFeed(ClusterFixture cluster) throws IOException {
    List<String> command =
        LocalCluster.createJavaCommand("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");
    command.addAll(
        List.of(
            "ingest",
            "in",
            "--follow",
            "--done-directory=done",
            "--rejected-directory=rejected",
            "--min-file-age-seconds=0",
            "--replace",
            "--retry-seconds=1",
            "--cluster=" + cluster.getClusterFile()));
    return new ProcessBuilder(command)
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("feed.log").toFile()))
        .start();
  }

  private int countDoneFiles() throws IOException {
    try (Stream<Path> files = Files.list(Files.createDirectories(directory.resolve("done")))) {
      return (int) files.count();
    }
  }
}
