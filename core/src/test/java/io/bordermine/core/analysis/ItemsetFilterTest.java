package io.bordermine.core.analysis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.plan.ItemGroup;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ItemsetFilterTest {
  private static boolean acceptsItem(ItemsetFilter filter, String item) {
    var table =
        new ItemsetTable(new String[] {item}, new int[] {0, 1}, new int[1], new long[] {1}, null);
    return filter.createRowPredicate(table, ItemCatalog.EMPTY).test(0);
  }

  private static ItemsetFilter createFilter(List<String> exclude, String search) {
    return new ItemsetFilter(ItemsetKind.ALL, 1, 9, List.of(), exclude, List.of(), exclude, search);
  }

  @ParameterizedTest
  @CsvSource({"ΚΡΑΣΙ, ΚΡΑΣ", "ΟΙΝΟΣ, οινοσ", "Weißwein, WEISS", "kırmızı, KIRMIZI"})
  void searchIgnoresEveryDifferenceOfCase(String item, String search) {
    ItemsetFilter filter = createFilter(List.of(), search);
    assertTrue(acceptsItem(filter, item));
    assertTrue(filter.listItemGroups(ItemCatalog.EMPTY).getFirst().containsItem(item));
    var catalog = new ItemCatalog(List.of(new ItemCatalog.Item("1", item, null)));
    assertEquals(1, new CatalogSearch(catalog).findItems(search).size());
  }

  @Test
  void storedWordsOfAnEarlierReleaseKeepTheirItems() {
    var filter =
        new ItemsetFilter(
            ItemsetKind.ALL, 1, 9, List.of(), List.of(), List.of(), List.of(), "weiss", true, null);
    var group = new ItemGroup(Set.of(), "weiss");
    assertTrue(acceptsItem(filter, "WEISSWEIN") && group.containsItem("WEISSWEIN"));
    assertFalse(acceptsItem(filter, "Weißwein") || group.containsItem("Weißwein"));
  }

  /** With linear probing, these colliding hash codes take many minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void longExcludeListTakesLinearTime() {
    List<String> codes =
        IntStream.range(0, 90 * 90 * 90)
            .mapToObj(index ->
                new String(
                    new int[] {33 + index / 8100, 33 + index / 90 % 90, 33 + index % 90}, 0, 3))
            .toList();
    assertFalse(acceptsItem(createFilter(codes, ""), "tea"));
  }
}
