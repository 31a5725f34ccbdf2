package io.bordermine.core.plan;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.core.Digests;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlanTest {
  /** The versions of stored checkpoints must not change. */
  @Test
  void versionIsTheHashOfTheConcatenatedFields() {
    long[] keys = IntStream.range(0, 1500).mapToLong(item -> Plan.createKey(2000, item)).toArray();
    int[] indexes = IntStream.range(1, 3000).toArray();
    List<String> names = IntStream.range(1000, 3000).mapToObj(String::valueOf).toList();
    ByteBuffer fields =
        ByteBuffer.allocate(24 + 12 * names.size() + 8 * keys.length + 4 * indexes.length);
    fields.putLong(0).putDouble(0.25).putInt(names.size()).putInt(keys.length);
    for (String name : names) {
      fields.putInt(name.length());
      name.chars().forEach(character -> fields.putChar((char) character));
    }
    Arrays.stream(keys).forEach(fields::putLong);
    Arrays.stream(indexes).forEach(fields::putInt);
    assertEquals(
        ByteBuffer.wrap(Digests.createSha256().digest(fields.array())).getLong(),
        Plan.EMPTY.extend(new PlanDelta(0.25, names, keys, indexes)).getVersion());
  }

  @Test
  void versionsThatShareArraysKeepTheirOwnChildren() {
    SplittableRandom random = new SplittableRandom(1);
    List<Plan> plans = new ArrayList<>(List.of(Plan.EMPTY));
    List<List<Long>> nodeKeys = new ArrayList<>(List.of(List.of()));
    for (int step = 0; step < 300; step++) {
      int baseIndex =
          Math.max(0, plans.size() - 1 - (random.nextInt(8) == 0 ? random.nextInt(3) : 0));
      Plan base = plans.get(baseIndex);
      int itemCount = base.getItemNames().size();
      int[] items =
          IntStream.range(itemCount, itemCount + (itemCount == 0 ? 100 : random.nextInt(2)))
              .toArray();
      long[] keys =
          base.size() == 1
              ? new long[0]
              : random
                  .ints(random.nextInt(10) == 0 ? 200 : 5, 1, base.size())
                  .filter(parent -> base.getItem(parent) > 0)
                  .mapToLong(parent -> Plan.createKey(parent, random.nextInt(base.getItem(parent))))
                  .filter(key ->
                      base.findChild(Plan.getKeyParent(key), Plan.getKeyItem(key)) == Plan.ABSENT)
                  .sorted()
                  .distinct()
                  .toArray();
      plans.add(
          base.extend(
              new PlanDelta(
                  0.1, Arrays.stream(items).mapToObj(String::valueOf).toList(), keys, new int[0])));
      List<Long> expected = new ArrayList<>(nodeKeys.get(baseIndex));
      Arrays.stream(items).forEach(item -> expected.add(Plan.createKey(Plan.ROOT, item)));
      Arrays.stream(keys).forEach(expected::add);
      nodeKeys.add(expected);
    }
    IntStream.range(0, plans.size())
        .forEach(index -> assertNodes(nodeKeys.get(index), plans.get(index)));
  }

  private static void assertNodes(List<Long> expectedKeys, Plan plan) {
    List<Long> listedKeys = new ArrayList<>();
    for (int parent = 0; parent < plan.size(); parent++) {
      for (int offset = plan.getChildStart(parent); offset < plan.getChildEnd(parent); offset++) {
        int child = plan.getChild(offset);
        listedKeys.add(Plan.createKey(parent, plan.getChildItem(offset)));
        assertEquals(expectedKeys.get(child - 1), listedKeys.getLast());
        assertEquals(
            listedKeys.getLast(), Plan.createKey(plan.getParent(child), plan.getItem(child)));
      }
    }
    assertEquals(expectedKeys.stream().sorted().toList(), listedKeys);
  }
}
