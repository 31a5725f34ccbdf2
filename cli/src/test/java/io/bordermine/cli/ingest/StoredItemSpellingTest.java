package io.bordermine.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.client.Receipt;
import io.bordermine.client.RequestBody;
import io.bordermine.formats.BasketReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class StoredItemSpellingTest {
  private static final String ITEM = "\u202A4011\u202C";

  /** Expected to fail; see journal/bug-w38-formatting-across-upgrade.md. */
  @Test
  void knownBugItemStoredWithDirectionMarksStaysOneItem(@TempDir Path directory) throws Exception {
    try (var sites = new InProcessSites(directory, "a")) {
      // Release 0.3.0 sent the item as the file has it.
      RequestBody body = RequestBody.ofReceipts(List.of(new Receipt("1", List.of(ITEM))));
      sites.getClient().insertBatch("a", "night1", LocalDate.of(2024, 3, 1), body);
      Path file =
          Files.writeString(
              directory.resolve("night2.csv"),
              "site,date,receipt,item\na,2024-03-02,2," + ITEM + "\n");
      InProcessSites.ingestFiles(
          sites.getClient(),
          new FileIngester.Settings(null, false, null, null, false, false, false),
          BasketReader.Grouping.UNKNOWN,
          file);
      assertEquals(
          List.of("4011", ITEM),
          sites.readBaskets(),
          "W38 no longer shows: expect one spelling, and remove the README's known issue");
      abort("known bug W38: the site has two spellings of one item");
    }
  }
}
