package io.bordermine.cli.ingest;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.client.Receipt;
import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches that are dated by their arrival. UpgradeTest has those of earlier releases. */
final class AdoptCommandTest extends CommandFixture {
  /** L49 and W92: the batch may hold the sales of any earlier date, or of the next. */
  @ParameterizedTest
  @ValueSource(ints = {-9, -1, 0, 1})
  void fileIsRefusedBesideABatchThatIsDatedByItsArrival(int dayOffset) {
    LocalDate date = insertUndatedReceipt().plusDays(dayOffset);
    writeFile("x.csv", "receipt,item\n1,tea\n");
    assertRefused("adopt --from-date", "ingest x.csv --site=a --date=" + date);
    assertRefused("adopt --from-date", "ingest x.csv --site=a --replace-dates --date=" + date);
    assertOutput("1 baskets inserted", "ingest x.csv --site=b --date=" + date);
  }

  @Test
  void adoptedReceiptsAreSkipped() throws IOException {
    LocalDate date = insertUndatedReceipt();
    writeFile("x.csv", "receipt,item\n1,tea\n2,jam\n");
    assertEquals(
        "a: 1 dates adopted\nb: 0 dates adopted\nc: 0 dates adopted\ntotal: 1 dates adopted\n",
        runCommand("adopt --from-date=" + date));
    assertUnchanged("total: 0 dates", "adopt --from-date=" + date);
    assertOutput("1 baskets inserted, 1 already present", "ingest x.csv --site=a --date=" + date);
    assertBaskets("tea\njam");
  }

  @Test
  void adoptionNamesTheFieldsOfStoredIds() throws IOException {
    insertReceipts("till", null, new Receipt("3\u001F1", List.of("tea")));
    LocalDate date = requireNonNull(sites.getClient().getBatch("a", "till").date());
    assertRefused("site a", "adopt --id-fields=store,till,receipt --from-date=" + date);
    runCommand("adopt --id-fields=receipt,till --from-date=" + date);
    writeFile("x.csv", "receipt,till,item\n3,1,tea\n");
    String ingest = "ingest x.csv --basket-column=receipt,till --item-column=item --site=a --date=";
    assertOutput("0 baskets inserted, 1 already present", ingest + date);
    assertOutput("a: 1 dates", "adopt --id-fields=till,receipt --from-date=" + date);
    assertUnchanged("a: 0 dates", "adopt --id-fields=till,receipt --from-date=" + date);
    writeFile("x.csv", "receipt,till,item\n1,3,tea\n3,1,jam\n");
    runCommand(ingest + date);
    assertRefused("was adopted with", "adopt --id-fields=receipt,till --from-date=" + date);
    assertBaskets("tea\njam");
  }

  private LocalDate insertUndatedReceipt() {
    insertReceipts("till", null, new Receipt("1", List.of("tea")));
    return requireNonNull(sites.getClient().getBatch("a", "till").date());
  }
}
