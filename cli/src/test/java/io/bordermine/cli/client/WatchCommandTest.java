package io.bordermine.cli.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

final class WatchCommandTest {
  @Test
  void headerSaysThatItemsetsMayBeMissing() {
    String line =
        """
        {"status": "change", "converged": true, "minCount": 10, "unlistedUpperBound": 15, "cut": {"south": 1},
         "basketCount": 100, "basketCountBounds": {"lowerBound": 90, "upperBound": 120}}
        """;
    assertEquals(
        "# change, approximate: minimum count 10, 90..120 baskets, cut south=1;"
            + " frequent itemsets with counts of up to 15 may be missing",
        WatchCommand.formatChange(JsonMapper.shared().readTree(line)).strip());
  }
}
