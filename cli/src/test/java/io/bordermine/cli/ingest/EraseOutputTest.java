package io.bordermine.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import org.junit.jupiter.api.Test;

final class EraseOutputTest extends CommandFixture {
  @Test
  void reusedIdIsReportedAsOneReceiptForEachDate() throws IOException {
    writeFile(
        "x.csv", HEADER + formatRows("a,2024-03-0%1$d,7,%1$d\na,2024-03-0%1$d,8,tea\n", 1, 4));
    runCommand("ingest x.csv");
    assertUnchanged(
        """
        a: would erase 3 receipts with id '7', on 2024-03-01, 2024-03-02, 2024-03-03; 3 baskets would leave the window
        To erase only one of them, pass --date; to erase all, --all-dates
        """,
        "erase --site=a --receipt=7 --dry-run");
    assertEquals(
        "a: erased 1 receipt with id '8', on 2024-03-02; 1 baskets left the window\n",
        runCommand("erase --site=a --receipt=8 --date=2024-03-02"));
    assertRefused("--all-dates", "erase --site=a --receipt=7");
    assertEquals(
        "a: erased 3 receipts with id '7', on 2024-03-01, 2024-03-02, 2024-03-03; 3 baskets left the window\n",
        runCommand("erase --site=a --receipt=7 --all-dates"));
    assertBaskets("tea\ntea");
  }
}
