package io.bordermine.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** {@code ingest --replace-dates}. */
final class OverwriteTest extends CommandFixture {
  private static final String OVERWRITE = " --replace-dates --date=2024-03-01";

  /** L65. */
  @Test
  void lateReceiptOfThePreviousDayDoesNotReplaceThatDay() throws IOException {
    writeFile("first.csv", HEADER + formatReceipts(0, 300));
    writeFile("second.csv", HEADER + "a,2024-03-02,1,tea\na,2024-03-01,300,300\n");
    runCommand("ingest first.csv");
    assertRefused("needs the dates to replace", "ingest second.csv --replace-dates");
    assertRefused(
        "line 3 is dated 2024-03-01, but --date is 2024-03-02",
        "ingest second.csv --replace-dates --date=2024-03-02");
    runCommand("ingest second.csv");
    assertBaskets(formatBaskets(0, 301) + "tea");
  }

  @Test
  void replaceDatesKeepsAllFilesInOneSequence() throws IOException {
    writeFile("1.csv", HEADER + formatReceipts(0, 10));
    writeFile("2.csv", HEADER + formatReceipts(5, 17) + "a,2024-03-02,1,17\n");
    writeFile("3.csv", HEADER + formatReceipts(90, 95));
    runCommand("ingest 3.csv");
    String command =
        "ingest 1.csv 2.csv --replace-dates --from-date=2024-03-01 --to-date=2024-03-02";
    assertOutput("18 baskets inserted, 5 already present, 5 removed", command);
    assertBaskets(formatBaskets(0, 18));
    assertEquals(
        1,
        sites.getClient().readLog("a", 2).stream()
            .filter(entry -> entry.basketCount() > 0)
            .count());
    assertOutput("0 baskets inserted, 23 already present\n", command);
  }

  @Test
  void rangeIsClearedOnlyAtTheSitesOfTheInput() throws IOException {
    writeFile(
        "old.csv", HEADER + formatRows("a,2024-03-0%1$d,1,%1$d\n", 1, 5) + "b,2024-03-02,1,b\n");
    writeFile("new.csv", HEADER + "a,2024-03-02,1,tea\n");
    runCommand("ingest old.csv");
    String command = "ingest new.csv --replace-dates --from-date=2024-03-02 --to-date=2024-03-03";
    assertRefused("site a, 2024-03-03 would be emptied", command);
    runCommand(command + " --allow-empty-dates");
    assertBaskets("1\ntea\n4\nb");
  }

  @Test
  void siteWithOnlyReturnsIsEmptiedOnlyOnRequest() throws IOException {
    writeFile("old.csv", HEADER + "b,2024-03-01,1,jam\n");
    writeFile("new.csv", QUANTITY_HEADER + "a,2024-03-01,1,tea,1\nb,2024-03-01,1,jam,-1\n");
    runCommand("ingest old.csv");
    assertRefused("site b, 2024-03-01 would be emptied", "ingest new.csv" + OVERWRITE);
    assertOutput("1 returns", "ingest new.csv --allow-empty-dates" + OVERWRITE);
    assertBaskets("tea");
  }

  @Test
  void emptyFileClearsTheSiteAndDateOfItsOptionsOnlyOnRequest() throws IOException {
    writeFile("x.dat", formatBaskets(0, 5));
    writeFile("empty.dat", "");
    runCommand("ingest x.dat" + DATED);
    assertUnchanged("total: 0 baskets inserted", "ingest empty.dat" + FIMI + OVERWRITE);
    assertUnchanged(
        "total: 0 baskets inserted", "ingest empty.dat --site=a --replace-dates" + FIMI);
    assertRefused("the 5 baskets", "ingest empty.dat --replace-dates" + DATED);
    assertRefused("--allow-empty-dates", "ingest empty.dat --replace-dates --batch-id=b" + DATED);
    assertOutput("5 removed", "ingest empty.dat --replace-dates --allow-empty-dates" + DATED);
    assertBaskets("");
  }

  @Test
  void overwriteChangesTheKindOfItsDate() throws IOException {
    writeFile("x.csv", HEADER + formatReceipts(0, 5));
    writeFile("x.dat", formatBaskets(5, 9));
    runCommand("ingest x.csv");
    runCommand("ingest x.dat --replace-dates" + DATED);
    assertUnchanged("4 already present", "ingest x.dat" + DATED);
    assertBaskets(formatBaskets(5, 9));
    runCommand("ingest x.csv" + OVERWRITE);
    assertUnchanged("5 already present", "ingest x.csv");
    assertBaskets(formatBaskets(0, 5));
  }

  @Test
  void removedBasketsAreNeverReportedAsPresent() throws IOException {
    writeFile("1.dat", formatBaskets(0, 200));
    writeFile("2.dat", formatBaskets(200, 400));
    writeFile("fixed.dat", formatBaskets(0, 199));
    runCommand("ingest 1.dat" + DATED);
    runCommand("ingest 2.dat --source=second" + DATED);
    runCommand("ingest fixed.dat --replace-dates" + DATED);
    assertRefused("differ", "ingest 1.dat" + DATED);
    writeFile("fixed.dat", formatBaskets(0, 250));
    assertRefused("differ", "ingest fixed.dat" + DATED);
    assertUnchanged("0 already present, 200 skipped", "ingest 2.dat --source=second" + DATED);
    assertOutput("200 baskets inserted", "ingest 2.dat --source=again" + DATED);
    assertBaskets(formatBaskets(0, 199) + formatBaskets(200, 400));
    runCommand("expire --date=2024-03-01");
    assertOutput("200 baskets inserted", "ingest 1.dat" + DATED);
    assertBaskets(formatBaskets(0, 200));
  }

  @Test
  void undatedInputReplacesTheUndatedPartition() throws IOException {
    writeFile("x.dat", formatBaskets(0, 5));
    runCommand("ingest x.dat --site=a" + FIMI);
    writeFile("x.dat", formatBaskets(0, 7));
    assertRefused(
        "no date column",
        "ingest x.dat --site=a --replace-dates --from-date=2024-03-01 --to-date=2024-03-02" + FIMI);
    runCommand("ingest x.dat --site=a --replace-dates" + FIMI);
    assertBaskets(formatBaskets(0, 7));
  }

  @Test
  void repeatedReplacementWithABatchIdIsADuplicate() throws IOException {
    writeFile("x.dat", formatBaskets(0, 5));
    writeFile("y.dat", formatBaskets(5, 7));
    runCommand("ingest x.dat --replace-dates --batch-id=first" + DATED);
    runCommand("ingest y.dat --replace-dates --batch-id=second" + DATED);
    assertUnchanged("5 skipped", "ingest x.dat --replace-dates --batch-id=first" + DATED);
    assertBaskets(formatBaskets(5, 7));
  }
}
