package io.bordermine.site.ndjson;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.counting.BasketTags;
import io.bordermine.counting.BatchLimits;
import io.bordermine.site.TestBatches;
import io.bordermine.site.batch.BatchCodec;
import io.bordermine.site.log.format.EncodedBatch;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NdjsonParserTest {
  private static final byte[] BODY =
      """
      {"id":"1001","items":["4011","whole milk, 2%","4011"]}
      {"id": 207,"items":["4011"]}
      {"id": ["03", 17],"items":["4011"]}
      {"items":["1"],"tags":{"a":"0","1":"0"}}
      ["Müsli", "12345678", "a]"]\r
       { "id": "till 3", "items": [ "4046" ], "tags": { "a": "1" } }\
      """
          .getBytes(UTF_8);

  @Test
  void fastPathAcceptsOnlyWhatTheGeneralParserReadsEqually() {
    assertNotNull(PlainNdjsonParser.tryParse(BODY, BatchLimits.INGESTION));
    SplittableRandom random = new SplittableRandom(1);
    byte[] symbols = "\"\\[]{},: \n\r\t10.-".getBytes(UTF_8);
    int acceptedCount = 0;
    for (int iteration = 0; iteration < 30_000; iteration++) {
      byte[] body = iteration % 2 == 0 ? BODY.clone() : TestBatches.mutateBytes(BODY, random);
      for (int count = random.nextInt(3); count > 0; count--) {
        body[random.nextInt(body.length)] = symbols[random.nextInt(symbols.length)];
      }
      if (PlainNdjsonParser.tryParse(body, BatchLimits.INGESTION) != null) {
        assertParsersAgree(body);
        acceptedCount++;
      }
    }
    assertTrue(acceptedCount > 5000, acceptedCount + " accepted");
    assertParsersAgree(
        (new String(BODY, UTF_8) + "\n[\"" + "x".repeat(1024) + "\"]\n")
            .repeat(500)
            .getBytes(UTF_8));
  }

  @Test
  void errorsNameTheLineAndNoItem() {
    for (String line :
        List.of(
            "[\"secret\",1]",
            "[\"secret\",\"\"]",
            "[\"secret\\ud800\"]",
            "[\"secret\"] [\"a\"]",
            "[\"secret\"",
            "secret",
            "{\"items\":[\"secret\"]}",
            "{\"items\":[\"a\"],\"tags\":[\"secret\"]}",
            "{\"items\":[\"a\"],\"tags\":{\"b\":[\"secret\"]}}",
            "{\"items\":[\"a\"],\"tags\":{\"b\":\"secret\",\"b\":\"secret\"}}",
            "{\"items\":[\"a\"],\"tags\":{\"b\":\"secret \"}}",
            "{\"items\":[\"a\"],\"tags\":{\"b\":\"\"}}",
            "{\"items\":[\"a\"],\"tags\":{\"b=c\":\"secret\"}}",
            "{\"id\":\"\",\"items\":[\"secret\"]}",
            "{\"id\":[],\"items\":[\"secret\"]}",
            "{\"id\":[[1]],\"items\":[\"secret\"]}",
            "{\"id\":1.5,\"items\":[\"secret\"]}",
            "{\"id\":\"" + "1".repeat(256) + "\",\"items\":[\"secret\"]}",
            "{\"id\":\"1\",\"items\":[\"secret\"],\"date\":\"2027-01-01\"}")) {
      byte[] body = ("[\"a\"]\n" + line + "\n").getBytes(UTF_8);
      String message =
          String.valueOf(
              assertThrows(
                      BordermineException.class,
                      () -> NdjsonParser.parse(body, BatchLimits.INGESTION))
                  .getMessage());
      assertTrue(message.startsWith("line 2: ") && !message.contains("secret"), message);
    }
  }

  @Test
  void tagsSurviveEmptyBasketsAndThePayload() throws IOException {
    String body =
        "{'items':[],'tags':{'a':'x'}}\n['b']\n{'tags':{'a':'é','h':7,'n':null},'items':['b']}\n['b']";
    byte[] payload =
        BatchCodec.encodeBatch(
            NdjsonParser.parse(body.replace('\'', '"').getBytes(UTF_8), BatchLimits.INGESTION));
    BasketTags tags = BatchCodec.decodeBatch(payload).baskets().tags();
    assertEquals(Map.of("a", List.of("é"), "h", List.of("7")), tags.listValues());
    tags.columns().forEach(column -> assertArrayEquals(new byte[] {0, 1, 0}, column.codes()));
  }

  @Test
  void emptyBasketsDoNotShiftIds() {
    byte[] body =
        "{\"id\":1,\"items\":[]}\n[]\n[\"a\"]\n{\"id\":2,\"items\":[\"b\"]}".getBytes(UTF_8);
    assertArrayEquals(
        new String[] {"", "2"},
        requireNonNull(NdjsonParser.parse(body, BatchLimits.INGESTION).ids()).getStrings());
  }

  @Test
  void reusedBuilderDoesNotRetainEarlierLimits() {
    var twoItems = new BatchLimits(1024, 1024, 2);
    for (int iteration = 0; iteration < 10; iteration++) {
      assertParsersAgree(BODY);
      assertThrows(BordermineException.class, () -> NdjsonParser.parse(BODY, twoItems));
    }
  }

  private static void assertParsersAgree(byte[] body) {
    assertArrayEquals(
        EncodedBatch.of(NdjsonParser.parseTokens(body, BatchLimits.INGESTION)).payload(),
        EncodedBatch.of(requireNonNull(PlainNdjsonParser.tryParse(body, BatchLimits.INGESTION)))
            .payload());
  }
}
