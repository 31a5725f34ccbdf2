package io.bordermine.cli.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

final class CountCommandTest {
  @Test
  void supportHoldsForEveryPossibleBasketCount() {
    String reply =
        """
        {"cut": {"north": 1, "south": 1}, "basketCount": 100, "siteBasketCounts": {"north": 100, "south": 0},
         "basketCountBounds": {"lowerBound": 100, "upperBound": 600},
         "siteBasketCountBounds": {"south": {"lowerBound": 0, "upperBound": 500}},
         "itemsets": [{"lowerBound": 100, "upperBound": 600,
                       "siteCounts": {"north": 100, "south": {"lowerBound": 0, "upperBound": 500}}}]}
        """;
    assertEquals(
        List.of(
            "north 100 100 1.000000",
            "south 0..500 0..500 0.000000..1.000000",
            "total 100..600 100..600 0.166666..1.000000"),
        CountCommand.formatTable(JsonMapper.shared().readTree(reply))
            .lines()
            .skip(1)
            .map(line -> line.replaceAll(" +", " "))
            .toList());
  }
}
