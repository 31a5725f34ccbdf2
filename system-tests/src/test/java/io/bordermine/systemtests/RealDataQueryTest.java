package io.bordermine.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.bordermine.client.BordermineClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Published data sets, spread over four sites, give the counts that other miners agree on. */
@Tag("slow")
@Tag("large-data")
final class RealDataQueryTest {
  private static final Path DATA_DIRECTORY = Commands.ROOT.resolve("../shared/data");

  /** In the order of the columns of expected.tsv, after the file and the minimum count. */
  private static final List<String> KINDS = List.of("all", "closed", "maximal");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "groceries.csv.gz",
        "bread_basket.csv.gz",
        "mushroom.dat.gz",
        "retail.dat.gz",
        "kosarak.csv.gz"
      })
  void frequentClosedAndMaximalCountsMatch(String fileName, @TempDir Path directory)
      throws Exception {
    Path file = DATA_DIRECTORY.resolve(fileName);
    assumeTrue(Files.exists(file), file + " is absent");
    List<String[]> expectedRows =
        Files.readAllLines(DATA_DIRECTORY.resolve("expected.tsv")).stream()
            .map(line -> line.split("\t"))
            .filter(row -> row[0].equals(fileName))
            .toList();
    assertFalse(expectedRows.isEmpty());
    try (var cluster = ClusterFixture.startCluster(directory, "--sites=4", "--site-processes=2");
        BordermineClient client = cluster.createClient()) {
      Commands.runBordermine("ingest", file, "--spread", "--cluster", cluster.getClusterFile())
          .assertSuccess();
      for (String[] row : expectedRows) {
        for (String kind : KINDS) {
          var query = Map.of("minCount", row[1], "kind", kind, "limit", 0);
          assertEquals(
              Integer.parseInt(row[2 + KINDS.indexOf(kind)]),
              client.readResult(client.runQuery(query, _ -> {}).resultId()).getRowCount(),
              query.toString());
        }
      }
    }
  }
}
