package io.bordermine.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.bordermine.formats.Gzip;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A chain's receipts, loaded by store and date, give the same itemsets as {@code mine}. */
@Tag("slow")
@Tag("large-data")
final class StoreDataTest {
  private static final Path FILE =
      Commands.ROOT.resolve("../shared/data/complete_journey/transactions.csv.gz");

  @Test
  void clusterOfAllStoresEqualsMine(@TempDir Path directory) throws Exception {
    assumeTrue(Files.exists(FILE), FILE + " is absent");
    List<String> stores;
    try (var lines =
        new BufferedReader(
            new InputStreamReader(Gzip.openStream(Files.newInputStream(FILE)), UTF_8))) {
      stores =
          lines
              .lines()
              .skip(1)
              .map(line -> line.substring(0, line.indexOf(',')))
              .distinct()
              .toList();
    }
    assertEquals(457, stores.size());
    List<String> expected = listItemsets("mine", FILE.toString());
    assertTrue(expected.size() > 1000);

    try (var cluster =
        ClusterFixture.startCluster(
            directory,
            "--site-ids=" + String.join(",", stores),
            "--site-processes=2",
            "--no-count-ahead")) {
      String connection = "--cluster=" + cluster.getClusterFile();
      Commands.runBordermine("ingest", FILE, connection).assertSuccess();
      String repeated = Commands.runBordermine("ingest", FILE, connection).assertSuccess();
      assertTrue(repeated.contains(" 0 baskets inserted"), repeated);
      assertEquals(expected, listItemsets("query", connection));
    }
  }

  private static List<String> listItemsets(String command, String input) throws Exception {
    return Commands.runBordermine(command, input, "--min-support=0.05%", "--format=csv")
        .assertSuccess()
        .lines()
        .toList();
  }
}
