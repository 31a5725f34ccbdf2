package io.bordermine.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.client.Receipt;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ExpireCommandTest extends CommandFixture {
  @Test
  void datesExpireAtAllSitesOrOne() throws IOException {
    writeFile(
        "x.csv", HEADER + formatRows("a,2024-03-0%1$d,1,%1$d\nb,2024-03-0%1$d,1,b%1$d\n", 1, 5));
    runCommand("ingest x.csv");
    assertEquals(
        """
        a: 1 baskets in 1 batches expired
        b: 1 baskets in 1 batches expired
        c: 0 baskets in 0 batches expired
        total: 2 baskets in 2 batches expired
        """,
        runCommand("expire --date=2024-03-01"));
    assertUnchanged("total: 0 baskets", "expire --date=2024-03-01");
    assertOutput("b: 2 baskets", "expire --site=b --from-date=2024-03-02 --to-date=2024-03-03");
    assertBaskets("2\n3\n4\nb4");
    assertOutput("total: 4 baskets inserted, 4 already present", "ingest x.csv");
  }

  @Test
  void allDatesEndATrial() throws IOException {
    writeFile("x.dat", formatBaskets(0, 2));
    writeFile("y.dat", formatBaskets(2, 9));
    runCommand("ingest x.dat --spread" + FIMI);
    assertOutput("total: 2 baskets", "expire --all-dates");
    runCommand("ingest y.dat --spread" + FIMI);
    assertBaskets(formatBaskets(2, 9));
  }

  /** L2 and L62: a file's name is no source, so two nights share one only if the user says so. */
  @Test
  void sourceExpiresOnlyWhatWasLoadedUnderItsName() throws IOException {
    writeFile("export.csv", HEADER + formatReceipts(0, 50));
    runCommand("ingest export.csv");
    writeFile("export.csv", HEADER + formatReceipts(50, 51) + "a,2024-03-02,1,51\n");
    runCommand("ingest export.csv --source=night");
    writeFile("export.csv", HEADER + "a,2024-03-03,1,tea\n");
    runCommand("ingest export.csv --source=night.2");
    assertUnchanged("total: 0 baskets", "expire --source=export.csv");
    assertOutput("total: 1 baskets", "expire --source=night --date=2024-03-02");
    assertBaskets(formatBaskets(0, 51) + "tea");
    runCommand("expire --source=night");
    assertBaskets(formatBaskets(0, 50) + "tea");
  }

  @Test
  void correctionExpiresTogetherWithItsOriginal() throws IOException {
    writeFile("x.csv", HEADER + "a,2024-03-01,1,tea\nb,2024-03-01,1,jam\n");
    writeFile("fix.csv", HEADER + "b,2024-03-01,1,egg\nc,2024-03-01,1,ham\n");
    runCommand("ingest x.csv --source=day");
    runCommand("ingest fix.csv --source=fix --replace");
    assertRefused("site b", "expire --source=fix");
    runCommand("expire --source=fix --source=day");
    assertBaskets("");
  }

  /** L69. */
  @ParameterizedTest
  @CsvSource({
    "--source=first, --source=second, --source=first",
    "--source=first, '', --source=first",
    "--site=a --batch-id=first, --site=a --batch-id=second, --site=a first",
    "--site=a --batch-id=first, '', --site=a first"
  })
  void whollySkippedLoadKeepsItsReceipts(String first, String second, String expiry)
      throws IOException {
    writeFile("x.csv", HEADER + formatReceipts(0, 5));
    runCommand("ingest x.csv " + first);
    String repeated = ("ingest x.csv " + second).strip();
    assertOutput("5 already present", repeated);
    assertUnchanged("5 already present", repeated);
    assertFails("also brought", "expire " + expiry);
    assertBaskets(formatBaskets(0, 5));
  }

  @Test
  void forceExpiresSharedReceipts() throws IOException {
    writeFile("1.csv", HEADER + formatReceipts(0, 5));
    writeFile("2.csv", HEADER + formatReceipts(3, 9));
    runCommand("ingest 1.csv --source=first");
    runCommand("ingest 2.csv --source=second");
    assertRefused("site a", "expire --source=first");
    runCommand("expire --source=first --force");
    assertBaskets(formatBaskets(5, 9));
  }

  @Test
  void refusalOfOneBatchExpiresNone() throws IOException {
    var receipt = new Receipt("1", List.of("tea"));
    insertReceipts("unshared", DATE, receipt);
    insertReceipts("shared", DATE.plusDays(1), receipt);
    insertReceipts("later", DATE.plusDays(1), receipt);
    assertRefused("NOT_FOUND", "expire --site=a unshared misspelled");
    assertRefused("later", "expire --site=a unshared shared");
    assertOutput("2 baskets in 3 batches", "expire --site=a unshared shared later");
    assertBaskets("");
  }

  @Test
  void absentSiteFailsTheCommandAfterTheOthersHaveExpired() throws IOException {
    writeFile("x.csv", HEADER + "a,2024-03-01,1,tea\nb,2024-03-01,1,jam\n");
    runCommand("ingest x.csv --source=day");
    sites.stopReplica("a");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertEquals(1, assertFails("site a", "expire --source=day").getCode().getExitStatus());
      assertContains("a: failed after 0", lastOutput);
    }
    assertBaskets("tea");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", " --site=a", " till", " --from-date=2024-03-01", " --site=a --all-dates till"})
  void incompleteSelectionIsRefused(String arguments) {
    insertReceipts("till", DATE, new Receipt("1", List.of("tea")));
    assertRefused("INVALID_ARGUMENT", "expire" + arguments);
  }
}
