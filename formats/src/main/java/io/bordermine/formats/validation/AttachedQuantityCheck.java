package io.bordermine.formats.validation;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.InputSettings.QuantityPosition;
import io.bordermine.formats.ItemException;
import io.bordermine.formats.parsing.AttachedQuantity;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Rejects items of a table that have a quantity in their text, unless an option says so. */
public final class AttachedQuantityCheck {
  private AttachedQuantityCheck() {}

  /**
   * Checks the distinct items of a table.
   *
   * @param rowsAreBaskets whether a row has several items, and thus no cell for their quantities.
   *     Otherwise a factor may be the size of a pack, unless it is 1.
   */
  public static void checkItems(
      List<String> items, boolean rowsAreBaskets, InputSettings settings) {
    if (settings.quantities().position() != null || settings.matrix() != null) {
      return;
    }
    List<String> candidates = items.stream().filter(AttachedQuantity::mayHaveQuantity).toList();
    Set<String> names = new HashSet<>(rowsAreBaskets && !candidates.isEmpty() ? items : List.of());
    for (String item : candidates) {
      for (QuantityPosition position : List.of(QuantityPosition.BEFORE, QuantityPosition.AFTER)) {
        AttachedQuantity parts = AttachedQuantity.parseItem(item, position);
        if (parts != null
            && (rowsAreBaskets
                ? parts.isFactor() || !names.add(parts.name())
                : parts.isFactor() && parts.quantity().equals("1"))) {
          throw new ItemException(
              item,
              "the item %s may include a quantity; pass --item-quantity %s if so, or --item-quantity none if the number is a part of its name"
                  .formatted(
                      CellValues.quoteValue(item), position.name().toLowerCase(Locale.ROOT)));
        }
      }
    }
  }
}
