package io.bordermine.site.ndjson;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.Amounts;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.counting.BatchLimits;
import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.batch.BatchCodec;
import io.bordermine.site.batch.BatchContent;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The field {@code values}, from a request to the stored payload. */
final class NdjsonValuesTest {
  private static BatchContent parseLines(String lines) {
    return NdjsonParser.parse(
        lines.replace('\'', '"').replace('~', '\n').getBytes(UTF_8), BatchLimits.INGESTION);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "1.99", "-0.000001", "1e3", "999999999990.123456", "-4294.967296"})
  void payloadKeepsEachAmount(String amount) throws IOException {
    BatchContent content =
        parseLines(
            "['x']~{'values':[0.1,%s,0.2],'id':1,'items':['a','b','a']}~{'id':2,'items':[],'values':[]}~{'items':['b'],'values':null}"
                .formatted(amount));
    BatchContent decoded = BatchCodec.decodeBatch(BatchCodec.encodeBatch(content));
    assertArrayEquals(
        new long[] {
          Amounts.NONE,
          300_000,
          new BigDecimal(amount).movePointRight(6).longValueExact(),
          Amounts.NONE
        },
        decoded.baskets().amounts());
    assertEquals("1", requireNonNull(decoded.ids()).getStrings()[1]);
  }

  @Test
  void amountsArePartOfABasketsHash() {
    long[] hashes =
        BasketHashes.of(
                parseLines(
                    "['a','b']~{'items':['a','b'],'values':null}~{'items':['a','b'],'values':[1,2]}~{'items':['b','a','a'],'values':[2.0,0.5,0.5]}"
                        + "~{'items':['a','b'],'values':[2,1]}~{'items':['a','b'],'values':[0,0]}"))
            .itemHashes();
    assertEquals(hashes[0], hashes[1]);
    assertEquals(hashes[2], hashes[3]);
    assertEquals(4, Arrays.stream(hashes).distinct().count());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          [1] | values has 1 elements, expected one for each of the 2 items
          [1,'2'] | expected a JSON number
          [1,null] | expected a JSON number
          [1,[2]] | expected a JSON number
          3 | expected a JSON array
          [1,0.1234567] | more than 6 decimals
          [1,1e-999999999] | more than 6 decimals
          [1,1e999999999] | less than 1e12
          [1,1e99999999999] | expected a JSON number
          [6e11,-6e11] | less than 1e12
          [1,2],'values':[1,2] | each once
          """)
  void refusesBadValues(String values, String expected) {
    BordermineException error =
        assertThrows(
            BordermineException.class,
            () -> parseLines("['x']~{'items':['a','b'],'values':" + values + "}"));
    assertEquals(ErrorCode.INVALID_ARGUMENT, error.getCode());
    assertTrue(
        error.toString().contains("line 2: ") && error.toString().contains(expected),
        error::toString);
  }
}
