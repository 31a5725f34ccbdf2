package io.bordermine.coordinator.engine.counts;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.routing.CountChanges;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class CountSumsTest {
  private static final int PLAN_SIZE = 800_000;

  /** No limit reserves the memory in which a part is encoded. */
  @Test
  void checkpointHasSmallPartsThatAddUpToTheSums() {
    long[] indexes = LongStream.range(0, PLAN_SIZE).filter(index -> index % 7 != 3).toArray();
    long[] keys = LongStream.of(indexes).map(index -> Plan.createKey((int) index, 5)).toArray();
    long[] values = LongStream.of(indexes).map(index -> 1 + index % 1000).toArray();
    var sums = new CountSums(PLAN_SIZE);
    sums.add(
        new CountChanges(
            new SparseVector(indexes, values), new SparseVector(keys, values), Map.of("tea", 3L)),
        1);

    var restored = new CountSums(PLAN_SIZE);
    for (Reply part : sums.encodeParts()) {
      int entryCount =
          VectorCodec.decode(part.getCounts()).size()
              + VectorCodec.decode(part.getExcesses()).size();
      assertTrue(entryCount <= PLAN_SIZE / 16, "a part has " + entryCount + " entries");
      restored.addEncoded(part);
    }

    assertArrayEquals(sums.totals.toArray(PLAN_SIZE), restored.totals.toArray(PLAN_SIZE));
    assertArrayEquals(
        values,
        LongStream.of(indexes)
            .map(index -> restored.getExcesses().getSum((int) index, 5))
            .toArray());
    assertEquals(indexes.length, restored.getExcesses().countEntries());
    assertEquals(Map.of("tea", 3L), restored.getItemExcesses());
  }
}
