package io.bordermine.coordinator.results;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.FrequentItemsets;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetFilter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class StoredFilterTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"'' | 1", ", \"normalizesSearch\": true | 2"})
  void searchThatAnOlderReleaseSavedKeepsItsRows(String newField, int expectedRowCount) {
    String json =
        """
        {"kind": "ALL", "minLength": 1, "maxLength": 9, "include": [], "exclude": [],
         "includeCategories": [], "excludeCategories": [], "search": "creme"%s}
        """
            .formatted(newField);
    var table =
        new ItemsetTable(
            new String[] {"creme", "crème"},
            new int[] {0, 1, 2},
            new int[] {0, 1},
            new long[] {2, 1},
            null);

    assertEquals(
        expectedRowCount,
        new FrequentItemsets(table, 2, 1)
            .selectAll()
            .filter(JsonMapper.shared().readValue(json, ItemsetFilter.class), ItemCatalog.EMPTY)
            .getRowCount());
  }
}
