package io.bordermine.protocol;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.SparseVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class JoinCodecTest {
  @Test
  void countsOfBasketsSurviveEncodingWithAnySuccessorOfThePlan() {
    Random random = new Random(1);
    for (int iteration = 0; iteration < 200; iteration++) {
      List<Plan> versions = createVersions(random);
      Plan plan = versions.get(random.nextInt(versions.size()));
      SparseVector expected =
          countBaskets(plan, 1 + random.nextInt(40), random.nextInt(26), random);
      ByteString bytes = JoinCodec.encode(plan, expected).orElseThrow();
      assertEqualVectors(expected, JoinCodec.decode(versions.getLast(), plan.size(), bytes));
    }
  }

  @Test
  void otherVectorsAreDeclinedOrSurviveEncoding() {
    Random random = new Random(2);
    int declinedCount = 0;
    for (int iteration = 0; iteration < 300; iteration++) {
      Plan plan = createVersions(random).getLast();
      long[] counts = new long[plan.size()];
      countBaskets(plan, 5, random.nextInt(8), random).addTo(counts);
      counts[random.nextInt(counts.length)] += random.nextInt(-20, 21);
      SparseVector expected = SparseVector.fromDense(counts, 0);
      Optional<ByteString> bytes = JoinCodec.encode(plan, expected);
      bytes.ifPresent(
          encoded -> assertEqualVectors(expected, JoinCodec.decode(plan, plan.size(), encoded)));
      declinedCount += bytes.isEmpty() ? 1 : 0;
    }
    assertTrue(declinedCount > 200 && declinedCount < 300, "declinedCount " + declinedCount);
  }

  @Test
  void truncatedOrExtendedBytesAreRejected() {
    Random random = new Random(3);
    Plan plan = createVersions(random).getLast();
    ByteString bytes = JoinCodec.encode(plan, countBaskets(plan, 20, 0, random)).orElseThrow();
    for (ByteString malformed :
        List.of(bytes.substring(0, bytes.size() - 2), bytes.concat(bytes))) {
      assertThrows(
          IllegalArgumentException.class, () -> JoinCodec.decode(plan, plan.size(), malformed));
    }
  }

  @Test
  void skewedBitsSurviveCarriesAndTakeLittleMoreThanTheirEntropy() {
    Random random = new Random(4);
    int[] bits = IntStream.generate(() -> random.nextInt(10) / 9).limit(5_000_000).toArray();
    var encoder = new RangeCoder.Encoder(1);
    for (int bit : bits) {
      encoder.codeBit(0, bit);
    }
    ByteString bytes = encoder.finishBytes();
    var decoder = new RangeCoder.Decoder(1, bytes);
    assertArrayEquals(bits, IntStream.of(bits).map(_ -> decoder.codeBit(0, 0)).toArray());
    assertTrue(8.0 * bytes.size() < 1.03 * 0.469 * bits.length, "byteCount " + bytes.size());
  }

  private static void assertEqualVectors(SparseVector expected, SparseVector actual) {
    assertArrayEquals(expected.keys(), actual.keys());
    assertArrayEquals(expected.values(), actual.values());
  }

  /** Each version adds items and joins, so the indexes are not in breadth-first order. */
  private static List<Plan> createVersions(Random random) {
    List<Plan> versions = new ArrayList<>();
    Plan plan = Plan.EMPTY;
    for (int step = 0; step < 8; step++) {
      LongStream.Builder keys = LongStream.builder();
      for (int parent = 1; parent < plan.size(); parent++) {
        for (int item = 0; item < plan.getItem(parent); item++) {
          if (plan.findChild(plan.getParent(parent), item) != Plan.ABSENT
              && plan.findChild(parent, item) == Plan.ABSENT
              && random.nextInt(3) > 0) {
            keys.add(Plan.createKey(parent, item));
          }
        }
      }
      List<String> names = List.of("first-" + step, "second-" + step);
      plan = plan.extend(new PlanDelta(0.1, names, keys.build().toArray(), new int[0]));
      versions.add(plan);
    }
    return versions;
  }

  /** Each of {@code distinctCount} baskets occurs up to 2^{@code repeatBits} times. */
  private static SparseVector countBaskets(
      Plan plan, int distinctCount, int repeatBits, Random random) {
    long[] counts = new long[plan.size()];
    for (int basket = 0; basket < distinctCount; basket++) {
      int itemMask = random.nextInt();
      long repeatCount = 1L + random.nextInt(1 << repeatBits);
      boolean[] contained = new boolean[plan.size()];
      for (int index = 0; index < plan.size(); index++) {
        contained[index] =
            index == Plan.ROOT
                || (contained[plan.getParent(index)] && (itemMask >> plan.getItem(index) & 1) != 0);
        counts[index] += contained[index] ? repeatCount : 0;
      }
    }
    return SparseVector.fromDense(counts, 0);
  }
}
