package io.bordermine.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The routing of an input to its sites, the checks before the first write, and absent sites. */
final class SeveralSitesTest extends CommandFixture {
  private static final String TWO_SITES = HEADER + "a,2024-03-01,1,tea\nb,2024-03-01,1,jam\n";

  @Test
  void badRowInALaterFileInsertsNothing() {
    writeFile("1.csv", HEADER + formatReceipts(0, 10));
    writeFile("2.csv", HEADER + "z,2024-03-01,20,1\n");
    assertRefused("not a site", "ingest 1.csv 2.csv");
  }

  @Test
  void siteOptionMustAgreeWithTheSiteColumn() throws IOException {
    writeFile("1.csv", HEADER + "17,2024-03-01,1,1\n");
    writeFile("2.csv", HEADER + "18,2024-03-01,1,1\n");
    writeFile("b.csv", HEADER + "b,2024-03-01,1,1\n");
    writeFile("a.token", "token");
    assertRefused("'17' and '18', but --site is a", "ingest 1.csv 2.csv --site=a");
    assertRefused("'b', but --site is a", "ingest b.csv --site=a");
    assertRefused("'b', but --site is a", "ingest b.csv --site=a --token-file a.token");
    assertOutput("a: 1 baskets inserted", "ingest 1.csv --site=a");
  }

  @Test
  void inputWithoutASiteNeedsAnOptionUnlessTheClusterHasOne() {
    writeFile("x.dat", formatBaskets(0, 5));
    assertRefused("no site column", "ingest x.dat" + FIMI);
    writeClusterFile(List.of(sites.getUrl()), "b");
    assertOutput("b: 5 baskets inserted", "ingest x.dat" + FIMI);
  }

  /** O128. */
  @ParameterizedTest
  @ValueSource(strings = {"", " --spread", " --separate-tables"})
  void rowOutsideTheWindowInsertsNothing(String option) throws Exception {
    restartWithWindow();
    writeFile("x.csv", TWO_SITES + "b,2099-03-01,1,egg\n");
    assertRefused("OUTSIDE_WINDOW", "ingest x.csv" + option);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --separate-tables"})
  void limitOfTagValuesAtOneSiteStopsAllWrites(String option) throws IOException {
    String header = "site,date,receipt,item,cashier\n";
    String command = " --tag-column=cashier" + option;
    writeFile("first.csv", header + formatCashiers("b,2024-03-01", 0, 100));
    runCommand("ingest first.csv" + command);
    String rows = header + formatCashiers("a,2024-03-02", 100, 150);
    writeFile("second.csv", rows + formatCashiers("b,2024-03-02", 100, 129));
    assertFails("'cashier' exceeds the limit", "ingest second.csv" + command);
    assertEquals(100, sites.readBaskets().size());
    // The values of one site do not count at another.
    writeFile("third.csv", rows + formatCashiers("b,2024-03-02", 90, 128));
    assertOutput("total: 88 baskets inserted", "ingest third.csv" + command);
  }

  private static String formatCashiers(String partition, int firstId, int endId) {
    return IntStream.range(firstId, endId)
        .mapToObj(id -> "%s,%d,tea,c%<d\n".formatted(partition, id))
        .collect(Collectors.joining());
  }

  /** O128. */
  @Test
  void siteThatRefusesTheTokenStopsAllWrites() throws IOException {
    writeFile("x.csv", TWO_SITES);
    runCommand("ingest x.csv --where=site=a");
    writeFile("x.csv", TWO_SITES + "a,2024-03-01,2,egg\n");
    try (var proxy = new InterceptingProxy(sites.getUrl())) {
      proxy.setFailingRequests(ErrorCode.PERMISSION_DENIED, request -> request.contains("/b/"));
      connectTo(proxy.getUrl());
      assertFails("PERMISSION_DENIED: site b", "ingest x.csv");
      assertFails("PERMISSION_DENIED: site b", "expire --all-dates");
    }
    assertBaskets("tea");
  }

  /** O128. */
  @ParameterizedTest
  @ValueSource(strings = {"", " --separate-tables"})
  void conflictAtOneSiteStopsAllWrites(String option) {
    writeFile("b.csv", HEADER + "b,2024-03-01,1,egg\n");
    writeFile("x.csv", TWO_SITES);
    runCommand("ingest b.csv" + option);
    assertRefused("site b", "ingest x.csv" + option);
  }

  @Test
  void siteThatIsDownDoesNotStopTheOthers() throws IOException {
    writeFile("x.csv", TWO_SITES);
    sites.stopReplica("a");
    assertEquals(1, assertFails("site a", "ingest x.csv").getCode().getExitStatus());
    assertEquals(
        """
        a: failed after 0 baskets inserted, 0 already present
        b: 1 baskets inserted, 0 already present
        total: 1 baskets inserted, 0 already present
        """,
        lastOutput);
    assertBaskets("jam");
  }

  /** Sites are independent after the checks. */
  @Test
  void siteThatReturnsIsCheckedAndReportedByItself() throws IOException {
    writeFile("a.csv", HEADER + "a,2024-03-01,1,egg\n");
    writeFile("x.csv", TWO_SITES + "a,2024-02-29,1,ham\n");
    runCommand("ingest a.csv");
    try (var proxy = new InterceptingProxy(sites.getUrl())) {
      proxy.setFailingRequests(
          ErrorCode.UNAVAILABLE,
          request -> request.contains("/a/") && sites.getClient().readLog("b", 1).isEmpty());
      connectTo(proxy.getUrl());
      assertFails("BATCH_CONFLICT: site a", "ingest x.csv --retry-seconds=60");
    }
    assertContains(
        "a: failed after 0 baskets inserted, 0 already present\nb: 1 baskets", lastOutput);
    assertBaskets("egg\njam");
  }

  @Test
  void reloadRestoresWhatOneSiteHasLost() throws Exception {
    writeFile("x.csv", TWO_SITES);
    writeFile("x.dat", formatBaskets(0, 9));
    String spread = "ingest x.dat --spread --source=trial --date=2024-03-01" + FIMI;
    runCommand("ingest x.csv");
    runCommand(spread);
    sites.close();
    for (String node : List.of("primary", "replica")) {
      Files.move(directory.resolve(node, "a"), directory.resolve(node, "lost"));
    }
    startSites();
    assertOutput("total: 1 baskets inserted, 1 already present", "ingest x.csv");
    assertOutput("total: 3 baskets inserted, 6 already present", spread);
    assertBaskets("tea\njam\n" + formatBaskets(0, 9));
  }

  @Test
  void commandsIgnoreTheStateOfAReplacedPrimary() throws Exception {
    writeFile("x.dat", formatBaskets(0, 200));
    try (var replaced = new InProcessSites(directory.resolve("replaced"), "a")) {
      writeClusterFile(List.of(replaced.getUrl(), sites.getUrl()), "a");
      runCommand("ingest x.dat --source=monday" + DATED);
      replaced.stopReplica("a");
      assertOutput("200 baskets inserted", "ingest x.dat --source=monday" + DATED);
      assertBaskets(formatBaskets(0, 200));
      runCommand("ingest x.dat --source=tuesday --additional" + DATED);
      runCommand("expire --source=monday --source=tuesday");
      assertBaskets("");
    }
  }
}
