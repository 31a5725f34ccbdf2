package io.bordermine.coordinator.results;

import io.bordermine.core.ItemsetTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Adds the items that a restricted search implies to each of its itemsets. */
final class IncludedItems {
  private final String[] itemNames;

  /** The new id of each of the plan's item ids. */
  private final int[] newIds;

  private final int[] includedIds;

  IncludedItems(String[] planNames, List<String> include) {
    itemNames =
        include.stream().allMatch(name -> findId(planNames, name) >= 0)
            ? planNames
            : Stream.concat(Arrays.stream(planNames), include.stream())
                .distinct()
                .sorted(ItemsetTable.ITEM_ORDER)
                .toArray(String[]::new);
    includedIds =
        include.stream().mapToInt(name -> findId(itemNames, name)).distinct().sorted().toArray();
    newIds =
        include.isEmpty()
            ? new int[0]
            : Arrays.stream(planNames).mapToInt(name -> findId(itemNames, name)).toArray();
  }

  private static int findId(String[] names, String name) {
    return Arrays.binarySearch(names, name, ItemsetTable.ITEM_ORDER);
  }

  String[] getItemNames() {
    return itemNames;
  }

  ItemsetTable addToRows(ItemsetTable table) {
    if (includedIds.length == 0) {
      return table;
    }
    int[] offsets = new int[table.getRowCount() + 1];
    IntArrayList items = new IntArrayList();
    for (int row = 0; row < table.getRowCount(); row++) {
      items.addElements(items.size(), includedIds);
      for (int index = table.offsets()[row]; index < table.offsets()[row + 1]; index++) {
        int id = newIds[table.items()[index]];
        if (Arrays.binarySearch(includedIds, id) < 0) {
          items.add(id);
        }
      }
      offsets[row + 1] = items.size();
      Arrays.sort(items.elements(), offsets[row], offsets[row + 1]);
    }
    return new ItemsetTable(itemNames, offsets, items.toIntArray(), table.counts(), table.bounds());
  }
}
