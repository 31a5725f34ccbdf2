package io.bordermine.benchmarks.multiplied;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class DistinctExcessesTest {
  private static final int ITEM = 500;

  @Test
  void onlyRaisesCapsOfWellFormedCandidatesAndDiffersBetweenClones() {
    var real =
        new SparseVector(
            IntStream.range(1, 1001).mapToLong(parent -> Plan.createKey(parent, ITEM)).toArray(),
            IntStream.range(1, 1001).mapToLong(parent -> parent % 3 == 0 ? -8 : 24).toArray());
    Reply reply =
        Reply.newBuilder()
            .setCounts(VectorCodec.encode(SparseVector.fromDense(new long[] {9, 4}, 0)))
            .setExcesses(VectorCodec.encode(real))
            .build();

    Reply cloned = DistinctExcesses.addExcesses(reply, 8);

    SparseVector added = VectorCodec.decode(cloned.getExcesses()).subtract(real);
    assertTrue(added.size() > 0);
    assertTrue(Arrays.stream(added.values()).allMatch(value -> value > 0));
    assertTrue(Arrays.stream(added.keys()).allMatch(key -> Plan.getKeyItem(key) <= ITEM));
    assertEquals(reply.getCounts(), cloned.getCounts());
    assertEquals(cloned, DistinctExcesses.addExcesses(reply, 8));
    assertNotEquals(cloned, DistinctExcesses.addExcesses(reply, 16));
  }
}
