package io.bordermine.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ItemsetTable;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class ResultParserTest {
  private static ItemsetTable parseText(String text) throws IOException {
    return ResultParser.parseResult(
        new ByteArrayInputStream(text.replace('\'', '"').getBytes(UTF_8)));
  }

  @Test
  void readsAComparisonWithIntervals() throws IOException {
    ItemsetTable table =
        parseText(
            "{'items': ['tea'], 'baseCountLowerBound': 0, 'baseCountUpperBound': 4, 'countLowerBound': 7, 'countUpperBound': 9}");
    assertEquals(1, table.getRowCount());
    assertArrayEquals(new long[] {7}, table.getIntervals().lower());
    assertArrayEquals(new long[] {9}, table.getIntervals().upper());
  }

  @Test
  void rejectsRowsWithoutCounts() {
    assertThrows(BordermineException.class, () -> parseText("{'items': ['tea'], 'total': 7}"));
  }
}
