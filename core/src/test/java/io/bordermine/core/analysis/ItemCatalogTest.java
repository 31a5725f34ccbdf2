package io.bordermine.core.analysis;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.bordermine.core.BordermineException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ItemCatalogTest {
  @Test
  void levelKnowsACategoryThatContainsNoneOfItsValues() {
    Map<String, String> levels = Map.of("brand", "Own");
    ItemCatalog brands =
        new ItemCatalog(
                List.of(
                    new ItemCatalog.Item("tea", null, "Grocery", levels),
                    new ItemCatalog.Item("gin", null, "Alcohol", levels)))
            .getLevel("brand")
            .values();
    assertDoesNotThrow(() -> brands.checkCategory("excludeCategory", "Grocery"));
    assertEquals("Alcohol", brands.getCategory("Own"));
    assertThrows(BordermineException.class, () -> brands.checkCategory("excludeCategory", "Toys"));
  }

  @Test
  void valueHasTheCategoryOfMostOfItsItems() {
    ItemCatalog types = createTypes();
    assertEquals("Drinks", types.getCategory("Soda"));
    assertEquals("Snacks", types.getCategory("Seasonal"));
    assertEquals("", types.getCategory("Other"));
  }

  @Test
  void namesTheValuesThatAFilteredCategoryContainsInPart() {
    ItemCatalog types = createTypes();
    assertEquals(
        Map.of("Seasonal", "Snacks", "Soda", "Drinks"),
        types.findMixedValues(createFilter(List.of("Drinks"), List.of())));
    assertEquals(
        Map.of("Other", "", "Seasonal", "Snacks"),
        types.findMixedValues(createFilter(List.of(), List.of("Snacks"))));
    assertEquals(Map.of(), types.findMixedValues(ItemsetFilter.NONE));
  }

  private static ItemsetFilter createFilter(List<String> included, List<String> excluded) {
    return new ItemsetFilter(ItemsetKind.ALL, 1, 2, List.of(), List.of(), included, excluded, "");
  }

  private static ItemCatalog createTypes() {
    Map<String, List<String>> categoriesByType =
        Map.of(
            "Soda", List.of("Coupons", "Drinks", "Drinks"),
            "Juice", List.of("Drinks", "Drinks"),
            "Seasonal", List.of("Snacks", "Drinks", "Snacks"),
            "Other", List.of("", "Snacks", ""));
    List<ItemCatalog.Item> items = new ArrayList<>();
    categoriesByType.forEach((type, categories) ->
        categories.forEach(category ->
            items.add(
                new ItemCatalog.Item(
                    "item" + items.size(), null, category, Map.of("type", type)))));
    return new ItemCatalog(items).getLevel("type").values();
  }
}
