package io.bordermine.counting;

import io.bordermine.core.ItemsetTable;
import java.util.Arrays;

/** Maps ranks to the item ids of an {@link ItemsetTable}, which follow the order of the names. */
final class TableItems {
  private final String[] names;
  private final int[] ids;

  /** Takes the name of each rank, from rank 1. */
  TableItems(String[] rankNames) {
    names = rankNames.clone();
    Arrays.sort(names, ItemsetTable.ITEM_ORDER);
    ids = new int[names.length + 1];
    for (int rank = 1; rank < ids.length; rank++) {
      ids[rank] = Arrays.binarySearch(names, rankNames[rank - 1], ItemsetTable.ITEM_ORDER);
    }
  }

  String[] getNames() {
    return names;
  }

  int getId(int rank) {
    return ids[rank];
  }
}
