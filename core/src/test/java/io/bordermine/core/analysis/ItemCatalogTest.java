package io.bordermine.core.analysis;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.bordermine.core.BordermineException;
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
            .selectLevel("brand");
    assertDoesNotThrow(() -> brands.checkCategory("excludeCategory", "Alcohol"));
    assertEquals("", brands.getCategory("Own"));
    assertThrows(BordermineException.class, () -> brands.checkCategory("excludeCategory", "Toys"));
  }
}
