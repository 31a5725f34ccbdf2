package io.bordermine.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code ingest --spread}. */
final class SpreadTest extends CommandFixture {
  private static final String SPREAD = " --spread" + FIMI;

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 160_000})
  void trialCountsOnceAndTakesASecondFileWithSource(int basketCount) throws IOException {
    writeFile("1.dat", formatBaskets(0, basketCount));
    writeFile("2.dat", formatBaskets(0, 2));
    assertOutput("total: " + basketCount + " baskets inserted", "ingest 1.dat" + SPREAD);
    assertUnchanged("total: 0 baskets inserted, " + basketCount, "ingest 1.dat" + SPREAD);
    assertRefused("--source NAME", "ingest 2.dat" + SPREAD);
    assertOutput("total: 2 baskets inserted", "ingest 2.dat --source=second" + SPREAD);
    assertUnchanged("total: 0 baskets inserted, 2", "ingest 2.dat --source=second" + SPREAD);
    assertBaskets(formatBaskets(0, basketCount) + formatBaskets(0, 2));
  }

  @Test
  void eachSiteGetsAnEqualShare() {
    writeFile("x.dat", formatBaskets(0, 30));
    assertEquals(
        """
        a: 10 baskets inserted, 0 already present
        b: 10 baskets inserted, 0 already present
        c: 10 baskets inserted, 0 already present
        total: 30 baskets inserted, 0 already present
        """,
        runCommand("ingest x.dat" + SPREAD));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --source=trial"})
  void receiptsOfUnknownStoresAndOverlappingFilesCountOnce(String option) throws IOException {
    writeFile("1.csv", HEADER + "17,2024-03-01,1,tea\n18,2024-03-01,1,tea\n18,2024-03-02,1,jam\n");
    writeFile("2.csv", HEADER + "18,2024-03-02,1,jam\n");
    runCommand("ingest 1.csv 2.csv --spread" + option);
    assertUnchanged("total: 0 baskets inserted, 3", "ingest 1.csv --spread" + option);
    assertBaskets("tea\ntea\njam");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --source=trial"})
  void spreadLoadIsRefusedAfterASiteIsAdded(String option) throws IOException {
    writeClusterFile(List.of(sites.getUrl()), "b", "c");
    writeFile("x.csv", HEADER + formatReceipts(0, 300));
    runCommand("ingest x.csv --spread" + option);
    connectTo(sites.getUrl());
    assertRefused("site b", "ingest x.csv --spread" + option);
    assertBaskets(formatBaskets(0, 300));
  }

  /** W133 and W109. */
  @ParameterizedTest
  @ValueSource(strings = {"", " --replace", " --replace-dates --date=2024-03-01"})
  void correctionOfSpreadReceiptsWithoutSpreadIsRefused(String option) {
    writeFile("x.csv", HEADER + "c,2024-03-01,1,tea\n");
    runCommand("ingest x.csv --spread");
    assertRefused("site c", "ingest x.csv" + option);
  }

  @Test
  void spreadOfLoadedReceiptsIsRefused() {
    writeFile("x.csv", HEADER + "c,2024-03-01,1,tea\n");
    runCommand("ingest x.csv");
    assertRefused("site c", "ingest x.csv --spread");
  }

  @Test
  void replacementAtEverySiteReplacesASpreadLoad() throws IOException {
    writeFile("x.csv", HEADER + formatReceipts(0, 30));
    writeFile("y.csv", HEADER + formatReceipts(0, 2));
    writeFile("z.csv", HEADER + "a,2024-03-01,1,a\nb,2024-03-01,1,b\nc,2024-03-01,1,c\n");
    runCommand("ingest x.csv --spread");
    runCommand("ingest y.csv --spread --replace-dates --date=2024-03-01");
    assertUnchanged("total: 0 baskets inserted, 2", "ingest y.csv --spread");
    assertBaskets(formatBaskets(0, 2));
    runCommand("ingest z.csv --replace-dates --date=2024-03-01");
    assertBaskets("a\nb\nc");
  }

  /** The first three writes are the claims. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void oneOfTwoConcurrentSpreadLoadsCounts(int writeNumber) throws IOException {
    writeFile("1.dat", formatBaskets(0, 600));
    writeFile("2.dat", formatBaskets(0, 900));
    String second = "ingest 2.dat" + SPREAD;
    if (writeNumber == 1) {
      assertThrows(
          BordermineException.class,
          () -> runWithInterveningWrite("ingest 1.dat" + SPREAD, 1, () -> runCommand(second)));
    } else {
      runWithInterveningWrite(
          "ingest 1.dat" + SPREAD, writeNumber, () -> assertRefused("site a", second));
    }
    assertBaskets(formatBaskets(0, writeNumber == 1 ? 900 : 600));
  }

  /** W91. */
  @Test
  void spreadLoadThatACopyOvertakesSendsNoBasket() throws IOException {
    writeFile("x.dat", formatBaskets(0, 30));
    assertThrows(
        BordermineException.class,
        () ->
            runWithInterveningWrite(
                "ingest x.dat" + SPREAD, 2, () -> runCommand("ingest x.dat --site=c" + FIMI)));
    assertBaskets(formatBaskets(0, 30));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void interruptedSpreadLoadIsCompletedByItsRerun(int acceptedWriteCount) throws IOException {
    writeFile("x.dat", formatBaskets(0, 30));
    var remainingWrites = new AtomicInteger(acceptedWriteCount);
    try (var proxy = new InterceptingProxy(sites.getUrl())) {
      proxy.setFailingRequests(
          ErrorCode.INTERNAL,
          request -> InterceptingProxy.isWrite(request) && remainingWrites.getAndDecrement() <= 0);
      connectTo(proxy.getUrl());
      assertFails("injected", "ingest x.dat" + SPREAD);
    }
    connectTo(sites.getUrl());
    runCommand("ingest x.dat" + SPREAD);
    assertBaskets(formatBaskets(0, 30));
  }

  /** The absent site may hold the same baskets. */
  @Test
  void spreadLoadNeedsEverySite() {
    writeFile("x.dat", formatBaskets(0, 30));
    sites.stopReplica("c");
    assertEquals(1, assertFails("site c", "ingest x.dat" + SPREAD).getCode().getExitStatus());
    assertEquals(List.of(), sites.getClient().readLog("a", 1));
  }
}
