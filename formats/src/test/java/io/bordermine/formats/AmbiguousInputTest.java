package io.bordermine.formats;

import static io.bordermine.formats.TestFiles.createSettings;
import static io.bordermine.formats.TestFiles.readBaskets;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.core.BordermineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Expected to fail: each file has two valid readings, and needs an option for the right one. */
final class AmbiguousInputTest {
  private static final List<String> ITEMS =
      List.of("tea", "jam", "rye", "milk", "eggs", "butter", "coffee", "apples", "rice", "oil");

  @TempDir Path directory;

  /** See journal/bugs/readers/w18-titles.md. */
  @Test
  void knownBugTitleBetweenSectionsIsNoBasket() throws IOException {
    String section = "tea,jam\ntea\njam,rye,tea\nrye,oil\nmilk,oil,tea,jam\n".repeat(6);
    assertEquals(60, readBaskets(writeFile(section + section), InputSettings.DEFAULT).size());
    Path file = writeFile(section + "afternoon\n" + section);
    String advice = "W18 no longer shows: expect this result, and remove its known issue";
    List<Set<String>> baskets =
        assertDoesNotThrow(() -> readBaskets(file, InputSettings.DEFAULT), advice);
    assertEquals(Set.of("afternoon"), baskets.get(30), advice);
    abort("known bug W18: the title is one of " + baskets.size() + " baskets");
  }

  /** See journal/bugs/readers/o28-clean-input-newly-refused.md. */
  @Test
  void knownBugShortTableWithUnusedTwoValuedColumnIsRead() throws IOException {
    var random = new Random(1);
    var lines = new StringBuilder("Receipt,Item,Scan\n");
    for (int row = 0; row < 15 * 16; row++) {
      String item = ITEMS.get(random.nextInt(ITEMS.size()));
      String scan = random.nextInt(3) == 0 ? "manual" : "scanner";
      lines.append("%d,%s,%s\n".formatted(1000 + row / 16, item, scan));
    }
    Path file = writeFile(lines.toString());
    var ignoring = createSettings(null, null, null, Map.of(ColumnRole.IGNORE, "Scan"), null, null);
    assertEquals(15, readBaskets(file, ignoring).size());
    abortIfRefused("O28", "'Scan' separates rows that have the same basket id", file);
  }

  /** See journal/bugs/readers/o12-clean-files-refused.md. */
  @Test
  void knownBugShortFileWithRareFirstBasketIsRead() throws IOException {
    Path file =
        writeFile("bottled beer\nwhole milk,jam\nwhole milk\njam,rye loaf,whole milk\nrye loaf\n");
    assertEquals(5, readBaskets(file, createSettings(null, 0)).size());
    abortIfRefused("O12", "may be a header or a title", file);
  }

  private Path writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("a.csv"), text);
  }

  private static void abortIfRefused(String bugId, String expectedText, Path file) {
    BordermineException error =
        assertThrows(
            BordermineException.class,
            () -> readBaskets(file, InputSettings.DEFAULT),
            bugId + " no longer shows: expect the baskets, and remove its known issue");
    assertTrue(String.valueOf(error.getMessage()).contains(expectedText), error.getMessage());
    abort("known bug %s: a clean file is refused: %s".formatted(bugId, expectedText));
  }
}
