package io.bordermine.formats;

import static io.bordermine.formats.TestFiles.assertRejected;
import static io.bordermine.formats.TestFiles.createSettings;
import static io.bordermine.formats.TestFiles.readBaskets;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The stated limits: each file has two valid readings, and needs an option for the right one. */
final class AmbiguousInputTest {
  @TempDir Path directory;

  /** See journal/bugs/readers/w18-titles.md. */
  @Test
  void titleThatEqualsARareBasketNeedsAnOption() throws IOException {
    String section = "tea,jam\ntea\njam,rye,tea\nrye,oil\nmilk,oil,tea,jam\n".repeat(6);
    List<Set<String>> baskets =
        readBaskets(writeFile(section + "afternoon\n" + section), InputSettings.DEFAULT);
    assertEquals(Set.of("afternoon"), baskets.get(30));
    assertEquals(
        60,
        readBaskets(writeFile("afternoon\n" + section + section), createSettings(null, 1)).size());
  }

  /** See journal/bugs/readers/o12-clean-files-refused.md. */
  @Test
  void rareFirstBasketThatEqualsATitleNeedsAnOption() throws IOException {
    Path file =
        writeFile("bottled beer\nwhole milk,jam\nwhole milk\njam,rye loaf,whole milk\nrye loaf\n");
    assertEquals(5, readBaskets(file, createSettings(null, 0)).size());
    assertRejected("may be a header or a title", () -> readBaskets(file, InputSettings.DEFAULT));
  }

  private Path writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("a.csv"), text);
  }
}
