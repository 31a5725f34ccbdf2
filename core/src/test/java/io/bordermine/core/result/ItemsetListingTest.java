package io.bordermine.core.result;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ItemsetListingTest {
  @ParameterizedTest
  @ValueSource(longs = {3, 5000, 4_500_000_000L})
  void listsItemsetsByDescendingEstimate(long maxCount) {
    List<String> names = List.of("g", "b", "h", "a", "f", "c", "e", "d");
    List<List<String>> itemsets = new ArrayList<>(List.of(List.of()));
    names.forEach(name -> itemsets.add(List.of(name)));
    List<Long> keys = new ArrayList<>();
    for (int parent = 1; parent < itemsets.size(); parent++) {
      for (int item = 0; item < names.indexOf(itemsets.get(parent).getLast()); item++) {
        keys.add(Plan.createKey(parent, item));
        itemsets.add(
            Stream.concat(itemsets.get(parent).stream(), Stream.of(names.get(item))).toList());
      }
    }
    long[] keyArray = keys.stream().mapToLong(Long::longValue).toArray();
    Plan plan = Plan.EMPTY.extend(new PlanDelta(0, names, keyArray, new int[0]));
    long[] estimates = new Random(maxCount).longs(plan.size(), -1, maxCount).toArray();
    long[] upper = Arrays.stream(estimates).map(estimate -> estimate + 7).toArray();
    long minEstimate = maxCount / 2;
    int[] expected =
        IntStream.range(1, plan.size())
            .filter(index -> estimates[index] >= (index % 5 == 0 ? 0 : minEstimate))
            .boxed()
            .sorted(Comparator.comparingLong(index -> -estimates[index]))
            .mapToInt(Integer::intValue)
            .toArray();
    int[] extra =
        Arrays.stream(expected).filter(index -> estimates[index] < minEstimate).sorted().toArray();

    var listing =
        new ItemsetListing(
            new CountSnapshot(plan, estimates, estimates, upper), minEstimate, extra, false);
    ItemsetTable table = listing.toTable();

    assertEquals(expected.length, listing.countRows());
    assertEquals(expected.length, table.getRowCount());
    assertNotNull(table.bounds());
    for (int row = 0; row < expected.length; row++) {
      assertEquals(itemsets.get(expected[row]).stream().sorted().toList(), table.getItems(row));
      assertEquals(estimates[expected[row]], table.counts()[row]);
      assertEquals(upper[expected[row]], table.bounds().upper()[row]);
    }
  }

  /** A converged answer lists its extra rows with a width before those without one. */
  @Test
  void treeAndTableOrderExtraRowsOfOneEstimateAlike() {
    Plan plan =
        Plan.EMPTY.extend(new PlanDelta(0, List.of("a", "b", "c"), new long[0], new int[0]));
    var snapshot = new CountSnapshot(plan, new long[] {100, 5, 5, 9});
    var listing = new ItemsetListing(snapshot, 9, new int[] {2, 1}, false);
    var tree = new SnapshotTree(listing, 0, Widening.NONE::widenTable);

    assertEquals(
        listing.toTable().listItemsets(),
        tree.readBatch(0).toTable(tree.getItemNames()).listItemsets());
  }
}
