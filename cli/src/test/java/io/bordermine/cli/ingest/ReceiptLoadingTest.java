package io.bordermine.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.client.Receipt;
import io.bordermine.client.RequestBody;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code ingest} of input with ids. */
final class ReceiptLoadingTest extends CommandFixture {
  private static final String SALES =
      QUANTITY_HEADER + "a,2024-03-01,1,tea,1\na,2024-03-01,1,jam,1\na,2024-03-01,2,egg,1\n";
  private static final String VOID =
      QUANTITY_HEADER + "a,2024-03-01,2,egg,1\na,2024-03-01,2,egg,-1\n";

  @Test
  void rerunOverlapAndLateFileCountEachReceiptOnce() throws IOException {
    writeFile("1.csv", HEADER + formatReceipts(0, 10));
    writeFile("2.csv", HEADER + formatReceipts(5, 17) + "a,2024-03-02,5,50\n");
    assertEquals("a: 10 baskets inserted, 0 already present\n", runCommand("ingest 1.csv"));
    assertUnchanged("0 baskets inserted, 10 already present", "ingest 1.csv");
    assertOutput("8 baskets inserted, 5 already present", "ingest 2.csv");
    assertBaskets(formatBaskets(0, 17) + "50");
  }

  @Test
  void filesOfOneCommandMayOverlap() throws IOException {
    writeFile("1.csv", HEADER + formatReceipts(0, 10));
    writeFile("2.csv", HEADER + formatReceipts(5, 17));
    assertOutput("17 baskets inserted, 5 already present", "ingest 1.csv 2.csv");
    assertBaskets(formatBaskets(0, 17));
  }

  @Test
  void changedReceiptsConflictUntilTheyAreReplaced() throws IOException {
    writeFile("old.csv", HEADER + formatReceipts(0, 3));
    writeFile("new.csv", HEADER + "a,2024-02-29,1,8\na,2024-03-01,1,9\n");
    runCommand("ingest old.csv");
    assertRefused("--replace", "ingest new.csv");
    assertOutput("1 baskets inserted, 0 already present, 1 replaced", "ingest new.csv --replace");
    assertUnchanged("0 baskets inserted, 2 already present", "ingest new.csv --replace");
    assertOutput("2 already present, 1 skipped as corrected or voided", "ingest old.csv");
    assertBaskets("0\n2\n8\n9");
  }

  @Test
  void conflictInTheLastBatchInsertsNothing() throws IOException {
    writeFile("old.csv", HEADER + "a,2024-03-01,99999,tea\n");
    writeFile("new.csv", HEADER + formatReceipts(0, 100_000));
    runCommand("ingest old.csv");
    assertRefused("--replace", "ingest new.csv");
    assertOutput(
        "99999 baskets inserted, 0 already present, 1 replaced", "ingest new.csv --replace");
    assertBaskets(formatBaskets(0, 100_000));
  }

  @Test
  void voidRemovesItsReceiptOnlyWithReplace() throws IOException {
    writeFile("sales.csv", SALES);
    writeFile("void.csv", VOID);
    runCommand("ingest sales.csv");
    assertRefused("--replace", "ingest void.csv");
    assertOutput("1 removed", "ingest void.csv --replace");
    assertBaskets("jam tea");
  }

  @Test
  void voidOfAnOverwriteKeepsTheSaleOut() throws IOException {
    writeFile("sales.csv", SALES);
    writeFile("void.csv", VOID);
    assertOutput(
        "0 baskets inserted, 0 already present", "ingest void.csv --replace-dates --date=" + DATE);
    assertOutput("1 skipped as corrected or voided", "ingest sales.csv");
    assertBaskets("jam tea");
  }

  @Test
  void voidWithoutReplaceKeepsTheSaleOut() throws IOException {
    writeFile("sales.csv", SALES);
    writeFile("void.csv", VOID);
    assertOutput("1 voids without a receipt", "ingest void.csv");
    assertUnchanged("1 voids without a receipt", "ingest void.csv");
    assertOutput("1 skipped as corrected or voided", "ingest sales.csv");
    assertBaskets("jam tea");
  }

  /** W137. */
  @ParameterizedTest
  @ValueSource(strings = {"", " --replace"})
  void voidBeforeItsSaleKeepsTheSaleOut(String option) throws IOException {
    writeFile("sales.csv", SALES);
    writeFile("void.csv", VOID);
    assertOutput("1 voids without a receipt", "ingest void.csv --replace");
    assertOutput(
        "1 baskets inserted, 0 already present, 1 skipped as corrected or voided",
        "ingest sales.csv" + option);
    assertBaskets("jam tea");
  }

  /** W138. */
  @Test
  void receiptThatATillHasRemovedDoesNotReturnWithItsFile() throws IOException {
    writeFile("sales.csv", SALES);
    runCommand("ingest sales.csv --replace");
    var removal = RequestBody.ofReceipts(List.of(new Receipt("2", List.of())));
    assertEquals(1, sites.getClient().replaceReceipts("a", "void", DATE, removal).removedCount());
    assertOutput("1 skipped as corrected or voided", "ingest sales.csv --replace");
    assertBaskets("jam tea");
  }

  /** W138. */
  @Test
  void voidWithAWrongDateIsReported() throws IOException {
    writeFile("sales.csv", SALES);
    writeFile("void.csv", VOID.replace("03-01", "03-02"));
    runCommand("ingest sales.csv");
    assertOutput("0 already present, 1 voids without a receipt", "ingest void.csv --replace");
    assertBaskets("egg\njam tea");
  }

  /** L67. */
  @Test
  void lateReturnLineRemovesNoReceipt() throws IOException {
    writeFile("sales.csv", SALES);
    writeFile("late.csv", QUANTITY_HEADER + "a,2024-03-01,1,jam,-1\n");
    runCommand("ingest sales.csv");
    assertRefused("--sales-sign", "ingest late.csv --replace");
    assertUnchanged("1 returns skipped", "ingest late.csv --replace --sales-sign=positive");
    writeFile("late.csv", QUANTITY_HEADER + "a,2024-03-01,1,jam,-1\na,2024-03-01,3,ham,1\n");
    assertOutput(
        "1 baskets inserted, 0 already present, 1 returns skipped", "ingest late.csv --replace");
    assertBaskets("egg\nham\njam tea");
  }

  /** L67. */
  @Test
  void lateExchangeReplacesNoReceipt() throws IOException {
    writeFile("sales.csv", SALES);
    String exchange = QUANTITY_HEADER + "a,2024-03-01,1,jam,-1\na,2024-03-01,1,ham,1\n";
    writeFile("late.csv", exchange);
    runCommand("ingest sales.csv");
    assertRefused("sum below zero", "ingest late.csv --replace");
    assertRefused("sum below zero", "ingest late.csv --replace --site=a --batch-id=late");
    writeFile("new.csv", exchange.replace("01,1,", "01,3,") + "a,2024-03-01,2,rye,1\n");
    assertOutput("1 baskets inserted, 0 already present, 1 replaced", "ingest new.csv --replace");
    assertUnchanged("2 already present", "ingest new.csv --replace");
    assertBaskets("ham\njam tea\nrye");
  }

  /** W136. */
  @Test
  void exportWithAnAddedTillColumnIsRefused() throws IOException {
    writeFile(
        "x.csv",
        "site,date,till,receipt,item\n" + formatRows("a,2024-03-01,3,%1$d,%1$d\n", 0, 100));
    runCommand("ingest x.csv --ignore-column=till");
    assertRefused("id fields", "ingest x.csv --basket-column=till,receipt --item-column=item");
    assertBaskets(formatBaskets(0, 100));
  }

  /** W136. */
  @ParameterizedTest
  @ValueSource(strings = {"%1$06d", " %1$d ", "\u202D%1$d\u202C"})
  void paddedIdsCountOnce(String idFormat) throws IOException {
    writeFile("x.csv", HEADER + formatReceipts(0, 100));
    writeFile("y.csv", HEADER + formatRows("a,2024-03-01," + idFormat + ",%1$d\n", 0, 100));
    runCommand("ingest x.csv");
    assertUnchanged("0 baskets inserted, 100 already present", "ingest y.csv");
    assertOutput(
        "100 baskets inserted", "ingest x.csv y.csv --replace-dates --date=2024-03-01 --site=a");
    assertBaskets(formatBaskets(0, 100));
  }

  @Test
  void twoSpellingsOfAnIdInOneInputAreRefusedBeforeAnyWrite() {
    writeFile("x.csv", HEADER + "a,2024-03-01,1,tea\nb,2024-03-01,7,egg\n");
    writeFile("y.csv", HEADER + "b,2024-03-01,007,ham\n");
    assertRefused("site b, 2024-03-01: the input has one receipt twice", "ingest x.csv y.csv");
  }

  @Test
  void idThatATillStoredWithDirectionMarksCountsOnce() throws IOException {
    insertReceipts("till", DATE, new Receipt("\u202D1\u202C", List.of("1")));
    writeFile("x.csv", HEADER + formatReceipts(1, 3));
    assertOutput("1 baskets inserted, 1 already present", "ingest x.csv");
    assertBaskets("1\n2");
  }

  /** L60. */
  @Test
  void smallCorrectionInAnotherColumnOrderKeepsOtherReceipts() throws IOException {
    writeFile("x.csv", "till,receipt,item\n1,3,tea\n3,1,jam\n");
    writeFile("y.csv", "Bon,TillNo,item\n3,1,egg\n");
    String options = " --site=a --date=2024-03-01 --item-column=item --basket-column=";
    runCommand("ingest x.csv" + options + "till,receipt");
    assertRefused("FIELD=COLUMN", "ingest y.csv --replace" + options + "Bon,TillNo");
    assertOutput("1 replaced", "ingest y.csv --replace" + options + "receipt=Bon,till=TillNo");
    assertBaskets("egg\njam");
  }

  /** W122. */
  @Test
  void otherSpellingOfATimeCountsOnce() throws IOException {
    writeFile("x.csv", "till,stamp,item\n1,2024-03-01 10:41,tea\n");
    writeFile("y.csv", "till,stamp,item\n1,2024-03-01T10:41:00.000,tea\n");
    String options =
        " --site=a --date=2024-03-01 --item-column=item --basket-column=till,stamp:time=stamp";
    runCommand("ingest x.csv" + options);
    assertUnchanged("1 already present", "ingest y.csv" + options);
  }

  @Test
  void filesOfOneCommandNeedEqualIdFields() {
    writeFile("x.csv", "receipt,item\n1,tea\n1,jam\n");
    writeFile("y.jsonl", "[\"tea\"]\n");
    assertRefused("separate commands", "ingest x.csv y.jsonl --site=a --date=2024-03-01");
  }

  @Test
  void receiptsBesideBasketsWithoutIdsNeedAdditional() throws IOException {
    writeFile("x.dat", formatBaskets(0, 5));
    writeFile("x.csv", HEADER + formatReceipts(5, 9));
    runCommand("ingest x.dat" + DATED);
    assertRefused("--additional", "ingest x.csv");
    assertOutput("4 baskets inserted", "ingest x.csv --additional");
    assertBaskets(formatBaskets(0, 9));
  }

  @Test
  void editedFileWithoutDatesAddsOnlyItsNewReceipt() throws IOException {
    writeFile("x.csv", "receipt,item\n" + formatRows("%1$d,%1$d\n", 0, 150));
    runCommand("ingest x.csv --site=a");
    writeFile("x.csv", "receipt,item\n" + formatRows("%1$d,%1$d\n", 0, 151));
    assertOutput("1 baskets inserted, 150 already present", "ingest x.csv --site=a");
    assertRefused("site a", "ingest x.csv --site=a --date=2024-03-01");
    assertBaskets(formatBaskets(0, 151));
  }

  @Test
  void undatedCopyBesideItsDatedFileIsRefused() {
    writeFile("x.csv", "date,receipt,item\n2024-03-01,1,tea\n");
    writeFile("y.csv", "receipt,item\n1,tea\n");
    assertRefused("with and without a date", "ingest x.csv y.csv --site=a");
  }

  @Test
  void concurrentLoadOfTheSameReceiptsCountsOnce() throws IOException {
    writeFile("1.csv", HEADER + formatReceipts(0, 20));
    writeFile("2.csv", HEADER + formatRows("a,2024-03-01,%1$03d,%1$d\n", 10, 30));
    runWithInterveningWrite("ingest 1.csv", 1, () -> runCommand("ingest 2.csv"));
    assertContains("10 baskets inserted, 10 already present", lastOutput);
    assertBaskets(formatBaskets(0, 30));
  }

  @Test
  void nightlyFileSendsTheSameRequestsToAFullWindowAsToAnEmptyOne() throws IOException {
    writeFile("history.csv", HEADER + formatRows("a,2024-01-%1$02d,1,%1$d\n", 1, 32));
    runCommand("ingest history.csv");
    for (String site : List.of("a", "b")) {
      writeFile("night.csv", HEADER + site + ",2024-03-01,1,tea\n");
      try (var proxy = new InterceptingProxy(sites.getUrl())) {
        connectTo(proxy.getUrl());
        runCommand("ingest night.csv");
        assertEquals(
            List.of("POST", "GET", "PUT"),
            proxy.getRequests().stream()
                .map(line -> line.substring(0, line.indexOf(' ')))
                .toList());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"receipt,item\n2,%s\n", "[\"%s\"]\n", "{\"items\":[\"%s\"]}\n", "%s\n"})
  void itemStoredWithDirectionMarksStaysOneItem(String template) throws IOException {
    String item = "\u202A4011\u202C";
    insertReceipts("till", DATE, new Receipt("0", List.of("tea")), new Receipt("1", List.of(item)));
    writeFile("date=2024-03-02/x.txt", template.formatted(item));
    String command =
        "ingest date=2024-03-02/x.txt --site=a" + (template.startsWith("%") ? FIMI : "");
    assertRefused("--item-formatting keep", command);
    runCommand(command + " --item-formatting=keep");
    assertBaskets(item + "\ntea\n" + item);
    runCommand(command + " --item-formatting=remove --replace-dates --date=2024-03-02");
    assertBaskets(item + "\ntea\n4011");
  }
}
