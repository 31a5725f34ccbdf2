package io.bordermine.site.batch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.bordermine.counting.PackedNames;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReceiptKeysTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1001|0001001",
        "1001|' 1001\t'",
        "1001|1001.00",
        "0|000",
        "-7|-07",
        "10:41|10:41:00.000",
        "10:41:00.5|10:41:00.500000",
        "2026-03-02T09:41Z|2026-03-02T09:41:00.0Z",
        "A-1|\uFEFFA-1\u00A0",
        "A-1|\u202DA-\u200B1\u202C",
        "A-1|A-1\u2028",
        "\u00E9|e\u0301",
        "2026-03-02T10:41:00|2026-03-02 10:41",
        "2026-03-02T10:41:00|2026-03-02 10:41:00.000",
        "2026-03-02T10:41:00.5|2026-03-02 10:41:00.500000",
        "2026-03-02T09:41:00Z|2026-03-02 10:41:00+01:00"
      })
  void spellingsOfOneIdHaveOneKey(String first, String second) {
    assertEquals(computeKey("id", first), computeKey("id", second));
  }

  @ParameterizedTest
  @CsvSource({
    "3.1,3.10",
    "0a,a",
    "A-01,A-1",
    "a,A",
    "7,-7",
    "10,1",
    "2026-03-02T10:41:00,2026-03-02T10:41:00Z"
  })
  void otherIdsHaveOtherKeys(String first, String second) {
    assertNotEquals(computeKey("id", first), computeKey("id", second));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2026-03-02T10:41:00+0100",
        "2026-03-02T10:41+01",
        "2026-03-02 10:41:00 +01:00",
        "2026-03-02T09:41:00,000Z",
        "20260302T094100Z",
        "2026-03-02 09:41:00 UTC",
        "20260302T0441-0500"
      })
  void onlyATimeFieldHasEverySpellingOfAnIsoTime(String spelling) {
    String extended = "2026-03-02T09:41:00Z";
    assertEquals(computeKey("at", extended), computeKey("at:time", spelling));
    assertEquals(computeKey("at", extended), computeKey("at:time", extended));
    assertNotEquals(computeKey("at", extended), computeKey("at", spelling));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"2026-03-02", "10:41", "10:41:00.120", "2026-03-02 10:41:07.000001", "2026-02-30"})
  void timeFieldKeepsTheKeyThatItsTextHas(String spelling) {
    assertEquals(computeKey("at", spelling), computeKey("at:time", spelling));
  }

  @Test
  void timeFieldHasBothFormatsOfADate() {
    assertEquals(computeKey("at:time", "2026-03-02"), computeKey("at:time", "20260302"));
  }

  @Test
  void valuesBelongToTheirFields() {
    long key = computeKey("receipt,till", "1\u001F3");
    assertEquals(key, computeKey("Till,Re ceipt", "03\u001F1"));
    assertNotEquals(key, computeKey("till,receipt", "1\u001F3"));
  }

  @Test
  void plainAndOtherIdsAreNormalizedAlike() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 10_000; round++) {
      var id = new StringBuilder();
      random
          .ints(random.nextInt(1, 20), 0, 8)
          .forEach(index -> id.append("00017a-\u001F".charAt(index)));
      assertEquals(computeKey("b,a", id + " "), computeKey("b,a", id.toString()), id::toString);
    }
  }

  @Test
  void blankIdIsStillAnId() {
    assertNotEquals(BasketHashes.NO_ID, computeKey("id", " "));
  }

  private static long computeKey(String fields, String id) {
    return ReceiptKeys.of(PackedNames.of(new String[] {id}), IdFields.parse(fields)).keys()[0];
  }
}
