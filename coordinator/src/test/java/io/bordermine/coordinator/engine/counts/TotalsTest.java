package io.bordermine.coordinator.engine.counts;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.DenseDecrements;
import io.bordermine.protocol.UnitIncrements;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TotalsTest {
  /** 5,000 forecasts exceed the range of a short at most indexes. */
  @Test
  void thousandsOfForecastsBetweenAdditionsOverflowNoChange() {
    Random random = new Random(1);
    int planSize = 20_001;
    long[] decrements = random.longs(planSize, -17, 1).toArray();
    SparseVector forecast = SparseVector.fromDense(decrements, 0);
    Reply reply = Reply.newBuilder().setCounts(DenseDecrements.encode(forecast)).build();
    CountSums sums = new CountSums(planSize);
    long[] expected = new long[planSize];
    for (int round = 0; round < 5000; round++) {
      if (round % 1500 == 0) {
        long[] added = random.longs(planSize, -40_000, 40_000).toArray();
        sums.totals.addVector(SparseVector.fromDense(added, 0), 1);
        Arrays.setAll(expected, index -> expected[index] + added[index]);
        sums = sums.copy();
      }
      sums.addEncoded(reply);
      forecast.addTo(expected);
    }
    assertArrayEquals(expected, sums.totals.toArray(planSize));
  }

  private static Reply encodeCounts(long[] counts) {
    return Reply.newBuilder()
        .setCounts(VectorCodec.encode(SparseVector.fromDense(counts, 0), VectorCodec.Goal.SPEED))
        .build();
  }

  private static long[] createRefresh(Random random, int planSize) {
    long[] counts = new long[planSize];
    for (int index = 0; index < planSize; index += 1 + random.nextInt(100)) {
      counts[index] = random.nextInt(100) == 0 ? random.nextInt(-20, 20) : 1;
    }
    counts[0] = UnitIncrements.MAX_VALUE;
    counts[planSize - 1] = UnitIncrements.MAX_VALUE;
    return counts;
  }

  /** Each round exceeds the range of a short at some indexes, and leaves an incomplete batch. */
  @Test
  void concurrentRefreshesAndBulkLoadsAreCompleteAtEachRead() {
    Random random = new Random(2);
    int planSize = 200_003;
    long[][] vectors = new long[7][];
    Arrays.setAll(
        vectors,
        index ->
            index == 0
                ? random.longs(planSize, -128, 128).toArray()
                : createRefresh(random, planSize));
    List<Reply> replies = Arrays.stream(vectors).map(TotalsTest::encodeCounts).toList();
    CountSums sums = new CountSums(planSize);
    int repeatCount = 701;
    long[] expected = new long[planSize];
    for (int round = 0; round < 3; round++) {
      CountSums target = sums;
      IntStream.range(0, repeatCount * replies.size())
          .parallel()
          .forEach(index -> target.addEncoded(replies.get(index % replies.size())));
      for (long[] vector : vectors) {
        Arrays.setAll(expected, index -> expected[index] + repeatCount * vector[index]);
      }
      if (round == 0) {
        assertEquals(expected[planSize - 1], sums.totals.getTotal(planSize - 1));
      } else if (round == 1) {
        sums.ensureCapacity(2 * planSize);
        sums = sums.copy();
      }
      assertArrayEquals(expected, sums.totals.toArray(planSize));
    }
  }

  @Test
  void refreshBeyondThePlanFailsAtItsAddition() {
    Reply reply = encodeCounts(createRefresh(new Random(3), 300_000));
    CountSums sums = new CountSums(1);
    sums.totals.setCapacity(299_999);
    assertThrows(IllegalArgumentException.class, () -> sums.addEncoded(reply));
    sums.totals.setCapacity(300_000);
    sums.addEncoded(reply);
    assertEquals(UnitIncrements.MAX_VALUE, sums.totals.getTotal(299_999));
  }
}
