package io.bordermine.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.bordermine.client.BordermineClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Spreads each public data file over four sites, and compares the results with expected.tsv. */
@Tag("slow")
@Tag("large-data")
final class PublishedDataTest {
  private static final Path DATA_DIRECTORY = Commands.ROOT.resolve("../shared/data");

  @TempDir Path directory;

  @Test
  void clusterFindsTheExpectedItemsets() throws Exception {
    assumeTrue(Files.isDirectory(DATA_DIRECTORY), DATA_DIRECTORY + " is absent");
    Map<String, List<String[]>> rowsByFile =
        Files.readAllLines(DATA_DIRECTORY.resolve("expected.tsv")).stream()
            .skip(1)
            .map(line -> line.split("\t", -1))
            .collect(Collectors.groupingBy(row -> row[0], TreeMap::new, Collectors.toList()));
    try (ClusterFixture cluster =
            ClusterFixture.startCluster(directory, "--sites=4", "--site-processes=2");
        BordermineClient client = cluster.createClient()) {
      String connection = "--cluster=" + cluster.getClusterFile();
      for (var entry : rowsByFile.entrySet()) {
        String source = "--source=" + entry.getKey();
        Commands.runBordermine(
                "ingest", DATA_DIRECTORY.resolve(entry.getKey()), "--spread", source, connection)
            .assertSuccess();
        for (String[] row : entry.getValue()) {
          List<String> actual =
              Stream.of("all", "closed", "maximal")
                  .map(kind ->
                      Map.of("minCount", Long.parseLong(row[1]), "kind", kind, "allowLag", "none"))
                  .map(query -> String.valueOf(client.runQuery(query, _ -> {}).itemsetCount()))
                  .toList();
          assertEquals(List.of(row).subList(2, 5), actual, row[0] + " at " + row[1]);
        }
        Commands.runBordermine("expire", source, connection).assertSuccess();
      }
    }
  }
}
