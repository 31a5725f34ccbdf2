package io.bordermine.coordinator.api.endpoints;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.ExtraMeasures;
import io.bordermine.core.analysis.FrequentItemsets;
import io.bordermine.core.analysis.ItemsetValues;
import io.bordermine.core.analysis.MeasureSource;
import io.bordermine.core.analysis.SizeProfiles;
import io.bordermine.core.analysis.SortOrder;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests that the measures of a saved view can answer. */
final class SavedMeasuresTest {
  private record SiteProfiles(String commonItem) implements MeasureSource {
    @Override
    public ItemsetValues sumValues(List<List<String>> itemsets) {
      throw new UnsupportedOperationException();
    }

    @Override
    public SizeProfiles countSizes(List<String> items) {
      return new SizeProfiles(
          (items.isEmpty() ? List.of(commonItem) : items)
              .stream()
                  .collect(Collectors.toMap(item -> item, _ -> new long[SizeProfiles.CLASS_COUNT])),
          List.of());
    }
  }

  /** One basket makes an item common at a site with 20 baskets. */
  @ParameterizedTest
  @ValueSource(strings = {"jam", "milk"})
  void refusalDoesNotShowWhichItemsAreCommonAtASite(String commonItem) {
    var table =
        new ItemsetTable(new String[] {"tea"}, new int[] {0, 1}, new int[1], new long[] {9}, null);
    SavedMeasures saved =
        SavedMeasures.computeMeasures(
            new FrequentItemsets(table, 1000, 5).selectAll(),
            new ExtraMeasures(false, true, null, SortOrder.DESC),
            new SiteProfiles(commonItem));

    assertEquals(
        Set.of("tea", commonItem),
        saved.countSizesWithCommonItems(List.of("tea")).countsByItem().keySet());
    BordermineException error =
        assertThrows(
            BordermineException.class, () -> saved.countSizesWithCommonItems(List.of("jam")));
    assertEquals(ErrorCode.INVALID_ARGUMENT, error.getCode());
  }
}
