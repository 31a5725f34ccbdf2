package io.bordermine.formats;

import static io.bordermine.formats.TestFiles.ITEMS;
import static io.bordermine.formats.TestFiles.createSettings;
import static io.bordermine.formats.TestFiles.readBaskets;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Seeded random inputs. A failure message has the seed. */
final class ReaderFuzzTest {
  private static final int ITERATION_COUNT = Integer.getInteger("bordermine.fuzzIterations", 1500);

  @TempDir Path directory;

  @Test
  void encodedBasketsAreReadBack() throws IOException {
    for (int seed = 0; seed < ITERATION_COUNT / 15; seed++) {
      Random random = new Random(seed);
      List<Set<String>> expected = new ArrayList<>();
      StringBuilder csv = new StringBuilder();
      StringBuilder json = new StringBuilder();
      List<String> receiptLines = new ArrayList<>();
      String lineEnd = List.of("\n", "\r\n", "\r").get(seed % 3);
      int basketCount = seed < 6 ? 30_000 : 1 + random.nextInt(30);
      int firstQuotedIndex = random.nextInt(basketCount * 2);
      for (int index = 0; index < basketCount; index++) {
        List<String> items =
            random
                .ints(1 + random.nextInt(4), 0, index < firstQuotedIndex ? 7 : ITEMS.size())
                .mapToObj(ITEMS::get)
                .toList();
        expected.add(Set.copyOf(items));
        json.append(JsonMapper.shared().writeValueAsString(items)).append(lineEnd);
        for (String item : items) {
          String cell = ITEMS.indexOf(item) < 7 ? item : '"' + item.replace("\"", "\"\"") + '"';
          csv.append(cell).append(seed % 2 == 0 ? "," : " , ");
          receiptLines.add(index + "," + cell + lineEnd);
        }
        csv.append(lineEnd);
      }
      Collections.shuffle(receiptLines, random);
      assertEquals(
          expected, readText(csv, createSettings(InputFormat.BASKET_CSV, 0)), "seed " + seed);
      assertEquals(expected, readText(json, InputSettings.DEFAULT), "seed " + seed);
      assertEquals(
          expected,
          readText("basket,item\n" + String.join("", receiptLines), InputSettings.DEFAULT),
          "seed " + seed);
    }
  }

  @Test
  void mutatedFileIsReadOrRejected() throws IOException {
    List<String> samples =
        List.of(
            "1 2 3\n2 3\n\n1 4\n7\n",
            "sep=;\ntea;jam\ntea\n\"rye\";jam;tea\n",
            "id,item1,item2\n1,tea,jam\n2,tea\n",
            "Sales\n\nDate,Store,Receipt,Item\n2024-03-01 10:00,a,1,tea\n14/03/2024,b,2,\"jam\"\n1 Mar 24,a,1,rye\n",
            "[\"tea\",1]\n[\"\\ud83c\\udf75\"]\n",
            "{\"items\":[\"tea\"],\"date\":\"2024-03-01\"}\n{\"items\":[2],\"date\":45365}\n",
            Files.readString(Path.of("src/test/resources/lists.parquet"), ISO_8859_1));
    String alphabet = ",;\t \"\r\n[]{}:-/019aE+\\\0\u00ff\u00c3";
    int rejectedCount = 0;
    for (int seed = 0; seed < ITERATION_COUNT; seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      StringBuilder text = new StringBuilder(samples.get(seed % samples.size()));
      for (int edit = random.nextInt(4); edit >= 0; edit--) {
        int index = random.nextInt(text.length() + 1);
        text.replace(
            index,
            index + random.nextInt(3),
            String.valueOf(alphabet.charAt(random.nextInt(alphabet.length()))));
      }
      Path file = Files.writeString(directory.resolve("input"), text, ISO_8859_1);
      InputFormat format =
          random.nextBoolean() ? null : List.of(InputFormat.values()).get(random.nextInt(5));
      try {
        assertFalse(
            readBaskets(file, createSettings(format, null)).stream()
                .anyMatch(basket -> basket.isEmpty() || basket.contains("")),
            "seed " + seed);
      } catch (BordermineException e) {
        assertEquals(2, e.getCode().getExitStatus(), "seed " + seed);
        rejectedCount++;
      } catch (RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertTrue(rejectedCount > 0 && rejectedCount < ITERATION_COUNT);
  }

  private List<Set<String>> readText(CharSequence text, InputSettings settings) throws IOException {
    return readBaskets(Files.writeString(directory.resolve("input"), text), settings);
  }
}
